# A read merged the rows of two swapped tables

- **Found by** an independent tester (a model).
- **Symptom.** While only some shards had exchanged the names of two equally defined tables, a read of many shards returned rows of both.
- **Cause.** Routers knew tables only by name and definition.
- **Fix.** Each result carries its table's origin, and that of the table which has its former name. If the latter is what another shard has read, the router gives 9001. Asking the primaries instead was rejected: every first read of a table would wait for all of them.
- **Left.** Writes in `multi` mode, and separate statements of one transaction, are not checked. Nor is a table on a 0.4.0 server, or one whose creation is evicted from the history or is over 1,024 versions old.
- **Tests.** `TableSwapTest`, which expected the mixed rows and was corrected.
- **Cost.** Protocol revision 2: 13 bytes in each result, and a cached lookup for each read. Reads of many shards fail during a swap's rollout. Not measured.
