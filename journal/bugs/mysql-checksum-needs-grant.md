# pt-table-checksum stops a shard without a grant

Open, as the known issue `checksum_statement_needs_grant`.

**Cause.** Its statement reads a tracked table and writes another database, where a trigger could write tracked rows without events.

**Tried.** The same `REPLACE` into a table with such a trigger, and into one without, gave events of equal length and text but for the name.
MySQL hides triggers from an account without `TRIGGER`. Skipping the statement could lose rows silently, and refusing readers would be permanent, whereas
the stop ends with the grant.
