# cluster up did not say why a node exited

Found by a developer (a model) who reviewed an earlier fix.

**Symptom.** It printed only the path of the log.

**Cause.** A node's output goes to that file.

**Fix.** The message includes the last error that this process wrote there. Errors of earlier processes are skipped.

**Test.** `OvercommittedShardTest` asserts on standard error. There is no cost.
