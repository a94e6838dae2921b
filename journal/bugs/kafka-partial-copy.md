# A cut-over from a copy of only some rows

Found by an independent tester (a model).

**Symptom.** Sinks kept the rows that a `WHERE` condition had omitted from the copy, as with `pt-online-schema-change --where`.

**Cause.** The copy was taken to be complete. The row log has neither the condition nor the original's row count.

**Fix.** Offsets count the rows that were sent. Inserts minus deletes is a lower bound from any start, so a complete copy never has fewer. After a cut-over, a second reader counts the copy's rows
in the log, and the task fails if some are missing. `accept.partial.copies` passes it; `accept.ddl.changes` would also have stopped the rows that the migration changes from being sent again.

**Rejected.** The tables cannot be compared on MySQL, since the tool drops the original at once. A snapshot of the copy would load a replica. Deletes need the keys, which nothing has any more.

**Test.** `CopyCheckTest`.

**Cost.** Each cut-over rereads the last 2 minutes, 20 minutes or 3 hours of the log, or all of it, until it finds the copy's creation. An offset has up to 200 table names and counts.

**Still open.** Rows that 0.4.0 has sent, tables beyond 200, and a copy whose creation is pruned are not counted. Counting them would need a snapshot of every table at each upgrade.
Two more designs were rejected without being built. A recount of the original from the log misses the rows that precede it, which are those that `--where` usually omits.
Refusing every uncounted cut-over would fail each complete copy of those tables too.

**A fault of the first version.** A commit time that was minutes ahead of the shard's clock failed the task, since a reader refuses a future start. The check now takes its next start.

**A later find** of a tester (a model). Acceptance discarded the count, so the table's next partial copy went unnoticed. An accepted copy is now reread too, and its omitted rows are subtracted (`CopyCheckTest`).

**Also open,** with no fix tried: a copy that was filled under another name, and a cut-over between two attempts of a snapshot, whose offset has no counts.
