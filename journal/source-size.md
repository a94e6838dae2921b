# The size of the source in 0.4.0

The round's rule was that the main source outside `binlog` and `kafka` should not grow. It was missed: 93,448 lines at 7bfe812 became 104,072 at
5a9f9acf, and the search below took back about 900 of them. 707 of those only moved to `binlog`.

```sh
git ls-tree -r --name-only REV | grep 'src/main/.*\.java$' | grep -v -E '^(binlog|kafka)/' | sed "s/^/REV:/" | xargs git show | wc -l
```

| Search | Result |
|---|---|
| Methods and classes that no entry point reaches, from the bytecode of all modules; `duplicates`; clones by token sequence | About 190 lines, deleted. |
| MySQL-only classes in other modules | `LoggedDdl`, `ExistingRows`, `ForeignKeyReferences` and `TableCopies` moved to `binlog`. |

The rest of the growth is documented behaviour, so a smaller source needs a decision to remove a feature. These were considered and kept:

| Code | Lines | Why it stays |
|---|---|---|
| `workload/mysql` | 949 | It serves only MySQL, but needs `launcher` and `stream`, on which `binlog` must not depend. |
| `bench notification` | 1,475 | It is a released command. |
| Columns without an identity | | Stored data of every release must open. |
| `RowCodec.decode`, `ApplySchemaChanges.of`, `ColumnType.withLabels`, `SchemaSubscriber.close` | A few each | Only tests call them, and moving them there saves almost nothing. |

`router/routing` was not split into packages: its 37 classes form one dependency cycle.
