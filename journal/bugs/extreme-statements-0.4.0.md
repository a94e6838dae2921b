# Twenty minutes of extreme statements

`ExtremeStatementTest` with `-Dextreme.seconds=1200 -Dextreme.heap=64MB`, now with key lookups by datagram, prepared statements and metadata queries. No run stopped a node or left a budget charged.

| Run | Machine | Result |
|---|---|---|
| 1 | Shared with builds | Failed after 1,067 s: a refused prepared execution with 18,836 parameters got 1835. Fixed. |
| 2, seed 20 | Shared, at a load average of 50 to 100 on 32 cores | Failed after 820 s on one unplanned election, beside a `LIKE` scan and a 367 KB update. **Not traced**, and nothing was changed for it. |
| 3, seed 20, 93dc55a | 8 cores that the other large jobs were kept off | Passed: 40,173 selects, 1,741 rounds of lookups, 937 metadata queries, 839 rounds of prepared statements, 55 restarts and 22 checks of empty budgets |

So the third run shows only that the election does not recur with idle cores. A busy machine also delays the optimizing compiler (`../cold-start.md`), which may lengthen a server's stalls.
