# Design review

The modules were written side by side, so the expected defect was the same logic under different names. The review
used a token-level clone search, searches by idea (JVM command lines, deadlines, back-off, wildcards), a count of the
uses of every class and method, a comparison of each module's imports with its pom, and a reading of the longest files
and about a fifth of the rest. No change was meant to alter behaviour, and no test was loosened.

The clone search was the least useful: of its first 60 pairs, most were constructors, option declarations and codecs
of equal shape. It found the simulated event loops, and none of the first four rows below.

## Fixed

| Finding | Copies | Now |
|---|---|---|
| The backtracking wildcard matcher: `LIKE`, `SHOW ... LIKE` and stream globs | 3 | `WildcardSyntax` |
| The bit count of an integer type, and its digit count by two different formulas | 5 and 2 | `ColumnType.magnitudeBitCount`, `integerDigitCount` |
| Exponential back-off for reconnecting | 3 | `Backoff` |
| Deadline arithmetic on `System.nanoTime` | over 10 | `Deadline` |
| The command line of a child JVM | 4 | `JavaCommand` |
| Recursive copy, and recursive delete | 3 and 2 | `FileTrees` |
| A task queue on a simulated clock, in tests | 3 | `SteppedLoop`, in the test jar of `protocol` |
| A list of strings or a nullable string in a codec | about 20 | `writeStrings`, `writeNullableString` and their readers |
| DECIMAL's limits, and the database name | 3 each | Constants of `ColumnType` and `Catalog` |
| Concurrent loops that returned a dummy result; unwrapping a `CompletionException` | 5 and 2 | `Futures` |
| The search for keys of one shard, in tests | 4 | `ShardKeys` |

One copy differed. The matchers of `SHOW ... LIKE` and of globs took a UTF-16 unit for a character, and the shared
one takes a code point. That shows only for names outside the Basic Multilingual Plane.

- **Dependencies.** No pom declared anything unused, but most modules imported modules and libraries that they reached
  only transitively. They now declare them. `ArchitectureTest` also checks packages for cycles, not only modules.
- **Unused or test-only code** in `src/main`: `RowProjection`, two factories of `RequestId` that repeated the router's
  retry rule, and three smaller members.
- **Names.** Twelve names belonged to two or three classes each, such as `ServerLink`, `Outcome` and `ServerStatus`.
  Top-level names are now unique. A few everyday words were replaced by terms.
- **References** to numbered goals and scenarios, whose lists are not in the repository, were replaced or removed.

## Left alone

| Finding | Why it stays |
|---|---|
| `SqlLexer` and `ByteLexer` follow the same rules. | One works on strings for DDL; the other allocates nothing and runs for every query. This is the largest duplicate that remains. |
| `ScalarExpressionParser` is a second expression parser. | It reads variables and session functions, which no plan can hold. Sharing would put session state into `plan`. |
| `AtomicFile`, `PrivateFiles` and `LocalDisk` all write, sync and rename. | The first uses a fixed temporary name and the umask, the second a private file, and the third goes through the simulated `Disk`. |
| `PacketReader` and `ByteReader` have the same bounds check. | Their byte order and formats differ, and delegation would add an object to every packet. Removed later with a common superclass, `BoundedReader`, which adds none. |
| `InMemorySchema` applies changes as `SchemaHistory` does, but restarts the column-id counter on `TRUNCATE`. | It serves replay and the check before a rollout, whose column ids are never saved. |
| The tracker's `SimulatedTransport` has its own event loop. | It runs on the replication simulator's clock, and can pause or crash one loop. |
| `JsonNormalizer` and `JsonText` do not use Jackson. | The first must print as MySQL does, in servers that do not load Jackson; the second copies UTF-8 without decoding it. |
| Nine source files have 300 to 370 lines. | Each is one state machine or one data structure. Splitting would expose their fields. |
| `Main` and the command packages depend on each other. | `Main` only lists the commands. It is the one exception in the cycle check. |
| A few members of `src/main` serve only tests, such as `ColumnType.withLabels` and `PlanCache.countShapes`. | Each is a line or two, and tests in other packages need it. |
| The build does not enforce declared dependencies. | The poms were completed once, from the imports; `ArchitectureTest` enforces the module rules. |
