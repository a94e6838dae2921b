# A new connection got the error of a snapshot's watchdog

**Found by** a developer (a model), once in a test run: a login failed with "Unknown thread id", which only the watchdog's `KILL` returns.

**Cause**, inferred and not reproduced again. Closing a snapshot ends the watchdog's wait, and aborted its session at the same moment. The driver does that with a `KILL`, which closes the socket while MySQL writes the reply, so
a new connection can get both the file descriptor and that reply.

**Fix.** The session is closed after its reply, and killed only if none comes in 15 s.

**Test.** `SnapshotCloseTest` counts the `KILL` statements. **Cost.** None: it saves a connection for such a snapshot.
