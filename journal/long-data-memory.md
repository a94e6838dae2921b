# Long data of prepared statements was charged too low

- **Found by** an independent tester (a model), from the code. A unit test reproduced it; no router was ended with it.
- **Symptom.** Long data was charged its length, though its buffer can be twice that. An empty value was free, and the charge ended when the execution began.
- **Cause.** An execution was charged by its own packet, which does not contain the long data.
- **Fix.** Buffers are charged by their capacity, and an execution as if its packet contained the data.
- **Tests.** `ConnectionMemoryTest.charges*`.
- **Cost.** With a small `router_heap`, long data has the same limit as a statement (9008).
