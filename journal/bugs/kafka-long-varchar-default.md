# A sink's rows lacked the default of a long `VARCHAR`

Found by an independent tester (a model).

**Symptom.** After `ADD note VARCHAR(16384) NOT NULL DEFAULT 'none'`, the JDBC sink's existing rows had NULL.

**Cause.** Beyond 16,383 characters the sink creates a `TEXT` type, which gets no default.

**Fix.** Such a column sends the rows again.

**Test.** `DdlEffectsTest.defaultOfAVarcharThatASinkCreatesAsTextSendsTheRowsAgain`.

**Cost.** Not measured: one snapshot of the table for each shard.
