# A refused `--whole-process` stopped a moved server

Found by a developer (a model) who reviewed an earlier fix.

**Symptom.** With a port of another server in use, the command failed, and the server that it was to take over was down.

**Cause.** It stopped that server before its checks.

**Fix.** The checks come first.

**Test.** `OperatorCommandTest.wholeProcessTakesOverAServerThatRunsAlone`.

**Cost.** None: the same checks in another order.
