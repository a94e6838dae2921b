# A router's memory

## Problem

The random test of extreme statements sometimes ended a router with a 64 MB heap. Its budgets added up to the whole heap: half
for statements, a quarter for arriving results and a quarter for prepared statements.

## Four causes, found one after another

The seed that had failed passed on the next run, so the first step was a direct test: 64 clients that each read a 270 KB value
ten times (`LargeResultTest`). It ended the router within four seconds.

| Change | That test afterwards |
|---|---|
| One budget for statements and results, of half of the heap less 24 MB. An array counts the 2 MiB pages that ZGC gives it. | Still failed, with 25 large pages live. |
| An encoded result stays charged until the loop has sent it, not until the worker has written it. | Still failed. The defect was real, but only 4 of the 25 pages. |
| A connection's row cursor no longer refers to its last result. The heap dump showed this at once, after two guesses. | Passed. |

The third is not a matter of small heaps: each idle connection kept up to 32 MiB, uncharged.

A random run then ended the router after 12 minutes, with 20 MB of live data. One statement had 15 literals that decoded to
266 KB each, and so took 30 MB.

| Option | Outcome |
|---|---|
| Charge each literal's pages while parsing | Every other array of that size would need the same. Not built. |
| Charge a statement 32 times its length | A 64 MB router would refuse a statement of 700 KB. Not built. |
| **The serial collector under 256 MB** | Chosen. It compacts to the byte. Its pauses on a router were not measured. |

From 256 MB on, only arrays of over 1 MiB get pages of their own, which at most doubles them. The budget still counts that.

## Migration files

The documented limit was 32 MiB. At that size, 1.4 million short statements ended a router with the default heap, and 22,000
`CREATE TABLE`s ended both routers of a cluster with 128 MB. Bytes say little about the parsed size, so tokens are now
limited too. Near the limit, three files in a row (wide tables, tiny tables, short `ALTER`s) ended no router of 1 GB or of 64 MB. The
smaller came close, so a statement now counts 16 tokens instead of the 8 of that run. Concurrent rollouts do not share a budget.
