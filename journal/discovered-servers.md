# Servers that the file does not list

## Problem

Tooling promotes whichever server is best, and new hosts join a fleet before anybody edits `mysql.yaml`. After a failover to an unlisted server, the shard was
`waiting` and routers had no primary until an operator listed it. While the listed replicas stayed with the former primary, nothing was reported at all.
Routers also refused any chain, and a primary with a replication channel took no rollout.

## What the failover contract covers

With `confirmations` k, tooling stops the receivers of all but k - 1 listed replicas before it promotes a server N, and restarts them only towards N.
Let P be the former primary. A confirmation of P needs k listed servers with a path of connected receivers to P, each polled after the statement has arrived.
At least one of those k was stopped before N took a write. It is still stopped, or its path leads to N, whose own receiver is stopped. So no confirmation succeeds, **whether N is
listed or not**. The leader's "now" has the same witnesses. This needs no knowledge of N, and only listed servers in the count: tooling cannot be required to stop a server
because Schemalog happened to see it. After a failover to an unlisted server, every listed server is a replica, and the same rule holds.

So every case in which k listed replicas stay attached to P is outside the contract. What can still be done:

| P, and the promoted server | Evidence | Result |
|---|---|---|
| P is read-only or down | P's own state | Routers have no primary. "Now" is not confirmed. |
| A listed replica follows N | N is its source, so N is discovered | Two primaries: the shard stops. Routers refuse once both have a quorum. |
| N was discovered as a replica, and is now detached, writable and has new transactions of its own | N's state | The shard is `waiting`, bounded streams and `--at` fail. This survives a restart. |
| N was never discovered: no `report_host`, ignored, refusing the account, or attached only while the cluster was down | None. On every reachable server, the state equals that after N was shut down. | Nothing |
| P and N replicate from each other, and `read_only` is switched without any `STOP REPLICA` | P's `read_only` | Made part of the contract: if a primary has a receiver, each confirmation polls it too. |

**Why routers stay on P in the third row.** Every server's state is exactly that of a replica that was split off on purpose: for a staging copy, or as the first step of a shard split,
where the new primary then deletes the rows of the other half. Refusing would let work on an unlisted server stop production. It would not make a promotion safe
either, since N is seen only by a later poll, and P has acknowledged writes meanwhile. The clients of routers keep one consistent database: no router chooses a server without k listed replicas.
Only a client that writes to N directly sees a difference. `promotion_without_stopped_receivers.py` shows that with a listed N, for which the same holds. Saving goes on too, and only the claim "this is everything" is withheld.

## Who discovers

| Option | Result |
|---|---|
| Each executor follows `Source_Host` by itself | Needs no leader. But a listed host that is rebuilt as a replica of another fleet would lead writes to that fleet's database of the same name, and an executor has no history by which to tell. |
| **The leader, which logs the result; executors ask it** | A source is added only if it has all saved transactions, and a replica only if it receives from the server that names it. Executors ask only while they have no primary or see an unknown source. |

Discovered replicas are compared like listed ones, so a promotion needs no long comparison. They serve no reads, since they may be meant for backups or reports.

**Credentials.** An address gets a login only if a server of the shard names it, under the configured `ssl_mode`. Three cases are excluded: a loopback address that a remote server names, which would be
reached without TLS on the wrong machine; a replica under `ssl_mode: REQUIRED`, since any account with `REPLICATION SLAVE` can register any host; and the source of a working primary, which only feeds the shard.

**Wrong guess.** `SHOW REPLICAS` and the process list cannot be joined without the performance schema, so a replica without `report_host` has a port and no host. Trying each dump connection's host would send the password to CDC clients'
machines. The host is used only if all those connections come from one.

**Failed first version.** A bounded reader got "unknown" for 3 s while a source might yet be discovered. It reconnects after a few of those, which restarted the 3 s, so it never ended.
