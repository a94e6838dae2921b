# Long data of prepared statements was charged too low

- **Found by** an independent tester (a model).
- **Symptom.** One byte for each of 1.7 million parameters ended a router with a heap of 128 MB. Long data was charged its length, though its buffer can be twice that. An empty value was free, and the charge ended when the execution began.
- **Cause.** Only the content was charged, and an execution was charged by its own packet, which does not contain the long data.
- **Fix.** Buffers are charged by their capacity, and an execution as if its packet contained the data.
- **Tests.** `ConnectionMemoryTest.charges*`.
- **Cost.** With a small `router_heap`, long data has the same limit as a statement (9008).
