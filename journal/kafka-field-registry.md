# One registry of the fields that Kafka sinks can have

## Problem

A sink creates a column from the first record of any shard, and never alters it. The tasks guessed that record from lists in their offsets, which were capped (1,000 types, 200 defaults,
1,000 names), committed late, and read by the other tasks every 2 s. Five known issues followed: rounded values after a restart, cut spaces, a wrong default, a needless failure, and a topic that kept
the rows of a table which was dropped 1,100 names earlier. A table in `accept.type.changes` was not recorded at all, so a sink could round once the table left that property.

## Options

| Option | Result |
|---|---|
| A stateless function of two definitions | Rejected on paper. It cannot see a dropped column that returns, or two shards that create one column differently. |
| Uncapped lists in offsets | Rejected on paper. With transactions, Connect writes the offset at every poll, and 5,000 tables are about 2.5 MB. They would still be late. |
| One registry in shard 0, written by compare-and-set before the first record | Chosen. |
| A registry divided among the shards by table | Rejected: any shard that is down would then stop every task. |

## Decisions

- **The first registration does not reach a sink first.** Another task's record can overtake it, and a new sink reads partitions in any order. So every record must suit every other: a coarser type is
  sent as the registered one, and a finer one fails before its row. A type that only overflows, as `BIGINT` in an `INT`, is sent as it is, since the sink fails visibly.
- **Records keep their own default.** The first plan was to send the registered one. That is impossible for a nullable column, because Connect substitutes the default for null. A second default therefore makes the
  fill "mixed", and each shard that has left a fill to the sinks sends the table again.
- **A statement registers only the fill.** Registering its type too would fail a canary that adds a column, drops it before any row, and adds it with a corrected type.
- **Text lengths are a list.** With only the shortest, `'abcde '` passes a check against 2, because a sink of that length refuses it, while a sink of length 5 cuts it.
  The rule that a refused value proves a widened sink is gone: across partitions, the cut value can come first.
- **Acceptance replaces the type,** and remembers the replaced one. Without that, two shards on both sides of a conversion would rewrite the registry at every row.
- **Deleting offsets keeps the fields,** since an emptied sink keeps its columns. `reset.fields` frees them.
- **Old offsets get the narrowest type in the history.** Nothing records which widenings an operator followed under 0.4.0, so some need one more acceptance.
- **No shard sends until all have imported.** At first each shard went on after its own import. Shard 1 then sent `1.2345` while shard 0, whose former records had created the sinks' column as `DECIMAL(10,2)`,
  had yet to register that. Each shard now writes a marker after its import, and a task waits for those of all shards whose offsets are old. Waiting for their new offsets instead would take a commit interval.
  If each task imported all shards, a late one could narrow a type again after its acceptance.

The stream credential writes only under two prefixes of the system records. A shard's registries may take an eighth of its server's heap, and 1,024 names.

## Cost

A starting task and a new column wait for shard 0's leader. A narrowed column keeps its wider record type.

## Tests

`SinkFieldTest`, whose model sink creates each column from every record at once; `TopicFieldsTest`; `RegistryTest`; `KafkaUpgradeTest`.
