# `cluster restart` started a router after `cluster down` had returned

- **Found by** an independent tester (a model).
- **Symptom.** `cluster down` during a router's warm-up succeeded, and the next router ran 10 s later.
- **Cause.** Each step took the lock without checking that its nodes still ran.
- **Fix.** It checks under the lock, and the restart fails otherwise.
- **Test.** `OperatorCommandTest.restartDoesNotStartARouterThatWasStoppedMeanwhile`.
- **Cost.** None.
