# Partial TLS records hung a small router

**Found by** a developer (a model), following a lead from a review of the memory budgets.

**Symptom.** 9,500 TLS clients each stalled in the middle of a 16 KB record. A router with 64 MB then answered nothing for nine minutes, when the run was ended. One with 256 MB was unaffected.

**Cause.** Each partial record held a direct buffer. Their limit equals the heap, and at that limit every allocation sleeps for half a second on the event loop before it fails.

**Fix.** They are kept in native memory, like BoringSSL's own buffers. The same run then exhausted the heap; see [idle connections](idle-connections-end-small-router.md).

**Test.** `TlsHandlerTest.partialRecordHoldsNoDirectBuffer`.

**Cost.** Up to 17 KB outside the JVM's limits for each such connection, and one `malloc` for each split record; not measured.
