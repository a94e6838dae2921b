# Three issues for which no fix was found

## Clients that cache a result's column names

PDO's emulated statements and Connector/J's `cacheResultSetMetadata` label each result of `SELECT *` with its first names. MySQL has the same problem.
A router sees the same bytes from a client that reuses such a cache and from one that does not: the same handshake, and the same commands. After a reorder, any reply is therefore wrong for one of them.

| Reply | A client with the cache | One without |
|---|---|---|
| The new order | Values under the wrong names | Right |
| The connection's first order | Right, but impossible after a drop | A superseded structure for as long as it stays connected |
| 9001 once | The retry has the wrong names | A needless error |
| 9001 always, or closing the connection | Right, after it reconnects | Every `SELECT *` of a pool fails in a compatible change |

## Concurrent scans

Eight scans of cost c on one event loop end after 8c at the earliest. The manual promises that a scan ends within about 4c or gets 9004, so they cannot all succeed unless that promise is weakened.
