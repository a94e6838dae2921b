# Secrets and certificates that outlive a restart

Found by an independent tester (a model).

## How it showed

After `cluster stop` and `cluster start`, a packed server still accepted a revoked secret and presented the old certificate. `cluster restart` could not connect once
`admin.secret` or `node.secret` had changed.

## Cause

`ClusterDirectory` cached both for the life of the process.

## Fix

A secret is read for each handshake of the node protocol, so old and restarted processes agree. A packed server's start loads the certificate again.

A second tester (a model) started one packed server between the copies of `node.pem` and `node.key`, which made its whole process unreachable. Loading now verifies that the key belongs to the certificate.

## Test

`CredentialChangeTest`.

## Cost

One read of a small file on the event loop for each connection, and none for a query; not measured. While `node.secret` differs between two machines, new connections between them fail.
