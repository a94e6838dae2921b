# A repair replaced stored values without --allow-breaking

**Found by** an independent tester (a model). `schema diff --repair` turned a stored MySQL column into a generated one, and 17 became 20.

**Cause.** `TableRepair.listLosses` knew only dropped columns and narrower types.

**Fix.** It shares `MysqlEffects` with the rollout's check: a new or changed expression, an expression with other inputs, and a new `AUTO_INCREMENT`.
A `TIMESTAMP` that becomes `NOT NULL` counts too, as it does for a revert.

**Test.** `RepairLossTest`.

**Cost.** Those repairs need `--allow-breaking`.
