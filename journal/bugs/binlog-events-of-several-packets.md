# An event of 16 MiB stopped the shard, or was read as several

Found by an independent tester (a model). Any event of 16 MiB, even of another database, failed its checksum. Without checksums, the rest of a value
was parsed as events, and put a `DROP TABLE` into the history.

**Cause.** `BinlogDump` took each packet for an event. The driver's `readReusablePacket` does not join packets.

**Fix.** The driver's `readPacket` does join them, but a compressed transaction can have 1 GiB. So a `BinlogEvent` keeps only its first 64 KiB in
memory, and its remainder is a stream that is skipped, decompressed, or loaded after a size check. The checksum is verified before the transaction is
appended.

**Test.** `MysqlLargeValueTest.eventsOfSeveralPacketsAreReadOrSkipped`. **Cost.** Two small objects for each event; not measured.
