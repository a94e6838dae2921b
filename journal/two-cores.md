# The README's commands on two cores

## Method

A fresh clone under `taskset` on two cores of a 32-core virtual machine whose other cores were busy, at load averages of 50 to 170 and with up to 16% steal time. These are slower than two cores of a quiet machine.

## The whole run of 5a9f9ac

The demo passed. `./mvnw verify` took 85 minutes with every optional tool installed, and 2 of 704 acceptance tests failed:

| Test | Cause | Fix |
|---|---|---|
| `DemoTest` | Cold routers and their optimizing compilers held transactions for over 2 s | `cold-start.md` |
| `LargeResultTest` | Servers fell silent while they built results of 28 MB, and lost their role | `large-results.md` |

## 61d7a21, in nine parts

A whole run did not fit, so nine clones each ran a ninth of the acceptance tests on its own two cores, all at once. The host took up to half of some cores' time. The demo itself and the other modules'
formatter, linters and tests passed in a tenth clone. Of 101 classes, two failed, and **neither is fixed**:

| Test | Failure | What is known |
|---|---|---|
| `DemoTest.passesAndCleansUp` | Three transactions took 2.03 to 2.17 s, against the limit of 2 | The rollout begins 1.2 s after the first query. In another demo, the slowest write took 1.4 s; of 12 s of CPU time until the kill, servers' loops took 3.2, routers' 2.5, the nodes' C1 2.7, and the demo's own C2 1.3. Turning that last one off was not tried. |
| `MysqlRolloutFaultTest` | The third shard's statement did not begin within 120 s | The second shard's index is meant to take 10 s, on its primary and then on a replica. Repeated beside four busy loops, the first shard's, meant to take 2 s, took MySQL's servers minutes, while the rollout reported each wait correctly and then went on. So the time is probably MySQL's, but the failed run left no logs. |

## A command that blamed a healthy cluster

In a run of all tests at a load average of 150, `schema diff` printed nothing. With twelve busy loops on its one core and TLS, it said that all seven shards "do not answer": the 2 s for a status also
covered the command's own first handshakes. A survey now asks a shard up to three times if none of its servers has answered, and the same command then succeeds. A shard whose three servers all hang
therefore delays `status` by 6 s instead of 2. This was checked by hand, and has no test.
