# A locking statement with a filled `LIMIT` admitted a phantom

- **Found by** an independent tester (a model).
- **Symptom.** After `SELECT ... LIMIT 1 FOR UPDATE` without a unique order, another client inserted a matching row with a lower key. A `DELETE` with the same clauses removed that row.
- **Cause.** The predicate lock ignored rows that sort equally, although a selection takes them in scan order.
- **Fix.** `RowPredicate` resolves a tie by the scanned index, and then by the primary key.
- **Test.** `PredicateLockTest`. One of its cases expected no wait before.
- **Cost.** Such an insert waits, as on MySQL, and a `LIMIT` without an order now holds a predicate lock that other writes check. Not measured.
