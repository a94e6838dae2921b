# A write ran long after its error 9005

- **Found by** an independent tester (a model).
- **Symptom.** A partition held a write for 25 s. Its client got 9005, read the old row, and retried; the held write then applied too.
- **Cause.** A server timed a request from its arrival, and only a newer connection or term fenced it. A router that is cut off can cause neither.
- **Fix.** Writes and commits carry a deadline on the server's own monotonic clock, which the router converts from a recent reading (`ServerClock`). The server checks it in the event that logs the write.
  Three more ways to the same outcome are closed. A primary refuses reads of a table whose logged write is overdue. Replicas decline two-replica reads after half of `query_timeout` without a primary.
  An expensive write whose connection is lost gets 9005 only when its term or deadline has ended.
- **Rejected.** A fence sent through the replicas, which a router that reaches no server cannot send. A wall-clock deadline, which needs synchronized clocks.
- **A suspended machine.** The monotonic clock stops, so a primary that kept its role, as when a whole shard is suspended, logged a write after its 9005. `DeadlineClock` now adds each forward step of the wall clock. A step for another cause only expires writes early, and the router sends them again.
  If every clock of the machine stops, no fix exists: the primary sees exactly what it sees without a pause, and a router that is cut off can tell it nothing.
- **Left.** A two-replica read can miss a write that only the primary has logged, if the replicas heard from it in the last 5 s; `FOR UPDATE` cannot.
  Writes between 0.4.0 and a later node have no deadline.
- **Tests.** `WriteDeadlineTest`, `WriteRoutingTest`.
- **Cost.** Protocol revision 2: 8 bytes a write, and a clock request at most every 10 s on a connection that writes. The first write after 100 idle seconds on a connection is sent twice. Not measured.
