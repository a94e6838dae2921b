# Nodes connect only to their own release

## Problem

The handshake exchanged a revision, and 55 places in 26 files asked for it to decide what a peer could read. That still left a loss: a 0.4.0 router's cleanup could release
the pruned changes that a paused revert needed, and no newer node could stop it.

## Options

| Option | Verdict |
|---|---|
| Keep rolling upgrades from 0.4.1 | The query messages change completely, so both forms would have to be kept and tested. |
| Keep protocol version 3, and refuse a low revision | It names the peer's exact release. But a client sends its revision last, when it already takes the connection for open, so an earlier command would see only a closed socket and retry. |
| **Protocol version 4** | Chosen. Every release prints a refusal of the first frame, so an earlier command shows the upgrade step. The cost is that the message says "0.4.1 or earlier". |

An earlier node refuses before it compares cluster ids, so `restore` cannot tell whose node it is. It now stops there, instead of taking the node for another cluster's.

## What stayed

`UnrestoredPeers` has a branch that was commented as being for 0.4.0, which sent no uptime. A server of generation 0 sends none either, so it stays.
The placeholder that hid statements from earlier routers is still read, since rollouts are stored with it, but format 3 no longer writes it.

`ContactTracker` no longer starts a lease at the arrival of a message from a peer that has yet to answer a probe. A follower still probes the other follower until that answers once, which nothing needs now.
Removing that probe shifts the simulator's random draws, and seed 51 of `SlowMemberTest.electionAmongThreeEndsWithSlowSyncs` then takes 12,134 ms against a limit of 12,000. The probe is not the cause:

| Syncs of 400 ms, 3,000 seeds | Median | p99 | Maximum | Over the limit |
|---|---|---|---|---|
| With the probe and the former lease | 4,107 ms | 11,273 ms | 15,233 ms | 16 |
| With neither | 4,108 ms | 10,629 ms | 12,926 ms | 11 |

In six traced runs of over 11 s, the election was won within 1.8 s, and the winner then did not become the primary for 3.5 to 10 s; in four it stepped down and was elected again. That delay was not traced further, so the probe stays and the test is unchanged.
