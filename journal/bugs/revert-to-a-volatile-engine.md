# A revert moved rows to an engine that lost them

An independent tester (a model) reverted `ENGINE=InnoDB` without `--allow-breaking`. A former `MERGE` table was empty at once, and a former
`MEMORY` table after a restart. `ValueCheck` listed only `BLACKHOLE` as losing rows. It now lists InnoDB and MyISAM as keeping them.

Test: `RevertFormsTest`. Cost: such a revert of a table with rows needs the flag.
