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
from the brokers; the connector has no access to the producer. Rewinding the successor when it sees a foreign offset was rejected by reasoning: a worker that is killed commits none.

## Test

`KafkaPausedWorkerTest`, with and without transactions.

## Cost

Records wait 30 s after any pause of over 5 s. The throughput with transactions was not measured.
