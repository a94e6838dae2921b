# Two table copies were not predicted

**Found by** seed 498 of `SeededRevertTest`, whose revert failed on a zero date after its check, and by tracing seed 307.

**Cause.** MySQL copies a table to add a functional index whose name sorts before another's, and to give an `ENUM` or `SET` a character set in which a label has other bytes.

**Fix.** `AlterCost` knows both, so a rollout calls them `blocking` too. Seed 574 was refused needlessly, because the check gave a generated text column the type of its expression; it is now text.

Seed 610 showed a third copy: a revert drops and adds a renamed index, which may be the implicit primary key of a table with a `FULLTEXT` index. Seed 593 failed because the double 1e35
compared equal to the largest `DECIMAL(53,18)`. The check has both rules now, and `RevertFormsTest` a case for each.

**Left.** Seeds 307, 394 and 439 are refused although MySQL would accept them: the bytes of a non-ASCII label in `hp8` or `cp1256` are unknown offline, so a copy is assumed. A cluster refuses their rollouts.
Seeds 736 and 740 were refused for a predicted copy too; see `revert-refused-for-assumed-copy.md`. Seeds 302 and 489 fail only because the test omits the inspection that refuses them on a cluster, and 661 because it compares the text of a `FLOAT` and a `DOUBLE`.

**Tests.** `RevertFormsTest.refusesAnUnobviousCopyOfAZeroDate`, and seeds 498 and 574. **Cost.** None: it reads only definitions.
