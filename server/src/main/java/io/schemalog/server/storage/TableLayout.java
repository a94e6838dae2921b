package io.schemalog.server.storage;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.row.KeyCodec;
import io.schemalog.server.storage.tree.KeyValueSink;
import io.schemalog.server.storage.tree.Keyspace;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How one version of a table is stored in the ordered map. Immutable. */
public final class TableLayout {
  /**
   * The state of a table whose primary key changed, while its rows move to their new keys.
   *
   * @param source the rows that have not moved yet, under their old keys
   * @param superseded the new keys that were written since, whose rows in the source are obsolete
   */
  record Rekeying(Keyspace source, Keyspace superseded) {}

  private final TableVersion version;
  private final long epoch;
  private final Keyspace rows;
  private final RowFormats formats;
  private final List<SecondaryIndex> indexes;
  private final @Nullable Rekeying rekeying;
  private final KeyCodec primaryKeyCodec;
  private final int autoIncrementOrdinal;

  TableLayout(
      TableVersion version,
      long epoch,
      Keyspace rows,
      RowFormats formats,
      List<SecondaryIndex> indexes,
      @Nullable Rekeying rekeying) {
    this.version = version;
    this.epoch = epoch;
    this.rows = rows;
    this.formats = formats;
    this.indexes = List.copyOf(indexes);
    this.rekeying = rekeying;
    TableDefinition definition = version.definition();
    this.primaryKeyCodec = KeyCodec.of(definition, requireNonNull(definition.findPrimaryKey()));
    this.autoIncrementOrdinal = findAutoIncrementOrdinal(definition);
  }

  private static int findAutoIncrementOrdinal(TableDefinition definition) {
    for (int ordinal = 0; ordinal < definition.columns().size(); ordinal++) {
      if (definition.columns().get(ordinal).autoIncrement()) {
        return ordinal;
      }
    }
    return -1;
  }

  /** Returns the indexes of {@code definition} that have entries of their own. */
  static List<IndexDefinition> getSecondaryIndexes(TableDefinition definition) {
    List<IndexDefinition> result = new ArrayList<>();
    for (IndexDefinition index : definition.indexes()) {
      if (index.kind() == IndexDefinition.Kind.UNIQUE
          || index.kind() == IndexDefinition.Kind.NON_UNIQUE) {
        result.add(index);
      }
    }
    return result;
  }

  public TableVersion getVersion() {
    return version;
  }

  /** Returns the {@link RowStore#layoutEpoch} from which snapshots can be read with this layout. */
  public long getEpoch() {
    return epoch;
  }

  /** Returns whether rows are moving to a new primary key, so that they cannot be found by key. */
  public boolean isRekeying() {
    return rekeying != null;
  }

  /** Returns the key of a row in the ordered map, which no row of another table has. */
  public byte[] getStorageKey(byte[] primaryKey) {
    return rows.addPrefix(primaryKey);
  }

  /** Returns how many entries of the ordered map one row has. */
  public int countEntriesPerRow() {
    return 1 + indexes.size();
  }

  /** Returns whether two stored values, each null if absent, are the same row in any formats. */
  public boolean isSameRow(byte @Nullable [] first, byte @Nullable [] second) {
    return Arrays.equals(first, second)
        || (first != null
            && second != null
            && Arrays.equals(formats.decode(first), formats.decode(second)));
  }

  public byte[] encodePrimaryKey(byte[] row) {
    return primaryKeyCodec.encode(row);
  }

  void updateIndexes(
      byte[] primaryKey, byte @Nullable [] before, byte @Nullable [] after, KeyValueSink sink) {
    for (SecondaryIndex index : indexes) {
      index.update(primaryKey, before, after, sink);
    }
  }

  /** Returns every keyspace that the table occupies. */
  List<Keyspace> getKeyspaces() {
    List<Keyspace> keyspaces = new ArrayList<>(List.of(rows));
    indexes.forEach(index -> keyspaces.add(index.keyspace()));
    if (rekeying != null) {
      keyspaces.add(rekeying.source());
      keyspaces.add(rekeying.superseded());
    }
    return keyspaces;
  }

  Keyspace getRows() {
    return rows;
  }

  RowFormats getFormats() {
    return formats;
  }

  List<SecondaryIndex> getIndexes() {
    return indexes;
  }

  @Nullable Rekeying getRekeying() {
    return rekeying;
  }

  /** Returns whether there is an AUTO_INCREMENT column that is not the sharding column. */
  public boolean sharesAutoIncrement() {
    return autoIncrementOrdinal >= 0 && !version.definition().getShardingColumn().autoIncrement();
  }

  int getAutoIncrementOrdinal() {
    return autoIncrementOrdinal;
  }
}
