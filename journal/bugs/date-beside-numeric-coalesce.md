# Prepared `date_column >= IFNULL(?, 0)` was refused

- **Found by** an independent tester (a model).
- **Symptom.** Error 1235 for "20200102", which 0.4.0 answered as MySQL does.
- **Cause.** The argument [becomes a number](string-beside-computed-number.md), as in MySQL, and a date was never compared with a number.
- **Attempt, undone.** da036210 converted a constant numeric `COALESCE` that is 0 or has all the digits of a valid value. A second tester found about 25 expressions, with fractional seconds or a `TIME`, that then selected other rows than MySQL.
- **Result.** The documented refusal of a date beside a number stays, since a wrong answer is worse. No further cost.
