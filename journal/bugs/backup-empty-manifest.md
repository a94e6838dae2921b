# A backup whose manifest lists no file

Found by an independent tester (a model).

## How it showed

A backup into a symbolic link passed `--verify` whatever its bytes were, and `restore` replaced every server's data with nothing. A backup beside an
unreadable `lost+found` copied everything and then failed.

## Cause

`Manifest.write` walked the directory, and `Files.walk` does not follow a link at its root. Nothing checked that a manifest lists what a restore needs.

## Fix

The manifest lists the files that the command writes, by their known paths. Reading one requires `cluster.yaml`, and a checkpoint and a segment for every
shard; `backup` reads its own manifest before it reports success. Creating `shard0` claims the directory, so two backups cannot share it.

## Test

`BackupTargetTest.backupThroughSymbolicLinkRestoresItsRows` and `manifestThatOmitsFilesIsRefused`.

## Cost

A backup that 0.4.0 wrote through a link is refused, although its files may be whole: nothing vouches for them.
