# A backup omitted the entries that its source had lost

Suspected by an independent tester (a model).

**Symptom.** A replica of 0.4.0 lacked its first segment. So did the backup, without a warning.

**Cause.** The command took every gap for pruning.

**Fix.** It compares a gap with the primary's prune floor, and asks the other servers. If none has the entries it warns, since a refusal would prevent every backup of the rows.

**Test.** `IncompleteSourceTest`.

**Cost.** One status request for each pruned shard; not measured.
