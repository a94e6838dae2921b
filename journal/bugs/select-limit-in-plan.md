# sql_select_limit did not limit the read

- **Found by:** an independent tester (a model).
- **Symptom:** With the limit at 1, a SELECT of a 40 MB table failed with 1104, and `FOR UPDATE` lifted the lost-update check
  for rows that it did not return.
- **Cause:** The router only truncated the finished result.
- **Fix:** A SELECT without `LIMIT` is planned with one, whose count is a parameter.
- **Test:** `SessionTest.rowsBeyondSqlSelectLimitAreNotRead`.
- **Cost:** A second cached plan for a statement that runs with and without the limit.
