# A primary with slow links kept its role behind several large entries

Found by an independent tester (a model): eight inserts of 1.5 MB at 200 KB/s failed the shard's statements for over 40 s, while both replicas could serve. 0.4.0 failed over.

**Cause.** The limit of `slow-primary-links.md` applied to each message, and each completed one restarted it.

**Fix.** It restarts only after a quarter of an election timeout without a partial message. With a whole timeout, a tester got elections from large writes that were 1 s apart.

**Cost.** If all links are that slow, a long run of large entries causes an election each time it outlasts the limit, which then doubles.

**Test.** `SlowReplicationTest.backlogOfLargeEntriesCostsThePrimaryItsRole`.
