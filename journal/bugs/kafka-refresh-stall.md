# A refresh that stalls its shard

Found by a model, from reading the code.

## How it showed

A shard's changes stopped while a snapshot that had lost its connection could not start again.

## Cause

Only the first start of the snapshot had a timeout.

## Fix

After 10 s without progress, doubling each time, the snapshot is abandoned, and the changes continue until another starts.

## Test

`ShardPollerTest.changesContinueWhileAnInterruptedRefreshCannotRestart`.

## Cost

Its rows are sent again.
