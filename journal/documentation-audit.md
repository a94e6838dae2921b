# Audit against documentation and source

The [safety review](safety-review.md) read the MySQL packets from memory, and its worst defect was a wrong assumption
about Netty. This audit compared the MySQL server module, the use of Netty and the use of `fsync` with their sources.

## Sources

| Subject | Source |
|---|---|
| Greeting, authentication | MySQL's source documentation: `Protocol::HandshakeV10` (9.1) and the `caching_sha2_password` page (9.2) |
| OK, EOF, ERR, `COM_STMT_*`, binary rows | The protocol pages and `parse_packet` in `sql/protocol_classic.cc`, from a fork of MySQL 8.0 |
| Connector/J | `CancelQueryTaskImpl` (2024) and `NativeProtocol.rejectProtocol`. No source archive of 26.10.0 was available. |
| MariaDB Connector/J 3.5.6 | `StandardClient`, `MultiPrimaryClient`, `Connection`, `ErrorPacket`, `ExceptionFactory` |
| Netty 4.2.21 | The source of `netty-transport`; only the bytecode of `SslHandler` and `ByteToMessageDecoder` |
| Syncs, sockets | `fsync(2)`, `tcp(7)`, and the Javadoc of `FileChannel.force` in JDK 25 |

A one-off program also ran 56 JDBC scenarios against MySQL 8.4 and against a router, with both drivers and with client
and server prepared statements (224 cases), and compared the results. It covered the metadata of 28 columns, found and
affected rows, batches, cursor fetches, local transaction state, streamed parameters, time zones and query timeouts.

## Fixed

| Mismatch | Effect | Fix | Test |
|---|---|---|---|
| On a query timeout, Connector/J sends `KILL QUERY` and throws any error of that from the original statement. | A write that committed was reported as a syntax error (`42000`). | The refusal is error 9005, outcome unknown. Answering OK would claim a cancellation. | `SessionTest` |
| `rewriteBatchedStatements` sends `COM_SET_OPTION`. | "Unsupported command 27", with the SQLSTATE of a broken connection. | Error 1235, which names the option. | `SessionTest` |
| With TLS, a channel stays open and writable until the close alert is flushed. | A packet refused as too large could still execute. | Dispatch stops when the close is requested. | `CommandTest` |
| Bytes behind the login were passed to the head of the pipeline. | With TLS, a command in the login's record was decrypted twice. | They are passed on from the TLS handler. | `HandshakeTest` |
| An error before the greeting has no SQLSTATE (confirmed on MySQL 8.4). | Connector/J reads the SQLSTATE as part of the message. | It is omitted. | `HandshakeTest` |
| Error messages use `character_set_results`. | A latin1 client received UTF-8. | They are converted, with the escapes of MySQL 8.4. | `CommandTest` |
| Syncing a directory does not sync its entry in its parent. | A power loss could remove a new data directory or a creation marker. | `DurableDirectories` | `DurableDirectoriesTest`, which records the syncs; no power loss is tested |
| A failed sync leaves clean pages. | A failed repair hid the damage from the next process. | The damaged bytes are restored. | `SegmentLogTest` |

## Matched

- The greeting's layout, the scramble, OK and EOF packets, the prepare response, both NULL bitmaps, binary values, and
  the commands that have no reply.
- MariaDB Connector/J skips `COMMIT` and `ROLLBACK` unless the status has the in-transaction flag. Both drivers gave
  MySQL's results for transactions, found rows and time zones, and both tolerate a declined cursor.
- Netty runs tail tasks after every iteration and does not block while one is queued. Closing from the first context
  bypasses the TLS handler. `SslHandler` overrides auto-read only while it has produced nothing. A failed `accept` still
  reaches the bootstrap's one-second backoff.
- `fdatasync` covers a change of size, so `force(false)` suffices after preallocation and truncation.

## Left as it is

- With `transactionReplay`, MariaDB Connector/J reconnects on any SQLSTATE of class 08 and repeats the statement, also
  after error 9005 (by reading). It does the same when a connection to MySQL breaks. The manual warns of it.
- MariaDB Connector/J reports a quarter of MySQL's precision for `TINYTEXT`, `TEXT` and `MEDIUMTEXT`. The type names match.
- With MariaDB Connector/J, a negative `Duration` bound to a server prepared statement makes MySQL store a wrong time.
  A router refuses it.
- Connector/J's updatable result sets need `information_schema`.
- `FileChannel.force` promises only the writes since the channel was opened. The checkpoint download and `AtomicFile`
  rely on the stronger promise of `fsync(2)`, which covers the file.

Not compared with a source: the framing of packets of 16 MiB and over, the documented column flags, Netty's epoll
transport, and the monitoring server.
