# Pipelined statements exhausted a router's direct memory

- **Found by** an independent tester (a model).
- **Symptom.** With `router_heap=256MB`, 7,000 connections pipelined updates for a paused shard, and the router stopped answering.
- **Cause.** Each connection kept a receive buffer of 64 KiB behind its running command.
- **Fix.** The size of one read is limited so that the buffers of all connections fit in an eighth of the heap.
- **Left.** With TLS, a connection can also hold a decrypted record of 16 KiB.
- **Tests.** `ConnectionMemoryTest`.
- **Cost.** A long statement takes more reads: 8 KiB each with the default heap. Not measured.
