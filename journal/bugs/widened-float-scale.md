# Merged results lost the scale of a `FLOAT(M,D)` that differed between shards

- **Found by** an independent tester (a model).
- **Symptom.** 19.99 read as 19.989999771118164, and `DISTINCT` returned both.
- **Cause.** The common type was plain `DOUBLE`.
- **Fix.** It keeps the larger scale. Comparing a `FLOAT(M,D)` with a `DOUBLE(M,D)` across shards gets 9001; that change is breaking.
- **Test.** `ResultMergerTest.widenedFloatKeepsItsScale`.
- **Cost.** The 9001 above. The time was not measured; only the choice of a type changed.
