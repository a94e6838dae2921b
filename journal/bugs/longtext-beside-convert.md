# MODIFY to LONGTEXT beside CONVERT TO gave a smaller type

Found by `SeededFollowTest`, seed 92108. The history had `TINYTEXT` where MySQL had `LONGTEXT`, which stops the shard at the next row.

**Cause.** The resolver sized every redefined TEXT or BLOB column by its old capacity, and dropped its `BINARY` attribute.

**Fix.** In 180 combinations, MySQL kept `LONGTEXT`, `LONGBLOB` and the attribute. So does the resolver.

**Test.** `DdlFormsTest`. **Cost.** None: the rule only changes.
