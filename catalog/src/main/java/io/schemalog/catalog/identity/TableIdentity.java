package io.schemalog.catalog.identity;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.Collections;
import java.util.List;

/**
 * What a router compares to learn whether a name means the same table on two shards.
 *
 * @param partners the tables with which this one has swapped or rotated names, while they exist
 * @param relatedNames hashes of its former names, and of the tables that have had its name
 * @param renames its own, with the time of the first of it or a partner
 * @param knownSinceMillis 0, or the time through which renames of it or a partner may be unknown,
 *     because a release before 0.5.0 has evicted changes
 */
public record TableIdentity(
    Origin origin,
    List<Partner> partners,
    List<Integer> relatedNames,
    KnownRenames renames,
    long knownSinceMillis) {

  /**
   * Identifies a table whatever its current name.
   *
   * @param rolloutKey 0, or a hash of the rollout that created or aligned it, and of its name then
   * @param nameKeys a hash of its first name and that name's generation, then those that the other
   *     shards had for it at the last alignment
   * @param rootKey the {@code rootKey} of the table that its first rename replaced, as the cut-over
   *     of an online copy does, or else the first of {@code nameKeys}
   */
  public record Origin(long rolloutKey, List<Long> nameKeys, long rootKey) {
    /** Returns whether one rollout has created or aligned both tables. */
    public boolean hasRolloutOf(Origin other) {
      return rolloutKey != 0 && rolloutKey == other.rolloutKey;
    }

    /**
     * Returns whether one rollout has created both tables or confirmed that they are one. An
     * alignment of different first names only assumes that, and adds their {@code nameKeys}.
     */
    public boolean isConfirmedAs(Origin other) {
      return hasRolloutOf(other) && nameKeys.size() == 1 && other.nameKeys.size() == 1;
    }

    /** Returns whether both tables have the same first name and generation. */
    public boolean hasNameOf(Origin other) {
      return !Collections.disjoint(nameKeys, other.nameKeys);
    }

    private boolean isRelatedTo(Origin other) {
      return hasRolloutOf(other) || hasNameOf(other) || rootKey == other.rootKey;
    }

    public void encode(ByteWriter writer) {
      writer.writeLong(rolloutKey);
      writer.writeList(nameKeys, (key, output) -> output.writeLong(key));
      writer.writeLong(rootKey);
    }

    public static Origin decode(ByteReader reader) {
      return new Origin(
          reader.readLong(), reader.readList(ByteReader::readLong), reader.readLong());
    }
  }

  /** {@code nameHash} is that of its current name. */
  public record Partner(int nameHash, Origin origin) {}

  /**
   * Returns whether only one of the two shards has, or may have, exchanged this name with another
   * table.
   */
  public boolean conflictsWith(TableIdentity other) {
    return hasExchanged(other) || other.hasExchanged(this);
  }

  private boolean hasExchanged(TableIdentity other) {
    if (partners.isEmpty() || origin.hasRolloutOf(other.origin)) {
      return false;
    } else if (partners.stream().anyMatch(partner -> partner.origin.hasRolloutOf(other.origin))) {
      return true;
    } else if (!hasComparableOrigins(other)) {
      return !renames.endsLike(other.renames);
    } else if (origin.hasNameOf(other.origin)) {
      return false;
    }
    // Origins can differ before a swap, as after an online copy on one shard. The names still show
    // that the other shard has never exchanged the two tables.
    if (partners.stream().anyMatch(partner -> partner.origin.hasNameOf(other.origin))
        || !isPartnerRelatedTo(other)) {
      return true;
    } else if (origin.rootKey == other.origin.rootKey) {
      return false;
    }
    // If both shards have exchanged tables of unrelated origins, no fact shows which is which.
    return partners.stream().anyMatch(partner -> partner.origin.rootKey == other.origin.rootKey)
        || (!other.partners.isEmpty() && partners.stream().noneMatch(other::hasPartnerLike));
  }

  /**
   * Returns false if one shard has recorded a swap of a time from which the other, or itself, may
   * have evicted one. First names then depend on where each record starts.
   */
  private boolean hasComparableOrigins(TableIdentity other) {
    if (other.partners.isEmpty() && other.knownSinceMillis == 0 && isPartnerRelatedTo(other)) {
      // The other shard has replaced the table since, as an online copy does.
      return true;
    }
    long sinceMillis = Math.max(knownSinceMillis, other.knownSinceMillis);
    return sinceMillis == 0
        || Math.min(renames.firstMillis(), other.renames.firstMillis()) > sinceMillis;
  }

  private boolean isPartnerRelatedTo(TableIdentity other) {
    return partners.stream().anyMatch(partner -> other.relatedNames.contains(partner.nameHash));
  }

  private boolean hasPartnerLike(Partner other) {
    return partners.stream()
        .anyMatch(partner ->
            partner.nameHash == other.nameHash && partner.origin.isRelatedTo(other.origin));
  }

  public void encode(ByteWriter writer) {
    origin.encode(writer);
    writer.writeList(
        partners,
        (partner, output) -> {
          output.writeInt(partner.nameHash);
          partner.origin.encode(output);
        });
    writer.writeList(relatedNames, (hash, output) -> output.writeInt(hash));
    renames.encode(writer);
    writer.writeVarLong(knownSinceMillis);
  }

  public static TableIdentity decode(ByteReader reader) {
    return new TableIdentity(
        Origin.decode(reader),
        reader.readList(input -> new Partner(input.readInt(), Origin.decode(input))),
        reader.readList(ByteReader::readInt),
        KnownRenames.decode(reader),
        reader.readVarLong());
  }
}
