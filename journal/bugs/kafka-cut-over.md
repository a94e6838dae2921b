# Cut-overs that left Kafka sinks wrong, or failed needlessly

Found by an independent tester (a model).

## How it showed

Sinks kept rows that a new `CHECK` or a two-step cut-over's unique key had dropped, and the values of a re-added column. A change from `utf8mb3_bin` to `utf8mb4_bin` failed the task.

## Cause

Only unique keys were compared, within one statement, and by equal collations.

## Fix

`CopyRejections` also compares checks and foreign keys, and knows which collations distinguish at least as much. The offset keeps the last former definitions.
A column of the copy whose id exceeds the original's column count may have been added to it, so the rows are sent again.

## Test

`DdlEffectsTest`.

## Cost

Up to 64 KB more in an offset. A table whose column ids have gaps is sent again at each cut-over from a `LIKE` copy. A new check fails the task even if all rows satisfy it.
