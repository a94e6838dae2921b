# A lost segment, and leftover creation flags

Found by an independent tester (a model).

## How it showed

A server that lacked one old segment became a replica with a log that began after the prune floor, and passed the loss on to the servers rebuilt from it.
Three replacements on other machines of the cluster started an empty log.

## Cause

Repair overwrote records of known segments only; a missing prefix looked like pruning. `cluster init` writes `new-log` for every server, and only a server's own machine deletes it.

## Fix

A member whose base index is above the prune floor copies earlier segments from a peer, backward, and stays `recovering` meanwhile unless no peer answers.
Discarding the log and rebuilding would have been less code, but turns one old file into the loss of every later acknowledgement. Creating an empty segment for the
existing repair to fill has the same fault if the peer prunes meanwhile. A segment is therefore downloaded under a temporary name.

The flag counts only while one member still has generation 0. Three machines that are set up again from the `cluster init` directory, with its `data`, at the same
addresses, cannot be told from a first start.

## Test

`LostFileTest`, on 100 seeds of the simulator.

## Cost

Two new replication messages. The event loop syncs each copied segment, of up to 16 MiB; that pause was not measured. If no peer has the entries, a start takes four election timeouts longer.
