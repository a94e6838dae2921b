# A compatible rollout shifted values outside UTC

An independent tester (a model) ran MySQL at +09:00. `TIMESTAMP` to `DATETIME` moved each value by nine hours, and widening an unrelated
column changed a stored `DATE(sold_at)`, without a row event. Another found that `CONVERT TO CHARACTER SET` changes a generated `CRC32`.

The check took the stand-in's widenings, whose only time zone is UTC, and did not know that a table copy computes stored columns again.
Running in the server's default zone would not help, since each application session can have its own. So the conversion is breaking, and
`GeneratedValues` lists the functions and changes of an input that keep a result. Anything else is breaking for a rollout, a revert and a
repair, and unlogged for a reader.

On MySQL 8.4, only a copy computed a stored column again; an in-place rebuild and operations on partitions did not. Each copy logged its time
zone, which reveals one that `old_alter_table` causes. Such a copy is missed if the column depends on another setting alone.

Tests: `SeededRolloutTest`, `UnloggedRowsTest`, `RevertFormsTest`. Cost: the flag is needed, and readers are refused, even if every session is in UTC.
