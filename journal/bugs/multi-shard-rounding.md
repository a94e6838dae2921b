# Aggregates and sort keys were rounded on each shard

- **Found by:** an independent tester (a model).
- **Symptom:** `SUM(cents / 7) * 7` was 6.0004 on three shards and 6.0000 on one. Rows that were ordered by a quotient were merged
  in no consistent order.
- **Cause:** A quotient has more digits than its declared type. Each shard rounded its partial result to that type, and sorted by
  the unrounded value.
- **Fix:** A partial plan returns a computed `DECIMAL` aggregate as text, with all its digits. Shards sort by the rounded value,
  as MySQL does, which is the one that the router merges by.
- **Rejected or guessed wrongly:** A wider `DECIMAL` is not enough: it has 30 decimals, and a quotient up to 81. Merging by
  unrounded keys would be consistent, but not MySQL's order.
- **Test:** `NumericDifferentialTest.quotientsAreAggregatedExactlyAndSortedRounded`.
- **Cost:** One rounding for each computed sort key; not measured. The plan format is unchanged.
