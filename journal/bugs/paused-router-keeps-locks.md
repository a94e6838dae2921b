# A paused router kept its locks for a minute

- **Found by** an independent tester (a model).
- **Symptom.** Writes through other routers got 1213 for 60 s.
- **Cause.** A server could not tell a silent router from an idle client.
- **Fix.** A router sends keep-alives while it may have transactions. `RouterWatchdog` rolls them back after 10 s of silence, or `query_timeout` if that is longer.
- **Left.** A 0.4.0 router or server has only the idle timeout.
- **Tests.** `SilentRouterTest`, `TransactionRoutingTest`.
- **Cost.** Protocol revision 2: query tag 72, every 2 s on a connection that had a transaction in the last 70 s.
