# A shortened VARCHAR ended the replicas of 0.4.0

Found by an independent tester (a model): an upgraded primary accepted `MODIFY country VARCHAR(2)` over `'DE '`, and both replicas exited on applying it.

**Cause.** The converter had learned that MySQL sometimes drops such spaces, for readers of MySQL shards. Stand-ins validate with the same converter.

**Fix.** A stand-in's validation refuses that, as in 0.4.0. Old readers can be anywhere, so waiting for the replicas' upgrade would not suffice.

**Cost.** One more listed difference from MySQL.

**Test.** `StatementReplyTest.shortenedVarcharThatOlderReleasesCannotConvertIsRefused`.
