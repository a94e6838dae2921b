# `setQueryTimeout` cancelled nothing

- **Found by** an independent tester (a model).
- **Symptom.** Connector/J threw 9005 for a write that waited for a lock, and then committed.
- **Cause.** `KILL QUERY` was refused.
- **Fix.** It ends a query that is held, scans or waits for a lock, with 1317. It answers OK only once the statement is known to have had no effect.
- **Left.** It gets 9005 if it finds no running query (see also [other routers](kill-query-on-another-router.md)). Answering from the previous statement was wrong: the write could still be in transit.
- **Test.** `InterruptedStatementTest`.
- **Cost.** Connection ids start at random. A few small objects for each query; not measured.
