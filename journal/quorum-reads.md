# Reads without the primary

With [faster detection](failure-detection.md) a read of a silent shard still waited 0.4 to 0.5 s, against a goal of 0.2 s. The two
replicas together hold every committed entry, so the router asks both. The measurements are in that entry.

## The rule

The first rule was: neither replica recovers, their terms agree, and no *unapplied* entry in either log touches the rows. It is wrong.
A replica can apply an entry before the primary does, which prepares a large write in slices or waits for memory. The replicas then
show a row that a later relayed or witnessed read from the primary lacks, since those do not wait for the commit index. This was found by reasoning,
and the simulator confirms it: `APPLY_ANNOUNCED_EARLY` plants exactly that rule and fails at seed 429.

| Repair | Verdict |
|---|---|
| Primary reads wait until the commit index is applied | Would block reads of other tables behind a large write. |
| The primary announces only what it has applied | Would make replicas prepare a large write after the primary, not beside it. |
| **Appends carry the primary's applied index, and a replica checks its log from there** | Kept. One more number in an append, and no change to a primary's reads. |

Equal terms matter only for a replaced server that still runs: its replacement acknowledges entries only in a term that it never
enters. Without that condition the simulator fails at seed 255.

The router could take the result with the higher applied index. Comparing the bytes is simpler, needs no new response, and differs
only for rows written in the last 60 ms, most of which are declined anyway.

A replica finds the touched rows by wrapping the table that the execution reads, so the check covers every access path, and no
plan needs analysis. Checking whole tables would have been simpler, but the busiest tables nearly always have an entry in the tail.

100,000 seeds pass, with 6.6 million accepted quorum reads.

## Limits

A replica that is 90 s behind has about 10,000 unapplied entries, which touch most hot rows. It declines, and its shard's reads wait for the election.

The trigger is a fixed 100 ms, not the datagram loss timeout, which reaches 200 ms and does not exist for TCP. Each query thread has at
most 64 quorum reads in flight for a shard, so that an overload is not tripled.
