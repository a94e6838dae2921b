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
