# The status page omitted a type that drifted on a rollout's only shard

**Found by** an independent tester (a model).

**Cause.** Between the shards that a paused rollout had and had not reached, only the names of columns and indexes were compared.

**Fix.** `StageDifferences` applies the statements to an unreached shard's definition, and compares the columns' attributes and order, the engine, the collation and the comment
with a reached shard. Beside a revert or `--keep-old-names`, such drift still shows only once a second shard is reached; see the known issue `status_page_omits_type_drift`.

A second tester (a model) got a false warning for `TEXT DEFAULT ('none')`, which stand-ins record in another form. The statements are now resolved under both sets of rules.

**Test.** `DriftPageTest.typeThatDriftedOnTheOnlyReachedShardIsShown`. **Cost.** A stopped rollout's script is resolved again when a view changes, on the monitor's thread.
