# `DemoTest` on two cores

**Found by** the run in `../two-cores.md`, in which the host took up to half of the cores' time.

**Symptom.** Transactions on unchanged tables took over 2 s during the rollout.

**Cause.** CPU, not a lock. The demo's 15 JVMs need all of two cores in the first 2 s of load, and 1.1 to 1.7 afterwards. A third goes to their compilers, and a profile of the rest
is flat. On one core, with the load of two, 0.4.0's slowest write took 2.6 s in one run; the code before this change failed in six of six.

**Fix, in part.** The demo's nodes run C1 alone; they end before profiles would pay off. Its load, timing and checks are unchanged, and so are other clusters, including those of `bench faults`.

| `demo --duration 6s` on a machine whose other cores were busy | Runs with a violation | Slowest write, s: median (range) |
|---|---|---|
| Two cores, 0.4.0 | 0 of 12 | 0.55 (0.27 to 0.80) |
| Two cores, both options | 0 of 12 | 0.42 (0.28 to 0.66) |
| One core, neither option | 6 of 6 | 4.4 (3.3 to 7.7) |
| One core, C1 alone | 2 of 5 | 2.0 (1.5 to 5.2) |
| One core, less inlining alone | 2 of 4 | 2.8 (1.9 to 7.6) |
| One core, both options | 3 of 5 | 2.6 (1.7 to 4.8) |

The second option, less inlining (`C1MaxInlineSize=6`), showed no gain over C1 alone, and was dropped. Lower compilation thresholds did not help, in one run each for all nodes and for routers.

**Test.** None fails on two whole cores. The case of one core remains a known issue, `demo_fails_when_cpu_is_short`.

**Cost.** The demo no longer runs its nodes with the optimizing compiler.

## Elections beside extreme statements

`ExtremeStatementTest` with seed 20 and 64 MB, which once had an unplanned election after 820 s, ran for 900 s on two cores at load averages of up to 100, without one. That election remains untraced.
