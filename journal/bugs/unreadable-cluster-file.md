# A cluster file that is never read again

Found by an independent tester (a model).

## How it showed

A `cluster.yaml` that was copied with the wrong mode was ignored after `chmod`, so a router kept a replaced server's address.

## Cause

The modification time was stored before the read, and `chmod` does not change it. `ca.pem` had the same fault.

## Fix

The time is stored after the read. A failure of one file does not prevent reading the other, and a repeated failure is logged once.

## Test

`ConfigReloadTest`.

## Cost

An unreadable file is opened again at each poll.
