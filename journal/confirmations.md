# Confirmations by replicas

## Problem

Every read on a primary needs a replica's word that it still receives from that primary, and every commit its word that it has the transaction.
The first version polled both replicas for either, and decoded 60 columns by name. At 1,900 statements a second on a shard, few share a poll.

## What a poll can cost

CPU of an idle replica (8.4.2) for one request over loopback, in µs, on a loaded machine. The least of five runs of 2,000:

| Request | CPU | Reply, bytes |
|---|---|---|
| `COM_PING`, which proves nothing | 12 to 16 | 11 |
| `SELECT @@read_only`, prepared, which all replicas would have to answer | 14 | 75 |
| `replication_connection_status`, prepared, which needs the performance schema | 26 | 191 |
| `SHOW REPLICA STATUS`, as text; prepared | 28; 32 | 3,008 |
| **As text, with `resultset_metadata = NONE`** | 27 | 442 |

**Wrong guess:** that a cheaper statement exists, or matters. Half of a poll is the exchange itself, and more at low rates, where both threads
sleep. Only a lease would avoid it, and nothing in MySQL makes `STOP REPLICA` wait for one.

## Design

- A poll is sent behind the statements of its loop iteration, and serves them all. It overlaps their execution.
- It goes to as many replicas as must confirm. Another is asked once that poll is 0.4 ms old and a statement arrives, or after 20 ms. Whichever
  answers first is asked first from then on, which finds the nearest.
- A commit polls the replicas that keep their relay logs: under semi-synchronous replication the first poll succeeds. Other replicas must execute
  it, so a second connection waits in `WAIT_FOR_EXECUTED_GTID_SET` for the oldest commit, and the status behind it settles all others.

`RoutedFailoverTest` races this with `-Dfailover.rounds=8`. Eight deposed, writable primaries and eight killed ones gave no stale read and lost no
acknowledged write, in 605,000 reads and 76,000 writes. Eight planned failovers gave no error.
