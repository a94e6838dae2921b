# Stalled clients held a router's memory for ever

- **Found by** an independent tester (a model).
- **Symptom.** While 60 connections did not read their results, every large result of others got 9004.
- **Cause.** An unsent reply, or a partly received command, kept its reservation without a time limit.
- **Fix.** A connection is closed if its transfer made no progress for 30 s in which the budget refused somebody. Without such a refusal, a slow client is left alone.
- **Left.** With TLS, a reply under 4 MiB shows progress only when it is complete. Long data that awaits its execution has no time limit.
- **Tests.** `ConnectionMemoryTest`.
- **Cost.** Such a client loses its connection and its transaction. Not measured.
