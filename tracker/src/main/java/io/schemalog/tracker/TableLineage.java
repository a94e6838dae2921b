package io.schemalog.tracker;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnLineage;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.catalog.identity.ColumnCorrespondence;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What one table name has been on one shard, as far as its history is retained. When another shard
 * has a table or column that this one lacks, it distinguishes "removed here" from "not yet received
 * here". Only evidence of a removal makes the absence final, so pruning can only turn a final error
 * into a retryable one.
 *
 * @param removalCount how often the name was dropped or renamed away
 * @param isPruned whether changes were pruned, so that {@code removalCount} is only a lower bound
 * @param lastTableId the table id of the newest retained version, or 0
 * @param isComplete whether {@code namings} covers every version that the name has had
 * @param namings each naming once for every run of consecutive versions that have it
 */
public record TableLineage(
    int removalCount,
    boolean isPruned,
    long lastTableId,
    boolean isComplete,
    List<Naming> namings) {
  /** Only the newest versions count: an older one is not part of a rollout that is under way. */
  private static final int MAX_VERSION_COUNT = 64;

  /** A column under one of its names. */
  public record Naming(int columnId, ColumnLineage.Name name) {
    static Naming of(Column column) {
      return new Naming(
          column.id(), new ColumnLineage.Name(column.name(), column.lineage().generation()));
    }

    private void encode(ByteWriter writer) {
      writer.writeVarInt(columnId);
      name.encode(writer);
    }

    private static Naming decode(ByteReader reader) {
      return new Naming(reader.readVarInt(), ColumnLineage.Name.decode(reader));
    }
  }

  /** What a shard's own lineage says about a column name that it lacks and another shard has. */
  public enum Absence {
    /** Nothing shows that this shard has had the column under that name. */
    PENDING,
    /** This shard has dropped the column. */
    DROPPED,
    /** This shard has renamed the column, but the other may have renamed it back since. */
    RENAMED
  }

  public static TableLineage of(SchemaHistory history, String table) {
    return of(history, table, List.of(), 0, !history.retainsChangesAfter(0));
  }

  /**
   * Also uses what is known from before {@code history}.
   *
   * @param olderVersions newest first
   * @param isPruned whether still older changes are unknown
   */
  public static TableLineage of(
      SchemaHistory history,
      String table,
      List<TableVersion> olderVersions,
      int olderRemovalCount,
      boolean isPruned) {
    List<TableVersion> versions =
        Stream.concat(
                history.getVersions(table, MAX_VERSION_COUNT).stream(), olderVersions.stream())
            .limit(MAX_VERSION_COUNT)
            .toList();
    List<Naming> namings = new ArrayList<>();
    Set<Naming> adjacentNamings = Set.of();
    for (TableVersion version : versions) {
      List<Naming> versionNamings =
          version.definition().columns().stream().map(Naming::of).toList();
      for (Naming naming : versionNamings) {
        if (!adjacentNamings.contains(naming)) {
          namings.add(naming);
        }
      }
      adjacentNamings = Set.copyOf(versionNamings);
    }
    boolean isComplete =
        !versions.isEmpty()
            && versions.size() < MAX_VERSION_COUNT
            && (!isPruned || history.findChange(versions.getLast().index()) != null);
    return new TableLineage(
        history.countRemovals(table) + olderRemovalCount,
        isPruned,
        versions.isEmpty() ? 0 : versions.getFirst().tableId(),
        isComplete,
        List.copyOf(namings));
  }

  /**
   * Returns whether this shard, which lacks the table, has removed the one that {@code other} has.
   * Otherwise {@code other} may have removed it too, and created it again.
   */
  public boolean hasRemovedTableOf(TableLineage other) {
    return removalCount > other.removalCount
        && (!other.isPruned || lastTableId == other.lastTableId);
  }

  /**
   * Explains why {@code here}, this shard's current definition, lacks the name of {@code column},
   * which belongs to another shard's definition {@code elsewhere}.
   */
  public Absence explainAbsence(Column column, TableDefinition here, TableDefinition elsewhere) {
    if (!namings.contains(Naming.of(column))) {
      return Absence.PENDING;
    }
    Column renamed = here.findColumnById(column.id());
    if (renamed == null) {
      // A revert restores a dropped column under another id, and it may have been renamed since.
      return ColumnCorrespondence.between(elsewhere, here).findConflict(column) == null
          ? Absence.DROPPED
          : Absence.PENDING;
    }
    // A shard that has the new name as well may have made the same rename and reused the old name.
    return elsewhere.findColumn(renamed.name()) == null ? Absence.RENAMED : Absence.PENDING;
  }

  /**
   * Returns whether this shard has had the name and id of {@code column} more often than {@code
   * other}. A new table under the same name reuses column ids.
   */
  public boolean hasRegainedColumn(Column column, TableLineage other) {
    Naming naming = Naming.of(column);
    return Collections.frequency(namings, naming) > Collections.frequency(other.namings, naming);
  }

  /** Returns whether this shard has certainly not renamed {@code column} from its name and back. */
  public boolean hasAlwaysKeptName(Column column) {
    return isComplete && Collections.frequency(namings, Naming.of(column)) == 1;
  }

  void encode(ByteWriter writer) {
    writer.writeVarInt(removalCount);
    writer.writeBoolean(isPruned);
    writer.writeVarLong(lastTableId);
    writer.writeBoolean(isComplete);
    writer.writeList(namings, Naming::encode);
  }

  static TableLineage decode(ByteReader reader) {
    return new TableLineage(
        reader.readVarInt(),
        reader.readBoolean(),
        reader.readVarLong(),
        reader.readBoolean(),
        reader.readList(Naming::decode));
  }
}
