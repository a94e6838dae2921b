package io.schemalog.kafka.shard;

import io.schemalog.catalog.LogPosition;
import org.jspecify.annotations.Nullable;

/**
 * A glob of the property accept.ddl.changes.
 *
 * @param since the shard's offset when the glob was added; null if it was there from the start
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
