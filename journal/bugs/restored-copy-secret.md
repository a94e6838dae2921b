# Commands of a restored copy that change the original

Found by an independent tester (a model).

## How it showed

`restore` without `--base-port`, beside the running original on loopback, gave a directory whose `cluster wait` succeeded. Its `rollout start` dropped the original's table.

## Cause

The copy had the original's addresses, cluster id and admin secret. With TLS its new authority separates the two; without, nothing did.

## Fix

A copy without TLS gets a new admin secret. At first only one on the same ports did, until a second tester (a model) restored two copies to one `--base-port`.
 Refusing while the original runs would have missed an original that starts again later. A stream reader of the copy can
still read the original, since consumers keep their secret.

## Test

`BackupTargetTest.commandsOfACopyOnTheSamePortsDoNotReachTheOriginal`.

## Cost

Another directory with the former `admin.secret` needs the new one.
