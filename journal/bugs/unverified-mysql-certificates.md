# MySQL's certificate was not verified

Found by independent testers (models). Without `ca_file` any certificate was accepted, and with it one for any host. A `ca_file` that began with a
comment broke every connection, and `cluster up` only warned.

**Cause.** The defaults suited MySQL's generated certificates. The driver takes a certificate for a file name unless it starts with dashes.

**Fix.** The authority and the host name are verified unless `ssl_mode` opts out. The mode has a file of its own, because a running 0.4.0 node rejects
a new key in `cluster.yaml`. The system's authorities are not a default: name their bundle as `ca_file`. Only a file's certificates are stored, and a
refused certificate fails `cluster up` before it changes anything.

A wrong guess: that the driver rejects a foreign authority in the handshake. It defers that until after the authentication, so `StrictTlsPlugin`
replaces its trust manager.

**Test.** `MysqlCertificateTest`. **Cost.** A changed default: a cluster that relied on the old one waits until its `ssl_mode` is set.
