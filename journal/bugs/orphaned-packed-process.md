# `cluster down` missed a packed process whose servers had all moved

- **Found by** an independent tester (a model).
- **Symptom.** The process kept its heap and ports.
- **Cause.** `cluster replace --address` deleted the last pid file that named it.
- **Fix.** The process is stopped before that file is deleted.
- **Test.** `OperatorCommandTest.packedProcessEndsWhenItsLastServerMoves`.
- **Cost.** None.
