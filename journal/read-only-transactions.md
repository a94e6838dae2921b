# The access mode of a transaction

**Problem.** A tester (a model) found 107 of 512 sequences of transaction statements whose errors differed from MySQL's. The router forgot a mode whenever it left a transaction or a query failed, so some writes ran that MySQL refuses with 1792.

**MySQL** has one flag. `COMMIT`, `ROLLBACK`, DDL and an autocommit statement that uses a table reset it to the session's value. The commit by `BEGIN` or `SET autocommit = 1` does not. `SET SESSION` changes it unless a transaction is in progress, which with autocommit off starts only when a statement uses a table.

| Option | Result |
|---|---|
| Refuse `BEGIN` inside a transaction, and `SET SESSION` there | Pools and ORMs send both. |
| Copy the flag, and predict which failures and `SHOW` statements use a table | That depends on where in MySQL a statement fails. |
| **Copy the flag, and keep the stricter mode after such statements** | Chosen: `AccessMode`. |

**Wrong guess.** MySQL's manual refuses DDL in a read-only transaction. MySQL 8.4.2 commits it and runs the DDL, unless the session is read-only. The router keeps refusing.

**Test.** `AccessModeDifferentialTest`: all 2,197 sequences of three of 13 statements and 600 longer ones have MySQL's errors. In 1,000 with failures, DDL and metadata, no write runs that MySQL refuses.
