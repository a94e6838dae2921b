# `BETWEEN` compared one bound as text

- **Found by** an independent tester (a model).
- **Symptom.** `'2021-03-04 00:00:00' BETWEEN valid_from AND IFNULL(valid_to, '9999-12-31')` missed the row that ends on that day. 0.4.0 found it.
- **Cause.** That `IFNULL` [is text](coalesce-common-type.md). Each bound was compared by its own type, where MySQL takes one type for all three operands.
- **Fix.** Two strings are compared as dates or numbers if the other bound is one, and as dates in an `IN` that has one.
- **Test.** `NumericDifferentialTest.oneOperandOfBetweenTypesBothComparisons`.
- **Cost.** Not measured: both strings are parsed for each row.
