# Snapshots included an errant write once the primary had its GTID

Found by an independent tester (a model). After the usual repair with an empty transaction, a snapshot lacked a row.

**Cause.** A replica's own transactions were trusted while its applier ran.

**Fix.** They are compared once the primary has their GTIDs. Maintenance, indexes, untracked tables and the implicit truncation of a `MEMORY` table do not
count, since each would demand a rebuild after ordinary operation.

The first version recorded them as filtered, and stalled saving while the other replica was delayed. They now affect only snapshots and promotions.

**Left.** As for filters, both servers must still have the transaction.

**Test.** `MysqlReplicaTest.emptyTransactionDoesNotRepairAnErrantWrite`. **Cost.** One comparison for each such transaction.
