# DBD::MariaDB's server-side statements truncate a widened column

- **Found by** an independent tester (a model).
- **Symptom.** With `mariadb_server_prepare=1`, a reused statement returned 705032704 for 5000000000 after `INT` became `BIGINT`, as it does on MySQL.
- **Cause.** The driver keeps the result types of its first execution.
- **Rejected.** Error 9001 for changed types, or only for values that the first types cannot hold. The driver's connection attributes name only `libmariadb`, so the error would reach every client of that library, and a widening is promised to fail no statement. Neither was built.
- **Left.** The bug. The manual advises against the option, which is off by default.
- **Test.** `acceptance/known-issues/clients/perl_statement_truncates_widened_column.py`.
