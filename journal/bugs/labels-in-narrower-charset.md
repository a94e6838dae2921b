# Report a character set that may lack a label

Found by an independent tester (a model).

- Symptom: a rollout replaced ENUM values with question marks.
- Cause: The check compared labels without their character set.
- Fix: the change is breaking unless the new set is known to hold every label.
- Test: `MysqlScriptAnalysisTest`.
- Cost: also applies to non-ASCII labels that a set such as cp1251 holds. Speed was not measured.
