# One statement that changes thousands of tables

**Problem.** One `RENAME TABLE` of 5,000 tables of 22 columns held a stand-in primary's event loop for 1.5 s of CPU time, in cold code. A statement on an unchanged table took 1.84 s, and the replicas elected another primary.

| Share of the loop | Work | Now |
|---|---|---|
| 24% | Decoding the request, which hashes every definition | On the worker thread, from 64 KB |
| 23% | Decoding the log entry again | The primary keeps what it proposed. Replicas use the worker, and go on reading and acknowledging. |
| 14% | Planning conversions, to validate rows and reserve space | Skipped for a table that keeps its definition |
| 14% | Rebuilding a leaf of the catalog through a `TreeMap`, twice a table | An insertion into its sorted lists |

With all four the longest statement took 0.39 s, with no election. These are single runs at a load average near 100, and the parts were not timed apart.

**Rejected on paper.** Applying the entry in slices would show readers a partly renamed catalog. The background thread could decode too, but it may be writing a checkpoint, and later writes wait for the entry.

**What remains** grows with the number of tables: encoding the entry and applying it. Servers that follow MySQL still decode such an entry on their loop.
