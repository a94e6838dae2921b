package io.schemalog.kafka.record;

import static io.schemalog.kafka.record.SinkColumns.altersValues;

import io.schemalog.catalog.Column;
import io.schemalog.kafka.shard.ShardComparison;
import org.apache.kafka.connect.errors.ConnectException;

/** Refuses a column whose type on one shard would round the values of another shard in a sink. */
public record ShardTypeCheck(RecordOptions options) implements ShardComparison.Check {
  @Override
  public void checkVersions(
      String table, ShardComparison.Version own, ShardComparison.Version other) {
    if (CutOver.isToolTable(table)
        || options.acceptsTypeChange().or(options.acceptsDdlChange()).test(table)) {
      return;
    }
    for (Column column : own.definition().columns()) {
      Column otherColumn = other.definition().findColumn(column.name());
      if (otherColumn != null
          && (altersValues(column, otherColumn) || altersValues(otherColumn, column))) {
        throw new ConnectException(
            ("Column %s of table %s is a %s on shard %d and a %s on shard %d, so a sink that takes the type of its first record would round or replace values."
                    + " Give the sinks a column that holds both, and restart the task with the table in accept.type.changes.")
                .formatted(
                    column.name(),
                    table,
                    column.type().toSql(),
                    own.shard(),
                    otherColumn.type().toSql(),
                    other.shard()));
      }
    }
  }
}
