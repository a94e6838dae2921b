# The README's commands on two cores

## Method

A fresh clone under `taskset` on two cores of a 32-core virtual machine whose other cores were busy, at load averages of 50 to 170 and with up to 16% steal time. These are slower than two cores of a quiet machine.

## The whole run of 5a9f9ac

The demo passed. `./mvnw verify` took 85 minutes with every optional tool installed, and 2 of 704 acceptance tests failed:

| Test | Cause | Fix |
|---|---|---|
| `DemoTest` | Cold routers and their optimizing compilers held transactions for over 2 s | `cold-start.md` |
| `LargeResultTest` | Servers fell silent while they built results of 28 MB, and lost their role | `large-results.md` |

## A command that blamed a healthy cluster

In a run of all tests at a load average of 150, `schema diff` printed nothing. With twelve busy loops on its one core and TLS, it said that all seven shards "do not answer": the 2 s for a status also
covered the command's own first handshakes. A survey now asks a shard up to three times if none of its servers has answered, and the same command then succeeds. A shard whose three servers all hang
therefore delays `status` by 6 s instead of 2. This was checked by hand, and has no test.
