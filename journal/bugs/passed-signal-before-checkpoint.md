# A "has passed" before its checkpoint

Found by an independent tester (a model).

## How it showed

Without `--exec`, rows of the old structure followed the signal after a crash.

## Cause

The signal was printed at once, and the checkpoint saved up to 500 ms later.

## Fix

The output is synced and the checkpoint saved before a signal.

## Test

`StreamExecTest.reportsAChangeAsPassedOnlyOnceTheCheckpointCoversIt`.

## Cost

One more sync for each poll that passes a change.
