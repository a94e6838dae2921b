# A replaced Kafka task that writes older rows

Found by an independent tester (a model).

## How it showed

A paused Connect worker continued after another had taken its task over. It wrote old row versions after the new ones, so deleted rows returned.

## Cause

Without transactions, Connect does not fence a task, and the connector declared no support for them.

## Fix

The connector supports Connect's transactions, and the manual's set-up enables them. Requiring them was rejected: it is a setting of the whole Connect
cluster, and every connector of 0.4.0 would have stopped.

For workers without them, a task that sees a gap of 5 s between its timer's ticks holds its records for 30 s, in which the worker stops a task that it has lost.
A task that stays repeats its successor's changes in order. This cannot recall records that Connect already had at the pause, or buffered during a partition
from the brokers; the connector has no access to the producer.

Such records are repaired afterwards. An offset names its task and counts its rows. A task that sees another's count change restarts the shard at that offset.

That misses a worker that is killed before it commits, and an offset that is overwritten within 200 ms. Connect gives a task neither the producer nor the brokers' addresses, so it
can neither fence nor read the topics. A source partition for each task run would end the overwriting, but would break programs that read one offset for each shard.

## Test

`KafkaPausedWorkerTest`, with and without transactions; `StoredOffsetsTest`; `ShardPollerTest.changesAfterAForeignOffsetAreRepeated`.

## Cost

A task reads its offsets five times a second. Records wait 30 s after any pause of over 5 s. The throughput with transactions was not measured.

## A failed attempt: expiring the buffer

With `delivery.timeout.ms=7000`, below the worker's session timeout, the resumed worker's record still reached the topic, and the deleted row returned.

## Transactions are now required

The pause detector and the watch of foreign offsets left a known issue: deleted rows returned if the replaced worker was killed before its commit. Both are deleted, and a distributed worker needs
`exactly.once.support=required`, or the opt-out `accept.unfenced.tasks`. Connect's API tells a task neither the worker's mode nor whether it has transactions, so a standalone worker is
recognized by the JVM's main class, and anything else is refused.

## Transactions that are disabled later

Connect checks `exactly.once.support` only when properties are submitted. A worker that was restarted with `exactly.once.source.support=disabled` kept running the task, unfenced.

| Option | Result |
|---|---|
| `SourceTaskContext.transactionContext()` | The only documented signal, but it is null unless `transaction.boundary=connector`, which no existing configuration has. |
| The transaction metrics in JMX | Absent if the worker has other reporters. |
| The callers of `start` or `poll` | Both kinds of worker task call them from one base class. |
| **The thread of the first `commit`** | Chosen. With transactions it is the task's, right after an empty poll; without them it is a timer's. |

The task sends nothing before that commit. This is Connect's behaviour, not its contract, so `KafkaPausedWorkerTest` checks both modes on a real worker. With `transaction.boundary=interval`, a start takes one interval longer.
