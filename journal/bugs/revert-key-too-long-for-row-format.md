# A revert failed on a key that the row format does not allow

**Found by** an independent tester (a model): after `DROP KEY k, ROW_FORMAT = COMPACT`, the revert passed its check and got error 1071.

**Cause.** A revert keeps the current row format, and the check assumed key parts of up to 3,072 bytes. **Fix.** `FailureCheck` applies the limit of 767 bytes for `COMPACT` and `REDUNDANT`.

**Test.** `RevertFormsTest.refusesAKeyThatIsTooLongForTheRowFormat`. **Cost.** None: the check already read the table's options.
