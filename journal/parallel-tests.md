# Parallel acceptance tests

## Problem

`.ci/run` took 889 s against a limit of 900. In a repeat of 795 s, the acceptance tests took 619 s, one class at a time. They could not
overlap because a temporary cluster chose random ports that were free at that moment. A node's port is also free before the node starts
and while a test keeps it down. Two concurrent `demo`s or cache trainings had the same race.

## Options for the ports

| Option | Result |
|---|---|
| A port range for each test JVM | Not built: it fixes one build's tests, but neither the product nor two builds on one machine. |
| Lock files | Not built: they need a directory that all users and all values of `java.io.tmpdir` share. |
| A UDP socket on the number of each TCP port | Chosen. Its scope is the network namespace, as the port's is, and the kernel releases it after a crash. |

A reservation lasts until its process exits. A command creates one temporary cluster, and a test JVM needs far fewer than the 3,300 ports.

## Result

Surefire starts one JVM for every four cores. Every class must pass alone on two cores, so this leaves a factor of two.

| `.ci/run`, one run each | Whole run | Acceptance module |
|---|---|---|
| One JVM, shared machine (dfb1256) | 795 s | 619 s |
| Eight JVMs, 32 idle cores, cold caches (0ec8a11) | 310 s | 148 s |
| The same, warm caches | 172 s | 126 s |

In both parallel runs one test failed at once, for an unrelated reason: its source patch no longer matched. It takes about 20 s.

`ImplicitCommitTest` waits 60 s for the router's fixed timeouts on a shard that is down. A setting for them would serve only this test,
and the wait now overlaps other classes, so it stays.

## A reserved port in use

`DriftPageTest` once failed because a server's reserved port was in use. Selenium chose ChromeDriver's port itself, and deliberately outside
the kernel's ephemeral range: 588 of 2,000 calls of its `PortProber` fell into the range of `FreePorts`. It tests only whether TCP is free, which
it is while a node starts or is down. ChromeDriver now gets a reserved port. The failure itself was not reproduced, so this is the one
unreserved listener that a search of the tests found, and not a proof of the cause.

## Two cores

On two cores that other builds also used, `./mvnw verify` passed in 30 minutes (8093b8f). In a repeat (c3129f4), with a load average
over 60 on the 32-core machine, `DemoTest` failed: a transaction on an unchanged table exceeded the checker's 2 s, while the p99 of all
writes was 1.5 s. The limit was not changed.

## Two builds

With 195 acceptance classes, `.ci/run` took 29.4 minutes on 32 idle cores (00507ff3):

| Phase | Time | Why |
|---|---|---|
| Linters and unit tests | 7.6 min | Maven starts a module only after the tests of its dependencies, so mostly one core worked. |
| Acceptance tests | 19.1 min | 8,214 s of classes in eight JVMs, their compilation, and a last class that ran alone. |
| Known issues; release archive | 1.2 min each | Both still run last, on an otherwise idle machine. |

| Option | Gain | Result |
|---|---|---|
| **The acceptance tests in a second build, in a copy of the checkout** | About 6.5 min, by the phases above | The first build gets two modules and two JVMs at a time, so that it adds little load. |
| **One initialized MySQL data directory a JVM** | 2.6 s for each test with its own servers | Each test had initialized one. |
| **Reverse alphabetical order** | 1,063 s in a simulation; 1,082 s alphabetically | Chosen because the order was the file system's, and so differed between machines. |
| The longest class first | 1,019 s in that simulation | Not built: it needs a file of durations, which goes stale. |
| Starting a shard's three `mysqld` at once | 1.2 s a test | Not built. |
| More JVMs | | Not tried: several tests limit a request to 2 s. |

`MysqlRolloutFaultTest` had one wait that took 65 of its 120 s. The cluster was not waiting needlessly: MySQL built the test's slow index for 35 s on the primary and then for 35 s on the replicas, and a change is saved only after that.
The timeout now excludes those builds, and leaves the cluster 50 s.
