# What a checkpoint covers, and which names events have

## A checkpoint on a pipe

`stream --checkpoint f | consumer` saved its checkpoint once events were in the pipe. A consumer that took 1 of 15 events and exited
lost 14. Nothing on the writing side can tell a read from a store, so a pipe is refused, and `--exec` lets the consumer count.

| Question | Options | Choice |
|---|---|---|
| Granularity | Whole batches, whose last entry has a checksum; single transactions | Transactions. With batches, a consumer that always fails within its first 128 KB never advances. |
| The checksum of a position inside a batch | None, which accepts a restored cluster's other entry; one in every record, 4 bytes an event and a protocol change; the timestamp, which is the checksum's low half | The timestamp. The reader compares it with the checksum in `Subscribed`, so it also works with 0.3.0 servers. |
| A consumer that confirms only at its end | Block at a limit, which deadlocks; unbounded memory; merge old marks | Merge beyond 131,072 marks. Dropping a mark can only delay the checkpoint. |
| Who saves | The polling thread | A thread of its own, since a write to the command can block for as long as it likes. |

The same review found that a crash can leave half a line in an output file, to which the next run appended an event.

The first kill test never interrupted a transaction: its snapshots grew faster than its consumer's budget, so they never completed. Its
assertion that both kinds were interrupted caught that. It now completes the snapshots after four killed runs.

## Names during `--keep-old-names`

A paused rename gave consumers the new name on one shard and the old one on the others. Readers now exchange a column's name and alias
when they fetch a definition.

- The exchanged definition keeps the stored fingerprint, so that `source.fingerprint` is still one that `history` lists.
- Doing it on the server would also have helped 0.3.0 consumers, but records would then differ between readers, and their fingerprints
  would name definitions that no history has.
- `rollout complete` must know which readers take new names, also after they exit. A new field in `Subscribe` and in the stored record
  would be unreadable for 0.3.0 servers during an upgrade. The choice travels as a glob that is longer than any table name, which they
  store and report unchanged.
