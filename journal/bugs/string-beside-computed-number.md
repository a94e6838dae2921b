# A string beside a computed number was not converted as in MySQL

- **Found by** an independent tester (a model).
- **Symptom.** `MAX(id) = '9007199254740992'` was false for the next integer, where MySQL compares doubles. `COALESCE(?, 0) = ''` with "all" was false, where MySQL compares 0 with 0.
- **Cause.** Every numeric string was exact, which is MySQL's rule only beside a column or a `DECIMAL`, and for arguments. An argument that was no number stayed text.
- **Fix.** `NumericText` has MySQL's rules for literals. The router converts arguments first (`CoalescedParameters`): in a read to their numeric prefix, and beside a date to NULL if they have no digit. A write gets 1292 if it evaluates an argument that is no number.
- **Left.** An argument beside a date that has digits but is no date, a fraction beside a `YEAR`, and a `DECIMAL` under `LIKE` mean what the literal would, a documented difference. A few writes that MySQL fails with 1292 succeed, such as one whose `IN` matches before it reaches `'all'`, and a few that it accepts get 1292, such as one with "" beside a `DOUBLE`.
- **Test.** `NumericDifferentialTest.stringBesideAComputedIntegerIsADoubleUnlessItIsAnArgument` and `numericCoalesceIsComparedWithAnyStringAsANumber`.
- **Cost.** A request that compares a computed value carries about 20 more bytes. The time per row was not measured.
