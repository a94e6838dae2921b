# A checkpoint behind a symbolic link

Found by an independent tester (a model).

## How it showed

A release directory linked its checkpoint to a persistent one. The next release found no checkpoint, started from now and skipped events.

## Cause

`AtomicFile` renamed over the link.

## Fix

It writes beside the link's target.

## Test

`StreamExecTest.writesACheckpointThroughItsSymbolicLink`.

## Cost

One more system call for each checkpoint.
