# A checksum with DATE_SUB stopped the shard

Found by an independent tester (a model). The account had the `TRIGGER` grant.

**Cause.** A call outside a fixed list counted as a stored function. The list also accepted `now ()`, which is one.

**Fix.** The server prepares the call without arguments, and its error tells the two kinds apart.

**Tests.** `UnchangedRowsTest.checksumMayCall*`, `storedFunctionWith*`. **Cost.** One short session for each name on each connection.
