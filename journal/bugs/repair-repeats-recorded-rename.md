# A repair renamed a live table to the name of its dropped archive

**Found by** an independent tester (a model). 0.4.0 does it too.

**Symptom.** The file has `RENAME TABLE event TO event_2026; CREATE TABLE event LIKE event_2026`, and the archive was dropped later. `--file --repair` repeated both statements, which left `event` empty. Columns behaved alike.

**Cause.** Without the archive, the shard equals the file's state before the rename. Its record of that rename was ignored.

**Fix.** `IntendedSchema` does not repair a table if the shard records the needed rename for more other tables than the file has before it, and the file gives the freed name to another table. For a column, the generation of its name is that record.
A shard without such a record, as after a load from a dump, cannot be told from one that has not run the rename. Nor can an unrelated, equal table be told from the result of a rename; see the known issue `repair_assumes_unrecorded_rename`.

**Tests.** `RepairTest.recordedRenameIsNotRepeatedOnTheSuccessor` and `secondRotationIsFollowedIfOnlyTheFirstIsRecorded`.

**Cost.** A pending rotation is not repaired if an equal one precedes the file's first statement.
