# Widening the sharding column failed statements

- **Found by** an independent tester (a model).
- **Symptom.** During `DATETIME` to `DATETIME(3)`, statements got 9001. During `BINARY` to `VARBINARY` or `CHAR` to `VARCHAR`, inserts got 9006.
- **Cause.** The router required equal scales, on which no time's hash depends. But each type rounds, pads or trims an inserted key differently, which it ignored.
- **Fix.** While a shard has the narrower type, the router sends keys in that form, which every shard stores unchanged. It first confirms that shard's view. A default of the current time is cut to the narrower scale.
- **Rejected.** Routing with the target shard's type: each form may hash to a shard that has the other type.
- **Test.** `ShardsDifferTest.wideningTheShardingColumnFailsNoStatement`.
- **Cost.** One more round trip for such an insert.
