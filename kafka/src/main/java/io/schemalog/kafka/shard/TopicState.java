package io.schemalog.kafka.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.stream.ChangeEvent;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a shard's records have left in the topics, which its offset carries across restarts.
 *
 * @param hasShardInKey whether record keys include the shard
 * @param takesNewNames the property new.names
 * @param removals the latest {@link Removal}s of table and column names, encoded, oldest first
 * @param formerDefinitions those of the latest removed table names, encoded, oldest first
 * @param formerTypes the types of the latest removed column names, in place of defaults
 * @param acceptances where each glob entered the property accept.ddl.changes
 * @param emptyTables where the latest tables started empty, of which every row in Kafka is
 *     therefore in the later log
 */
public record TopicState(
    boolean hasShardInKey,
    boolean takesNewNames,
    TableSelection selection,
    List<String> removals,
    List<String> formerDefinitions,
    ColumnFills formerTypes,
    SentTypes sentTypes,
    ColumnFills fills,
    List<TableMark> acceptances,
    List<TableMark> emptyTables) {
  public static final TopicState EMPTY = createInitial(false);

  // These bound an offset, which Connect rewrites at every commit.
  private static final int MAX_REMOVAL_COUNT = 1000;
  private static final int MAX_EMPTY_TABLE_COUNT = 100;
  private static final int MAX_DEFINITION_COUNT = 8;
  private static final int MAX_DEFINITION_CHARACTERS = 64 << 10;

  private static final int DIGEST_LENGTH = 12;

  /** A name ended at log entry {@code index}; that of a table had keys with {@code keyDigest}. */
  public record Removal(long index, String keyDigest) {}

  public static TopicState createInitial(boolean hasShardInKey) {
    return new TopicState(
        hasShardInKey,
        false,
        TableSelection.EMPTY,
        List.of(),
        List.of(),
        ColumnFills.EMPTY,
        SentTypes.EMPTY,
        ColumnFills.EMPTY,
        List.of(),
        List.of());
  }

  /** Their tables may have rows, which a sink can hold from a dump. */
  public static boolean isFirstDefinitions(ChangeEvent.SchemaChanged change) {
    return change.changeId().startsWith("definitions@");
  }

  public static String computeDigest(String text) {
    return Fingerprint.digest(text.getBytes(UTF_8)).toString().substring(0, DIGEST_LENGTH);
  }

  public TopicState withNewNames(boolean newNames) {
    return new TopicState(
        hasShardInKey,
        newNames,
        selection,
        removals,
        formerDefinitions,
        formerTypes,
        sentTypes,
        fills,
        acceptances,
        emptyTables);
  }

  public TopicState withSelection(TableSelection newSelection) {
    GlobSet refreshed = new GlobSet(newSelection.listRefreshGlobs());
    return new TopicState(
        hasShardInKey,
        takesNewNames,
        newSelection,
        removals,
        formerDefinitions,
        formerTypes,
        sentTypes,
        fills,
        acceptances,
        emptyTables.stream().filter(mark -> !refreshed.coversGlob(mark.glob())).toList());
  }

  /** With a null {@code position}, Kafka may have rows of {@code table} that are not in the log. */
  public TopicState withEmptyTable(String table, @Nullable LogPosition position) {
    List<TableMark> updated = new ArrayList<>(emptyTables);
    updated.removeIf(mark -> mark.glob().equals(table));
    if (position != null) {
      updated.add(new TableMark(table, position));
    }
    return new TopicState(
        hasShardInKey,
        takesNewNames,
        selection,
        removals,
        formerDefinitions,
        formerTypes,
        sentTypes,
        fills,
        acceptances,
        retainLast(updated, MAX_EMPTY_TABLE_COUNT));
  }

  public @Nullable LogPosition findEmptyPosition(String table) {
    return emptyTables.stream()
        .filter(mark -> mark.glob().equals(table))
        .findFirst()
        .map(TableMark::since)
        .orElse(null);
  }

  /** Those of {@code globs} that are new count as accepted since {@code position}. */
  public TopicState withAcceptedGlobs(List<String> globs, @Nullable LogPosition position) {
    Map<String, TableMark> known = new HashMap<>();
    acceptances.forEach(acceptance -> known.put(acceptance.glob(), acceptance));
    List<TableMark> updated =
        globs.stream()
            .map(glob -> known.getOrDefault(glob, new TableMark(glob, position)))
            .toList();
    return new TopicState(
        hasShardInKey,
        takesNewNames,
        selection,
        removals,
        formerDefinitions,
        formerTypes,
        sentTypes,
        fills,
        updated,
        emptyTables);
  }

  public TopicState withFormerType(ColumnFills.Fill type) {
    return new TopicState(
        hasShardInKey,
        takesNewNames,
        selection,
        removals,
        formerDefinitions,
        formerTypes.withFill(type),
        sentTypes,
        fills,
        acceptances,
        emptyTables);
  }

  public TopicState withSentTypes(Collection<SentTypes.Entry> added) {
    return added.isEmpty()
        ? this
        : new TopicState(
            hasShardInKey,
            takesNewNames,
            selection,
            removals,
            formerDefinitions,
            formerTypes,
            sentTypes.withEntries(added),
            fills,
            acceptances,
            emptyTables);
  }

  public TopicState withFill(ColumnFills.Fill fill) {
    return new TopicState(
        hasShardInKey,
        takesNewNames,
        selection,
        removals,
        formerDefinitions,
        formerTypes,
        sentTypes,
        fills.withFill(fill),
        acceptances,
        emptyTables);
  }

  /**
   * Marks the tables as stale, once, in which a sink may have applied one of {@code otherFills}.
   */
  public TopicState reconcileFills(
      Collection<ColumnFills.Fill> otherFills, Predicate<String> isAccepted) {
    TopicState state = this;
    for (ColumnFills.Fill conflict : fills.listConflicts(otherFills)) {
      TableSelection stale = state.selection.withStaleTables(List.of(conflict.table()));
      state = state.withFill(conflict).withSelection(stale.withGlobs(stale.globs(), isAccepted));
    }
    return state;
  }

  public TopicState withRemoval(String name, Removal removal) {
    String value = removal.index() + ":" + removal.keyDigest();
    return new TopicState(
        hasShardInKey,
        takesNewNames,
        selection,
        putEntry(removals, name, value, MAX_REMOVAL_COUNT),
        formerDefinitions,
        formerTypes,
        sentTypes,
        fills,
        acceptances,
        emptyTables);
  }

  /** Ignores a removal at or after {@code beforeIndex}, which a restart is about to repeat. */
  public @Nullable Removal findRemoval(String name, long beforeIndex) {
    String value = findEntry(removals, name);
    if (value == null) {
      return null;
    }
    String[] fields = value.split(":", -1);
    Removal removal = new Removal(Long.parseLong(fields[0]), fields[1]);
    return removal.index() < beforeIndex ? removal : null;
  }

  public TopicState withFormerDefinition(String table, TableDefinition definition) {
    ByteWriter writer = new ByteWriter();
    definition.encode(writer);
    String value = Base64.getEncoder().encodeToString(writer.toByteArray());
    List<String> updated = putEntry(formerDefinitions, table, value, MAX_DEFINITION_COUNT);
    while (updated.stream().mapToInt(String::length).sum() > MAX_DEFINITION_CHARACTERS) {
      updated = updated.subList(1, updated.size());
    }
    return new TopicState(
        hasShardInKey,
        takesNewNames,
        selection,
        removals,
        updated,
        formerTypes,
        sentTypes,
        fills,
        acceptances,
        emptyTables);
  }

  public @Nullable TableDefinition findFormerDefinition(String table) {
    String value = findEntry(formerDefinitions, table);
    return value == null
        ? null
        : TableDefinition.decode(new ByteReader(Base64.getDecoder().decode(value)));
  }

  /** Connect stores only primitive values. */
  public Map<String, Object> toMap() {
    Map<String, Object> stored = new HashMap<>();
    stored.put("shard_in_key", hasShardInKey);
    stored.put("new_names", takesNewNames);
    stored.put("globs", encodeNames(selection.globs()));
    stored.put("former_globs", encodeNames(selection.formerGlobs()));
    stored.put("unsent", encodeNames(selection.unsentGlobs()));
    stored.put("stale", encodeNames(selection.staleTables()));
    stored.put("removed", String.join(",", removals));
    stored.put("former_definitions", String.join(",", formerDefinitions));
    stored.put("former_types", encodeFills(formerTypes));
    stored.put("sent_types", sentTypes.format());
    stored.put("fills", encodeFills(fills));
    stored.put("accepted", encodeNames(acceptances.stream().map(TableMark::format).toList()));
    stored.put("empty", encodeNames(emptyTables.stream().map(TableMark::format).toList()));
    return stored;
  }

  public static TopicState parse(Map<String, ?> stored) {
    return new TopicState(
        Objects.equals(stored.get("shard_in_key"), true),
        Objects.equals(stored.get("new_names"), true),
        new TableSelection(
            decodeNames(stored.get("globs")),
            decodeNames(stored.get("former_globs")),
            decodeNames(stored.get("unsent")),
            decodeNames(stored.get("stale"))),
        splitList(stored.get("removed")),
        splitList(stored.get("former_definitions")),
        decodeFills(stored.get("former_types")),
        SentTypes.parse(Objects.toString(stored.get("sent_types"), "")),
        decodeFills(stored.get("fills")),
        decodeNames(stored.get("accepted")).stream().map(TableMark::parse).toList(),
        decodeNames(stored.get("empty")).stream().map(TableMark::parse).toList());
  }

  private static List<String> putEntry(
      List<String> entries, String name, String value, int maxCount) {
    String prefix = computeDigest(name) + ":";
    List<String> updated = new ArrayList<>(entries);
    updated.removeIf(entry -> entry.startsWith(prefix));
    updated.add(prefix + value);
    return retainLast(updated, maxCount);
  }

  private static <T> List<T> retainLast(List<T> list, int maxCount) {
    return List.copyOf(list.subList(Math.max(0, list.size() - maxCount), list.size()));
  }

  private static @Nullable String findEntry(List<String> entries, String name) {
    String prefix = computeDigest(name) + ":";
    return entries.stream()
        .filter(entry -> entry.startsWith(prefix))
        .map(entry -> entry.substring(prefix.length()))
        .findFirst()
        .orElse(null);
  }

  private static String encodeFills(ColumnFills fills) {
    return encodeNames(fills.entries().stream().map(ColumnFills.Fill::format).toList());
  }

  private static ColumnFills decodeFills(@Nullable Object value) {
    return new ColumnFills(decodeNames(value).stream().map(ColumnFills.Fill::parse).toList());
  }

  private static String encodeNames(List<String> names) {
    return names.stream().map(name -> URLEncoder.encode(name, UTF_8)).collect(joining(","));
  }

  private static List<String> decodeNames(@Nullable Object value) {
    return splitList(value).stream().map(name -> URLDecoder.decode(name, UTF_8)).toList();
  }

  private static List<String> splitList(@Nullable Object value) {
    return value instanceof String text && !text.isEmpty()
        ? List.of(text.split(",", -1))
        : List.of();
  }
}
