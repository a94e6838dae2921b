package io.schemalog.binlog.follow;

import io.schemalog.binlog.topology.MysqlShard;
import io.schemalog.binlog.topology.TopologyMonitor;
import io.schemalog.catalog.history.SchemaHistory;
import java.nio.file.Path;
import java.util.function.Supplier;

/**
 * The collaborators of one term's tailer.
 *
 * @param applied follows the event loop, as {@code history} does, and is read by any thread
 * @param spoolDirectory holds large transactions until they are complete
 */
record TailerContext(
    MysqlShard shard,
    TopologyMonitor monitor,
    LogAppender appender,
    TailerProgress progress,
    Supplier<AppliedSource> applied,
    Supplier<SchemaHistory> history,
    Path spoolDirectory) {}
