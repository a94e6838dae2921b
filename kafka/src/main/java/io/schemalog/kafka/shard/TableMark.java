package io.schemalog.kafka.shard;

import io.schemalog.catalog.LogPosition;
import org.jspecify.annotations.Nullable;

/**
 * The position since which something holds for the tables of {@code glob}.
 *
 * @param since null if it has held from the connector's start
 */
public record TableMark(String glob, @Nullable LogPosition since) {
  String format() {
    return (since == null ? "" : since) + "/" + glob;
  }

  static TableMark parse(String text) {
    String[] fields = text.split("/", 2);
    return new TableMark(fields[1], fields[0].isEmpty() ? null : LogPosition.parse(fields[0]));
  }
}
