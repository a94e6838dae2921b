package io.schemalog.kafka.shard;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.codec.ByteReader;
import io.schemalog.kafka.sink.FieldRegistry;
import io.schemalog.kafka.sink.TextLimit;
import io.schemalog.kafka.sink.TopicFields;
import io.schemalog.kafka.table.TableState;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.zip.InflaterInputStream;

/**
 * Decodes the fields that only offsets of release 0.4.1 have. They list the latest names and types,
 * some of which the shard's history may have evicted.
 */
final class LegacyOffset {
  /** A list of this size may have lost its oldest elements. */
  private static final int MAX_REMOVAL_COUNT = 1000;

  /** A cut-over whose copy release 0.4.1 had not found complete. */
  record UncheckedCopy(String table, LogPosition position) {}

  /** A name ended at log entry {@code index}. Only a table's has a {@code keyDigest}. */
  private record Removal(long index, String keyDigest) {}

  private final Map<String, ?> stored;
  private final Map<String, Removal> removalsByDigest = new HashMap<>();
  private final Map<String, LogPosition> emptyPositions = new HashMap<>();

  /** A column's digest and a table, or * for all tables, separated by a colon. */
  private final Set<String> filledColumns = new HashSet<>();

  LegacyOffset(Map<String, ?> stored) {
    this.stored = stored;
    for (String entry : TopicState.decodeNames(stored.get("removed"))) {
      String[] fields = entry.split(":", -1);
      removalsByDigest.put(fields[0], new Removal(Long.parseLong(fields[1]), fields[2]));
    }
    for (String entry : TopicState.decodeNames(stored.get("empty"))) {
      String[] fields = entry.split("/", 2);
      emptyPositions.put(fields[1], LogPosition.parse(fields[0]));
    }
    for (String entry : TopicState.decodeNames(stored.get("fills"))) {
      String[] fields = entry.split(":", 3);
      filledColumns.add(fields[0] + ":" + fields[2]);
    }
  }

  /** Returns whether the dropped {@code table} may have had records. */
  boolean mayHaveSent(String table) {
    return !stored.containsKey("removed")
        || removalsByDigest.size() >= MAX_REMOVAL_COUNT
        || removalsByDigest.containsKey(TopicFields.computeDigest(table));
  }

  /** Returns the digests of the removed tables' keys, by those of their names. */
  Map<String, String> listRemovedTables() {
    Map<String, String> keyDigests = new HashMap<>();
    removalsByDigest.forEach((name, removal) -> keyDigests.put(name, removal.keyDigest()));
    keyDigests.values().removeIf(String::isEmpty);
    return keyDigests;
  }

  boolean mayHaveAdded(String table, Column column) {
    String digest = TopicFields.digestColumn(column);
    return filledColumns.contains(digest + ":" + table) || filledColumns.contains(digest + ":*");
  }

  /** Copies what the offset says about the replacements of {@code table} to {@code state}. */
  void restoreReplacements(String table, TableState state) {
    Removal accepted = removalsByDigest.get(TopicFields.computeDigest(table + "\0rows"));
    state.acceptedIndex = accepted == null ? 0 : accepted.index();
    state.emptySince = emptyPositions.get(table);
    state.hasPassedReplacement =
        state.emptySince != null
            && removalsByDigest.containsKey(TopicFields.computeDigest(table + "\0passed"));
  }

  List<UncheckedCopy> listUncheckedCopies() {
    if (!(stored.get("counted_tables") instanceof String text)) {
      return List.of();
    }
    ByteReader reader = new ByteReader(Base64.getDecoder().decode(text));
    var _ = reader.readStrings(); // The counted tables.
    return reader.readList(_ -> {
      String table = reader.readString();
      var _ = reader.readString(); // The copy's name.
      LogPosition position = LogPosition.decode(reader);
      var _ = reader.readVarLong(); // The time.
      var _ = reader.readVarLong(); // The expected row count.
      return new UncheckedCopy(table, position);
    });
  }

  /** Returns the updates that register the types of dropped columns, and former text lengths. */
  Map<String, UnaryOperator<TopicFields>> createFieldUpdates() {
    Map<String, UnaryOperator<TopicFields>> updates = new HashMap<>();
    for (String entry : TopicState.decodeNames(stored.get("former_types"))) {
      String[] fields = entry.split(":", 3);
      String[] precision = fields[1].split("-", 2);
      var type =
          new TopicFields.FormerType(
              fields[0], TypeKind.Family.valueOf(precision[0]), Integer.parseInt(precision[1]));
      String table = fields[2].equals("*") ? FieldRegistry.ALL_TABLES : fields[2];
      addUpdate(updates, table, topic -> topic.withFormerType(type));
    }
    if (stored.get("sent_types") instanceof String text && !text.isEmpty()) {
      ByteReader reader = new ByteReader(inflate(Base64.getDecoder().decode(text)));
      for (int remaining = reader.readLength(); remaining > 0; remaining--) {
        String table = reader.readString();
        String column = reader.readString();
        String[] type = reader.readString().split(" ", 2);
        boolean isAccepted = reader.readBoolean();
        if (!isAccepted && (type[0].equals("CHAR") || type[0].equals("VARCHAR"))) {
          var limit = new TextLimit(type[0].equals("CHAR"), Integer.parseInt(type[1]));
          addUpdate(updates, table, topic -> topic.withFormerLimit(column, limit));
        }
      }
    }
    return updates;
  }

  private static void addUpdate(
      Map<String, UnaryOperator<TopicFields>> updates,
      String table,
      UnaryOperator<TopicFields> update) {
    updates.merge(table, update, (first, second) -> first.andThen(second)::apply);
  }

  private static byte[] inflate(byte[] compressed) {
    try (InputStream input = new InflaterInputStream(new ByteArrayInputStream(compressed))) {
      return input.readAllBytes();
    } catch (IOException e) {
      throw new IllegalArgumentException("the field sent_types of an offset is damaged", e);
    }
  }
}
