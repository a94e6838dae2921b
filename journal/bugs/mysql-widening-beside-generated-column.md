# A widening refused readers if any column was generated

Found by an independent tester (a model). The generated column did not read the widened one.

**Cause.** `ExistingRows` kept a rule from before the inputs of expressions were analyzed.

**Fix.** Only `GeneratedValues.listChangedResults` decides.

**Test.** `UnchangedRowsTest.conversionAffectsOnlyTheGeneratedColumnsThatReadIt`. **Cost.** None.
