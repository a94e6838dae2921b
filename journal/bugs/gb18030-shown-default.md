# Test defaults that only MySQL can decode

Found by an independent tester (a model).

- Symptom: an emoji default in gb18030 stopped the reading of definitions.
- Cause: The hexadecimal default was decoded locally.
- Fix: MySQL decodes it.
- Test: `EncodedDefaultTest`.
- Cost: one query for each such default. Speed was not measured.
