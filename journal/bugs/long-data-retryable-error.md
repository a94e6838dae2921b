# Long data that could never fit got a retryable error

- **Found by** an independent tester (a model), as a lead.
- **Symptom.** On a router with a small heap, a streamed argument of a few MiB got 9004 in every attempt.
- **Cause.** The refusal did not count the memory that the statement's own earlier packets held. A later packet's 9004 could also replace a permanent error.
- **Fix.** The error is 9008 if the statement alone exceeds the budget, and the first error is kept.
- **Test.** `ConnectionMemoryTest.longDataThatNeverFitsIsNotRetryable` and `longDataThatFitsAnIdleServerIsRetryable`.
- **Cost.** None.
