# Checking the promises of 0.3.0 from outside

## Problem

The project's recorder and checkers share their assumptions with the code that they check. This check shares nothing with
them: it was written from the manual, in Python, with PyMySQL, the `schemalog` command and its own TCP and UDP relay.
It is not part of the repository.

## Method

Clients on two routers record each statement with its start, end and result. Keys are exponentially distributed, 12 to a shard.
Every write increments a counter and stores a unique id, and each text value names its column, so a misplaced value shows.
The final stream gives each row's sequence of states, and every answer must be one of them, in real-time order.

Four loops change the schema throughout: additions, widenings, `--keep-old-names` renames, `complete` and `revert` on one table;
name swaps, reordering and `DROP a, ADD a` on a second; `RENAME TABLE` swaps of a third; and new tables. Two `stream` commands,
from `earliest` and from a snapshot, get SIGKILL or SIGTERM every 4 to 30 s.

| Faults, one after another | |
|---|---|
| SIGKILL | A primary, a replica, a whole shard, a router; when packed, the whole process |
| SIGSTOP | A primary for 0.1 to 4 s, also with replicas delayed by 3 s; two servers; a router for 5 or 12 s |
| Disks | Emptied, restored from an earlier copy, `cluster replace` |
| Partitions | A primary with one router against the rest; one-way; a primary from one replica and one router; a router for 14 s; all three servers for 12 s |
| Network | Slow primary; slow commits; lost, duplicated and late datagrams; bytes of a closed connection delivered after its successor opened |
| Operations | `cluster restart`, `cluster stop`, `replica promote`, primaries moving back after 4 s; 160 writers on a shard with slow commits |

## What was promised, and its checker

| Promise | The record must show |
|---|---|
| 1: a saved change survives | Each acknowledged DDL once on each shard; each position listed as `saved` in the log; equal histories on all three servers |
| 2: a query runs on its structure | Labels, order and values of one real state of the row; each write in the columns that it named; no merge of swapped columns |
| 3: decode at P, or refuse | The resumed stream equals the final one, with repeats only after SIGKILL; `before` equals the mirror; the mirrors equal the tables; status 3 below the prune floor |
| 4: views | Never backward, also across restarts; only saved positions; with `connected` 1, nothing older than 10 s is missing |
| 5: reloads block nothing | Before the first fault, no read of the unchanged table fails or takes 1 s |
| Primary reads are linearizable | By key, index, range and across shards; against writes, other reads, acknowledged DDL and table swaps |
| Replica reads | A real row, by column id, under a definition no older than the router's view |
| Writes apply once; `40001` and 1053 have no effect | Acknowledged: once. Refused: never, although the client sends `COMMIT` afterwards. 9005 or a lost connection: at most once |
| A failover is only latency | No 9002, 9004 or 9005 for an autocommit statement, except in overload and in faults that can outlast `query_timeout` |
| Compatible changes and aliases fail nothing | No 9001 or 1054 for a valid name; transfers stay atomic, and snapshots repeat and sum to zero |

**The checkers can fail.** Each of the 25 reported a corruption planted for it in a real record. The faults also reach the read
protocols: a server built without the term confirmation and without the quorum read's test of the log tail gave 148 stale
reads in 70 s.

## Results

The machine's load average was 60 to 125 on 32 cores, so latencies say little. Eight runs were made on `d62201a` and
`dc9c3ba`, two of each layout with `tls: always`.

| | Default layout | Packed |
|---|---|---|
| Requests | 736,764 | 1,088,984 |
| Faults | 99 | 108 |
| Schema changes, counted on each shard | 4,713 | 5,887 |
| Wrong answers, lost or repeated writes | 0 | 0 |

The check was repeated on `7d303cf`, both layouts side by side. The default layout, with `tls: always`, had no violation in
446,959 requests, 61 faults and 3,716 schema changes. The packed run ended after 408,961 requests and 28 faults: the recorder
restored a disk from before `cluster replace`, which the server rightly refused, and had no step to empty it.
After a restart with that directory emptied, its requests, views and histories had no violation. Both consumers' saved output lacks
events of two shards, probably because an aborted first attempt at that recovery advanced their checkpoints and discarded their
output. So resuming is unconfirmed for the packed layout on this commit.

## Findings

- **One shard's backlog shed other shards' statements**, against [limits](../docs/limits.md#overload). With 160 writers on shard 0,
  up to 45% of shard 1's reads in a second got 9004. None had an effect. Fixed in `dc9c3ba`; see [overload](overload.md).
  The same fault then shed no read, and no update of another shard.
- **A lagging replica serves a renamed column**, where the manual said that it serves only columns that a change left alone.
  The checker first reported 36 such rows. They are old rows under the current names, matched by column id, which is the
  design; the manual and the checker now say so.
- The manual omitted that packed servers use no datagrams, and that `tls: always` makes HTTP ask for a password on loopback.
- Reading the relay, term witness and quorum read, and the retry of writes, found no stale read or repeated write.

## Not checked

Prepared statements and other drivers; several machines; power loss and damaged bytes; `--transaction-mode multi`; two faults that
overlap by chance; `rollout cancel`; pruning under load; and, when packed, partitions of trunks that several shards share, since only
shard 0 had relays.

## The packed run again

With the recorder corrected, the packed layout on `f4350fc` had no violation in 230,773 requests, 28 faults and 29 consumer runs.

`bench faults` had none in 30 minutes and 391 faults on `4942385`, or in 10 minutes and 132 faults on `f4350fc`. In the packed layout it then
reported no progress: after a process was killed, the launcher asked the new process to start a second server before that server's address was
bound. The launcher now waits for the address (`38800c3`).
