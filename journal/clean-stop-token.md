# A clean stop leaves a token with one peer

**Problem.** A disk cannot show that it is old, so every start asked both peers. With one machine dead, a clean reboot of another stopped all their shards until each dead server was replaced by hand.

## Options

| Option | Result |
|---|---|
| A "clean" flag on the disk | Unsafe: a volume snapshot of a stopped server has the flag too. |
| The stopping server picks a token and sends it to a peer | Unsafe when messages are delayed: one that arrives after the next start makes the old disk's token valid again. |
| Tokens from both peers | Unsafe: a start that reaches one peer consumes one token, and a copy of the disk can use the other. |
| **One peer picks the token, and keeps it in memory** | Chosen. A late request gets a token that no disk will have. Both peers are asked, since either may be dead, and only the first answer is saved. |

Every start that takes part has had a probe answered by the token's holder, and any probe consumes the token. The file is therefore never deleted, which also lets a start that crashes before its first probe try again.
The record names the last synced entry, not the last one, so a stop waits for no sync of the log.

With an accepted token the member votes and acknowledges at once. It still reports `recovering` until it has the leader's last entry, so that a rolling restart and replica reads see no difference.

## Evidence

2,000 simulated runs with clean stops beside all other faults accepted 6,516 tokens, with 1,021 old and 943 empty disks and 1,025 replacements, and broke no invariant.
A peer that accepts every token is caught at seed 291, by two different entries at one index.

## Found on the way

- A leader treated leases as revoked if a peer had never answered its probes, which was meant for peers of an earlier release. Before, both peers had always answered once. With a token one may be dead from the start, so that exception is deleted.
- Deleting the rest of that compatibility code changed the number of messages, and so the random draws. Three scripted scenarios then missed their limits on one seed of 100 each: a lease age of 46 ms against 40, an election of 12.7 s against 12, and a set-up that never pruned. They depend on their draws. That deletion was undone, and is still to do.

**Limit.** If both survivors stop at once, or the holder restarts without a clean stop, the shard still waits for the third server.
