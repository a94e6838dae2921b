# `cluster restart` and `cluster wait` ignored hung disks

Found by an independent tester (a model).

## How it showed

With one replica's syncs hung, `cluster restart` stopped a second server, and the shard stopped serving. With both replicas hung, `cluster wait` succeeded.

## Cause

Both commands read only roles and terms.

## Fix

They ask each server for how long its syncs and commits have stood still. Over 1 s, a restart waits, and a shard that does not commit does not count as serving.

## Test

`HungDiskTest`, seen to fail without the fix.

## Cost

One more control request (tag 63) in each poll. It is not sent to 0.4.0 servers, whose hung disks stay unseen. An idle shard has no sync that could hang.
