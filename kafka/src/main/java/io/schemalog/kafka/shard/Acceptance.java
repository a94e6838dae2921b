package io.schemalog.kafka.shard;

import io.schemalog.catalog.LogPosition;
import org.jspecify.annotations.Nullable;

/**
 * Where {@code glob} entered the property accept.ddl.changes.
 *
 * @param since null if it has been there from the connector's start
 */
public record Acceptance(String glob, @Nullable LogPosition since) {
  String format() {
    return (since == null ? "" : since) + "/" + glob;
  }

  static Acceptance parse(String text) {
    String[] fields = text.split("/", 2);
    return new Acceptance(fields[1], fields[0].isEmpty() ? null : LogPosition.parse(fields[0]));
  }
}
