# The scan for damage never ended under fast writes

- **Found by** an independent tester (a model).
- **Symptom.** Suspected from the code, then reproduced in the simulator: damage behind the scan was never repaired.
- **Cause.** A pass reads 5.6 MB/s and ended only at the moving end of the log. The checkpoint is verified after it.
- **Fix.** A pass ends where the log ended when it began.
- **Test.** `DamageScanTest.scanStartsAgainAlthoughTheLogGrowsFasterThanItIsRead`.
- **Cost.** None.
