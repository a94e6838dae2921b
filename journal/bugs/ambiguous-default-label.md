# Record a default without guessing its label

Found by an independent tester (a model).

- Symptom: an emoji default was recorded at the index of another label.
- Cause: Several labels were shown alike, and the first was chosen.
- Fix: only an unambiguous label is restored; the default stays exact.
- Test: `ShownDefaultTest`.
- Cost: none known. Speed was not measured.
