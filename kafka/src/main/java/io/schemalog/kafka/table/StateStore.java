package io.schemalog.kafka.table;

import io.schemalog.catalog.LogPosition;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.kafka.registry.LeaderClient;
import io.schemalog.kafka.registry.Registry;
import io.schemalog.protocol.stream.RegistryEntry;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Saves one shard's {@link TableStates} in a registry on that shard, as numbered generations.
 *
 * <p>A generation is saved before any offset names it, and its predecessor is deleted only after
 * such an offset is committed. So a task finds the generation of whichever offset it starts at. A
 * generation has a header, which is written last, and records of only the tables that have changed.
 *
 * <p>Not thread-safe.
 */
public final class StateStore {
  /** The generation of an offset that precedes the first save. */
  public static final long NO_GENERATION = 0;

  private static final int FORMAT_VERSION = 1;
  private static final int GENERATION_LENGTH = 16;

  // A restart rereads the rows since the last save. These limit the log that saves take.
  private static final Duration MIN_SAVE_INTERVAL = Duration.ofSeconds(5);
  private static final Duration SAVE_DELAY_PER_TABLE = Duration.ofMillis(50);

  /** A header's key has this in place of a table's name. */
  private static final String HEADER_NAME = "";

  /** The record of a table whose state was removed. */
  private static final byte[] TOMBSTONE = {};

  /** {@code position} is that of {@code states}, or null if the generation is not stored. */
  public record Loaded(TableStates states, @Nullable LogPosition position) {}

  /** The {@code keys} that are obsolete once an offset of {@code generation} is committed. */
  private record Garbage(long generation, List<String> keys) {}

  private final Registry registry;

  /** The key of each name's latest record. */
  private final Map<String, String> keysByName = new HashMap<>();

  private final Queue<Garbage> garbage = new ArrayDeque<>();
  private @Nullable CompletableFuture<OptionalLong> write;
  private long savedNanos = System.nanoTime();
  private long version;
  private long writtenGeneration;
  private long committedGeneration;

  public StateStore(Registry registry) {
    this.registry = registry;
  }

  /**
   * Reads {@code generation}, and deletes all else. That write also makes the next save of any
   * earlier task fail. No other method may be called until the result is complete.
   */
  public CompletableFuture<Loaded> load(long generation) {
    return registry
        .readAfter(0)
        .thenCompose(contents -> {
          Map<String, byte[]> values = contents.values();
          byte[] header = values.get(formatKey(generation, HEADER_NAME));
          keysByName.clear();
          for (String key : values.keySet()) {
            if (header != null && parseGeneration(key) <= generation) {
              keysByName.put(parseName(key), key);
            }
          }
          keysByName.values().removeIf(key -> values.getOrDefault(key, TOMBSTONE).length == 0);
          // In key order, a header precedes its records, and a record its tombstone.
          List<RegistryEntry> deletes =
              values.keySet().stream()
                  .filter(key -> !key.equals(keysByName.get(parseName(key))))
                  .map(key -> new RegistryEntry(key, null))
                  .toList();
          Loaded loaded = parseStates(header, values);
          return registry
              .write(contents.version(), deletes)
              .thenCompose(written -> {
                version = written.orElse(0);
                return written.isPresent()
                    ? CompletableFuture.completedFuture(loaded)
                    : load(generation);
              });
        });
  }

  /** Starts to save {@code states}, which are those at {@code position}. */
  public void startSave(TableStates states, LogPosition position) {
    // Versions are log indexes, so no two saves of one registry begin with the same one.
    writtenGeneration = version;
    List<RegistryEntry> updates = new ArrayList<>();
    while (!garbage.isEmpty() && garbage.element().generation() <= committedGeneration) {
      garbage.remove().keys().forEach(key -> updates.add(new RegistryEntry(key, null)));
    }
    List<String> obsoleteKeys = new ArrayList<>();
    RegistryEntry header = replaceRecord(HEADER_NAME, encodeHeader(states, position), obsoleteKeys);
    for (String name : states.drainUnsavedNames()) {
      TableState state = states.findState(name);
      if (state != null || keysByName.containsKey(name)) {
        updates.add(replaceRecord(name, state == null ? TOMBSTONE : state.toBytes(), obsoleteKeys));
      }
    }
    updates.add(header);
    garbage.add(new Garbage(writtenGeneration, obsoleteKeys));
    write = registry.write(version, updates);
  }

  public boolean isSaving() {
    return write != null;
  }

  /** Returns whether the rows since the last save justify another. */
  public boolean isSaveDue(TableStates states) {
    long delayNanos =
        Math.max(
            MIN_SAVE_INTERVAL.toNanos(), SAVE_DELAY_PER_TABLE.toNanos() * states.getUnsavedCount());
    return states.hasUnsavedChanges() && System.nanoTime() - savedNanos >= delayNanos;
  }

  /** Returns the generation of the last save. */
  public long getGeneration() {
    return writtenGeneration;
  }

  /** Returns true once for each save, when it has ended. */
  public boolean pollCompletion() {
    OptionalLong written = write == null ? null : LeaderClient.pollResult(write);
    if (written == null) {
      return false;
    }
    write = null;
    savedNanos = System.nanoTime();
    version =
        written.orElseThrow(() ->
            new IllegalStateException(
                "Another task has taken the registry %s over. Connectors in two Connect clusters need different names or topic prefixes."
                    .formatted(registry.name())));
    return true;
  }

  /** Returns whether {@link #onCommitted} can let the next save delete records. */
  public boolean hasUncommittedGeneration() {
    return writtenGeneration > committedGeneration;
  }

  public void onCommitted(long generation) {
    committedGeneration = Math.max(committedGeneration, generation);
  }

  private RegistryEntry replaceRecord(String name, byte[] value, List<String> obsoleteKeys) {
    String key = formatKey(writtenGeneration, name);
    String previous = keysByName.put(name, key);
    if (previous != null) {
      obsoleteKeys.add(previous);
    }
    if (value.length == 0) {
      keysByName.remove(name);
      obsoleteKeys.add(key);
    }
    return new RegistryEntry(key, value);
  }

  private static byte[] encodeHeader(TableStates states, LogPosition position) {
    ByteWriter writer = new ByteWriter();
    writer.writeByte(FORMAT_VERSION);
    position.encode(writer);
    writer.writeBoolean(states.isComplete());
    return writer.toByteArray();
  }

  private Loaded parseStates(byte @Nullable [] header, Map<String, byte[]> values) {
    Map<String, TableState> states = new HashMap<>();
    if (header == null) {
      return new Loaded(new TableStates(states, /* isComplete= */ false), null);
    }
    ByteReader reader = new ByteReader(header);
    int format = reader.readByte();
    if (format != FORMAT_VERSION) {
      throw new MalformedDataException(registry.name() + " has the unknown format " + format);
    }
    values.forEach((key, value) -> {
      String name = parseName(key);
      if (!name.equals(HEADER_NAME) && key.equals(keysByName.get(name))) {
        states.put(name.intern(), TableState.parse(value));
      }
    });
    LogPosition position = LogPosition.decode(reader);
    return new Loaded(new TableStates(states, reader.readBoolean()), position);
  }

  /** The generation has a fixed width, so that keys are ordered by it. */
  private static String formatKey(long generation, String name) {
    return HexFormat.of().toHexDigits(generation) + name;
  }

  private static long parseGeneration(String key) {
    return HexFormat.fromHexDigitsToLong(key, 0, GENERATION_LENGTH);
  }

  private static String parseName(String key) {
    return key.substring(GENERATION_LENGTH);
  }
}
