# Mirrors that follow the manual and still differ

Found by an independent tester (a model).

## How it showed

`Row.of` rounded decimals in a JSON value of MySQL. `SearchIndex` kept deleted rows after a key's scale was widened. Three conversions differed from the manual's table.

## Cause

`Row.of` normalized text that was already a stored value. The example stores keys as text, but checked only their values. The table omitted `ZEROFILL`, excess spaces and the collation of labels.

## Fix

`Row.of` validates the document and keeps its text. The example takes a new snapshot. The table has the three rules.

## Test

`RowTest`, and `StreamExamplesTest.searchIndexFollowsRowsTruncationAndACutOver`. No test reads the manual's table.

## Cost

`Row.of` does not reformat JSON that a program has written itself.
