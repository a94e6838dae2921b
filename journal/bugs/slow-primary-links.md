# A primary with slow links kept its role

Found by an independent tester (a model).

## How it showed

With 200 KB/s from the primary to both replicas, one 10 MB insert made every statement of the shard fail for 50 s. 0.4.0 failed over.

## Cause

The fix for slow transfers counted the bytes of an unfinished message as heartbeats, without a limit.

## Fix

They count for 8 election timeouts. The limit doubles whenever a term ends during an overdue message, so that a retry succeeds if every link is slow. It is reset after 600 election timeouts without a slow message. A first limit of 12 was chosen under the wrong belief that the default timeout is 1 s.

## Test

`SlowReplicationTest.longTransferCostsThePrimaryItsRoleAndItsRetryGetsMoreTime`, seen to fail without the fix.

## Cost

If all links are slow, an entry that needs over 12 s costs one election for each doubling, and its statement must be retried. Not measured.
