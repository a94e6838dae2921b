# A string beside a `TIME` in `BETWEEN` or `IN` is compared as a time (open)

- **Found by** a comparison of mixed predicates with MySQL 8.4.
- **Symptom.** `'9:00' BETWEEN opens AND closes` finds the shops that are open then, as in 0.4.0. MySQL finds none.
- **Cause.** Unless a `TIME` column comes first and is compared with constants, MySQL compares such operands as text.
- **Attempt.** Formatting the times, and typing prepared arguments beside them, corrected about 1,000 of the 1,125 differences among 5,799 predicates. It also made 124 right answers wrong, mostly of `IN` with prepared arguments, so it was dropped.
- **Test.** `acceptance/known-issues/clients/time_beside_string_in_list.py`.
- **Cost.** None.
