# An exception in a continuation left its client waiting

- **Found by** an independent tester (a model), from the code. No SQL that triggers it is known; an injected exception reproduced it.
- **Symptom.** The statement got no reply, or none until `query_timeout`.
- **Cause.** `whenCompleteAsync` stores an exception in a future that nobody read. That covered the start of a large statement, every step after a view refresh or a replan, and the replies to metadata queries.
- **Fix.** `RoutedStatement` and `ShardCall` log the exception and fail with 1105. An exception while a reply is built closes the connection, as one in a command's first step does.
- **Tests.** `ViewRefreshTest.reportsAnException*`, and `CommandTest` for the connection.
- **Cost.** None expected; not measured.
