# Removing the scale of a FLOAT passed as compatible

- **Found by:** an independent tester (a model).
- **Symptom:** After a canary changed `FLOAT(8,2)` to `FLOAT`, `price = 19.99` matched only on the other shards.
- **Cause:** The check asked only whether the stored values survive.
- **Fix:** `BreakingChanges` reports a changed effect. `TypeConversion` is unchanged, because the stored bytes do survive.
- **Test:** `ChangeAnalysisTest.namesBreakingChange`.
- **Cost:** The change needs `--allow-breaking`.
