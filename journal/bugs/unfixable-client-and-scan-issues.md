# Three issues for which no fix was found

## Clients that cache a result's column names

Connector/J's `cacheResultSetMetadata` labels each result of `SELECT *` with its first names. MySQL has the same problem.
A proxy recorded Connector/J 26.10.0 reading a row before and after a reorder, with the option on and off. Apart from the password's scramble, its packets were identical: 18 with server-side statements, and 17 without.
Any reply is therefore wrong for one of the two clients. [PHP connections](emulated-pdo-column-names.md) get the last reply below, because PDO caches by default.
Connector/J does not, and is promised the new columns without an error through every kind of change.

| Reply | A client with the cache | One without |
|---|---|---|
| The new order | Values under the wrong names | Right |
| The connection's first order | Right, but impossible after a drop | A superseded structure for as long as it stays connected |
| 9001 once | The retry has the wrong names | A needless error |
| 9001 always, or closing the connection | Right, after it reconnects | Every `SELECT *` of a pool fails in a compatible change |

## Concurrent scans

Eight scans of cost c on one event loop end after 8c at the earliest. The manual promises that a scan ends within about 4c or gets 9004, so they cannot all succeed unless that promise is weakened.
