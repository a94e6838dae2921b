# Leases lapsed under a short query_timeout

Found by a developer (a model) who reviewed an earlier fix.

**Symptom.** With `query_timeout` under about twice `election_timeout`, healthy replicas had no lease for part of the time, and took no part in two-replica reads.

**Cause.** A lease lasts half of `query_timeout`, but was renewed once per `election_timeout`, and only when a message arrived.

**Fix.** It is renewed after a third of its duration, if that is sooner, by a timer of its own. The standby's flush delay is at most a quarter of that.

**Test.** `ContactTest.leaseShorterThanAHeartbeatIntervalNeverLapses`.

**Cost.** More probes under such settings. The default intervals are unchanged.
