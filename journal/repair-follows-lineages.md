# A repair renames only what the lineages allow

**Problem.** With `--file`, a repair took the file's state that was closest to the shard, by a count of differences, and followed its renames from there.
A shard with an unrelated table of an archive's name was closest to a state after the first rotation, so its live table was renamed to the second archive.

**Now.** Each group of names that renames connect is decided alone. A state is allowed if it has the shard's names, and each lineage ends as the shard's does. Equal structure narrows these, and the rest must agree.
If the file uses a name twice, a rename also needs equal lineages, so the shard has recorded all earlier ones. A table's stored lineage supplies the names that its history has evicted.

| Matcher | Complete repairs in 40,000 seeds of `RepairModelTest` | Failing seeds |
|---|---|---|
| Closest state | 79,665 of 100,618 | 18411, 29313, 34436, 34747, 36435 |
| Allowed states, with stored table lineages | 95,446 of 109,625 | The same, 5130 and 27197 |

The test runs 500 seeds. Each of those failures is a repair with `--allow-breaking` that drops or narrows a column or table, and says so, where a rename would have kept it.
In the two new ones, an eviction used to end the repair early; an earlier repair had added the column again, so it is the same as the other shards' by its name alone.

Requiring explicit renames was rejected, since a missed plain rename is the commonest drift that a migration file describes.

**A failed first version** trusted the lineage over the structure. A repair that drops and adds a column in one statement keeps its lineage, so the next repair dropped it again (seed 197).
If only the file's last state has the shard's structure, the names now stay.

**A second one** lost the columns of a dropped table when another table passed through its name (seeds 21347 and 30191).
