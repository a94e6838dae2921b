# A literal that MySQL converts showed as drift

**Found by** a developer (a model), with further seeds of `SeededFollowTest`, and by seeds 146 and 169 of `SeededRevertTest`.

**Cause.** MySQL stores `t > 0` as `t > '00:00:00'` for a `TIME`, and `y <> 77` as `y <> 1977` for a `YEAR`. The history kept the statement's text, so a shard that attached later differed.
After `MODIFY y INT`, the history's check also meant something else than MySQL's.

**Fix.** `ComparedConstants` compares such literals by value, and records MySQL's spelling when the column changes to another kind of type.
Always recording it was rejected: the definitions of 0.4.0 would then change at their next statement, and refuse readers.

**Left.** MySQL rewrites further forms, such as `NOT LIKE`, `CASE` and `DATE_ADD`. Only MySQL can compare all of them, and drift is computed without it. See the known issue `rewritten_expression_is_shown_as_drift`.

**The two seeds** show no wrong revert. MySQL spells a check's year in full at any later `ALTER TABLE`, even one without effect, so the test now compares that form.

**Tests.** `ComparedConstantsTest`, and both seeds. **Cost.** Not measured: a regular expression over each expression of two definitions that are not equal.
