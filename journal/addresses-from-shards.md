# Processes learn a replacement's address from its shard

**Problem.** Peers accept a replacement at any address, but routers read addresses only from their file. A replacement that took the primary's role before the file was copied made its shard refuse every write.

| Option | Result |
|---|---|
| A replacement asks for the role only once routers are connected to it | It can still be elected, and readers and commands would not find it. |
| Addresses in the replicated log | A new record and checkpoint field, and useless while the shard has no primary. |
| Ask the peers whenever a connection fails | While a machine is dead, 40 routers would repeat 512 TLS handshakes each, every few seconds. |
| **In the handshake** | Chosen. Each server reports its shard's three addresses and generations. One that learns a new address closes its tracker and stream connections once, so their owners reconnect and hear of it. |

The report is kept beside the configuration, and used only to connect. Merged into the configuration, it would have given the replaced process on the old machine the new generation at its next start.

It is not saved. A restarted process hears it again from the first server that it reaches, so the file needs only one current address a shard.

## Other waits for a lost machine

| Wait | Change | Rejected |
|---|---|---|
| A call to a primary waited 3 s for a silent server, once a shard | After 100 ms the caller asks the other two, and follows one that is the primary | Remembering silent hosts: a second mechanism, and wrong for one paused process |
| A driver that could not reach one shard held its rollout | It records the hold, and a router that reaches that primary takes over | Giving the lease up: in a real outage the rollout would change its driver every 34 s |
| Overdue shards were changed at once after an outage | A step that ends over 1 s late moves the schedule | Moving it at any lateness: intervals of 60 ms would never catch up |
| A checkpoint was copied at 128 KiB a round trip | A chunk doubles, up to 8 MiB, while it takes under half a heartbeat interval | A window of small chunks: it needs its own retransmission, and on a slow link its queue delays heartbeats |
| A replica with a slow disk asked for the primary's role | Not while its syncs average over 100 ms | |
