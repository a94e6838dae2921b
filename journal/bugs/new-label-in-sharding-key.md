# A write by a new `ENUM` label of the sharding key got 9006

- **Found by** an independent tester (a model).
- **Symptom.** `UPDATE ... WHERE id = 'new'` was refused while only some shards had the label.
- **Cause.** Only inserts were routed with the widest definition. The narrow one cannot turn the value into a key, and so chose all shards.
- **Fix.** A statement that would use several shards is routed again with the wider type.
- **Test.** `ShardsDifferTest.keyWithANewLabelIsRoutedToOneShard`.
- **Cost.** Not measured: a second routing of a multi-shard statement while the key types differ.
