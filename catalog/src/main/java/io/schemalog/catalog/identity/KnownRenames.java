package io.schemalog.catalog.identity;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The recorded renames of one table. They identify it if two shards' records start at different
 * renames, so that their first names are not comparable.
 *
 * @param firstMillis the time of the first; 0 if that is unknown, {@link Long#MAX_VALUE} for none
 * @param latest oldest first
 */
public record KnownRenames(long firstMillis, List<Rename> latest) {
  public static final KnownRenames NONE = new KnownRenames(Long.MAX_VALUE, List.of());

  private static final int MAX_COUNT = 8;

  /**
   * One rename.
   *
   * @param rolloutKey a hash of the id of its rollout, or 0 without one
   * @param ordinal how often that rollout had renamed the table before
   */
  public record Rename(long rolloutKey, int ordinal) {}

  KnownRenames add(@Nullable String rolloutId, long timeMillis) {
    long key = rolloutId == null ? 0 : StoredLineage.computeHash(1, rolloutId);
    boolean isRepeated = !latest.isEmpty() && latest.getLast().rolloutKey == key;
    List<Rename> renames = new ArrayList<>(latest);
    renames.add(new Rename(key, isRepeated ? latest.getLast().ordinal + 1 : 0));
    if (renames.size() > MAX_COUNT) {
      renames.removeFirst();
    }
    return new KnownRenames(Math.min(firstMillis, timeMillis), List.copyOf(renames));
  }

  /** Returns whether both end with the same renames by rollouts, as far back as both reach. */
  boolean endsLike(KnownRenames other) {
    int count = Math.min(latest.size(), other.latest.size());
    List<Rename> suffix = latest.reversed().subList(0, count);
    return count > 0
        && suffix.getFirst().rolloutKey != 0
        && suffix.equals(other.latest.reversed().subList(0, count));
  }

  void encode(ByteWriter writer) {
    writer.writeList(
        latest,
        (rename, output) -> {
          output.writeLong(rename.rolloutKey);
          output.writeVarInt(rename.ordinal);
        });
    if (!latest.isEmpty()) {
      writer.writeVarLong(firstMillis);
    }
  }

  static KnownRenames decode(ByteReader reader) {
    List<Rename> latest =
        reader.readList(input -> new Rename(input.readLong(), input.readVarInt()));
    return latest.isEmpty() ? NONE : new KnownRenames(reader.readVarLong(), latest);
  }
}
