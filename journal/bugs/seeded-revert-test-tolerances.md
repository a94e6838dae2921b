# The seeded revert test tolerated too much

**Found by** a reviewer (a model).

**Symptom.** For every seed, `SeededRevertTest` skipped whatever `RenameCheck` refused, counted such a refusal as an error of MySQL, equated the years 77 and 1977, and rewrote the text 'true'.
`CheckedRevert` did not verify a refusal that `--allow-breaking` lifts.

**Cause.** Exceptions for six added seeds, each of which meets a defect of MySQL 8.4.2, were written as general rules.

**Fix.** The original seeds have no exception again. Each exception names its seed and its exact statement, check or message. Any other refusal of `RenameCheck` in a revert fails the test,
and every refusal must leave `gtid_executed` unchanged. The revert of seed 178 is still refused although MySQL would overlook its invalid value.

**Tests.** The same seeds and statements. `mysqlExpandsATwoDigitYearToAnEquivalentCheck` compares both checks for all 256 years. **Cost.** None.
