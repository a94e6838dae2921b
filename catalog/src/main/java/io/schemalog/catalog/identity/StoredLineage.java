package io.schemalog.catalog.identity;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The stored lineage of one table. It omits the current name, so that the tables of one rollout
 * share an instance.
 *
 * @param formerNames its first name, and then the latest other names that it was renamed from
 * @param generation higher than that of each table with the same first name that existed when it
 *     was created
 * @param rollout the rollout that created or last aligned it
 * @param knownSinceMillis 0, or the time through which its renames may be unknown
 * @param replacedKey 0, or the root key of the table that its first rename replaced
 */
record StoredLineage(
    List<String> formerNames,
    int generation,
    @Nullable Rollout rollout,
    KnownRenames renames,
    long knownSinceMillis,
    long replacedKey) {
  static final StoredLineage NEW = new StoredLineage(List.of(), 0, null, KnownRenames.NONE, 0, 0);

  private static final int MAX_FORMER_NAME_COUNT = 8;
  private static final long FNV_OFFSET = 0xcbf29ce484222325L;
  private static final long FNV_PRIME = 0x100000001b3L;

  /**
   * What one rollout has recorded on all of its shards.
   *
   * @param alignedName the table's name at an alignment, or null if the rollout created it
   * @param ordinal tells apart the tables that the rollout created under one name
   * @param nameKeys those that the other shards had for the table at an alignment
   */
  record Rollout(String id, @Nullable String alignedName, int ordinal, List<Long> nameKeys) {
    private void encode(ByteWriter writer) {
      writer.writeString(id);
      writer.writeNullableString(alignedName);
      writer.writeVarInt(ordinal);
      writer.writeList(nameKeys, (key, output) -> output.writeLong(key));
    }

    private static Rollout decode(ByteReader reader) {
      return new Rollout(
          reader.readString(),
          reader.readNullableString(),
          reader.readVarInt(),
          reader.readList(ByteReader::readLong));
    }
  }

  String getFirstName(String currentName) {
    return formerNames.isEmpty() ? currentName : formerNames.getFirst();
  }

  StoredLineage withFormerName(String name, @Nullable String rolloutId, long timeMillis) {
    List<String> names = new ArrayList<>(formerNames);
    if (names.indexOf(name) != 0) {
      names.remove(name);
      names.add(name);
    }
    if (names.size() > MAX_FORMER_NAME_COUNT) {
      names.remove(1);
    }
    return new StoredLineage(
        List.copyOf(names),
        generation,
        rollout,
        renames.add(rolloutId, timeMillis),
        knownSinceMillis,
        replacedKey);
  }

  StoredLineage withRollout(Rollout newRollout) {
    return new StoredLineage(
        formerNames, generation, newRollout, renames, knownSinceMillis, replacedKey);
  }

  StoredLineage withReplacedKey(long key) {
    return new StoredLineage(formerNames, generation, rollout, renames, knownSinceMillis, key);
  }

  TableIdentity.Origin computeOrigin(String currentName) {
    String firstName = getFirstName(currentName);
    long nameKey = computeHash(FNV_OFFSET + generation, firstName);
    long rootKey = replacedKey == 0 ? nameKey : replacedKey;
    if (rollout == null) {
      return new TableIdentity.Origin(0, List.of(nameKey), rootKey);
    } else if (rollout.alignedName == null) {
      return new TableIdentity.Origin(
          computeHash(computeHash(FNV_OFFSET + rollout.ordinal, rollout.id), firstName),
          List.of(nameKey),
          rootKey);
    }
    return new TableIdentity.Origin(
        computeHash(computeHash(FNV_OFFSET - 1, rollout.id), rollout.alignedName),
        Stream.concat(Stream.of(nameKey), rollout.nameKeys.stream()).distinct().toList(),
        rootKey);
  }

  void encode(ByteWriter writer) {
    writer.writeStrings(formerNames);
    writer.writeVarInt(generation);
    writer.writeNullable(rollout, Rollout::encode);
    renames.encode(writer);
    writer.writeVarLong(knownSinceMillis);
    writer.writeLong(replacedKey);
  }

  static StoredLineage decode(ByteReader reader) {
    return new StoredLineage(
        reader.readStrings(),
        reader.readVarInt(),
        reader.readNullable(Rollout::decode),
        KnownRenames.decode(reader),
        reader.readVarLong(),
        reader.readLong());
  }

  /** FNV-1a, after a round that spreads {@code seed}. */
  static long computeHash(long seed, String text) {
    long hash = seed * FNV_PRIME;
    for (int index = 0; index < text.length(); index++) {
      hash = (hash ^ text.charAt(index)) * FNV_PRIME;
    }
    return hash;
  }
}
