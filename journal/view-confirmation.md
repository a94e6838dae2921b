# What `connected` proves

## Problem

`connected` was 1 while heartbeats arrived from a server that called itself the primary. With a relay that held a router's
messages and delivered the servers', a change stayed invisible for 30 s with `connected=1`: the delta arrived, but the fetch of
its definition never did. This was the second hole in that definition; the first was a reachable replica that was itself cut off.

## Options

| Option | Why not |
|---|---|
| Report 0 while a heartbeat has been ahead of the view for some seconds | Covers this case only. Heartbeats that a congested link delays are not ahead of anything, and a deposed primary's are not either. |
| Echo a router's counter in each heartbeat | Proves both directions, but not leadership. It needed `election_timeout` to stay below 20 s. |
| **A linearizable read of the schema index every 4 s** | Chosen. |

A view that includes the index of such a read has every change saved before the read was sent. So `connected` is the promise
itself: the last such read was sent less than 10 s ago, on the router's own clock, compared when the flag is read. A paused
router therefore reports 0 on waking. The cost is 10 confirmations a second for a shard with 40 routers, beside 60 heartbeats.

`ViewChecker` used to excuse a stale view unless the router had been connected for the whole 10 s. It now accepts no stale
sample with `connected=1`.

## Partitions in the harness

Packet filters need root, and on loopback cannot tell the senders apart. A switch inside the transport would not exercise real
sockets. So the harness relays every link, and `routes.properties` points each source at its relays. A blocked direction holds
bytes and closes; healing either delivers them late or resets the connections.
