# The status page omitted drift of a table that a paused rollout had created or renamed

**Found by** a developer (a model), as a case left by `status-page-omits-type-drift.md`.

**Cause.** The statements were replayed on each table by itself, so a table whose definition comes from another name, or from the script, was not compared.

**Fix.** `StageDifferences` replays the whole script with the rollout's default collation, and compares the columns and ordinary secondary indexes of such a table. Its engine and primary key
can come from MySQL's settings, and are not compared. A revert has no script, and a script does not show `--keep-old-names`, so the known issue stays for those two.

**Test.** `StageDifferencesTest`. **Cost.** Not measured: the replay also covers the script's tables that do not differ.
