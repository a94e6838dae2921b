package io.schemalog.sql.ddl;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.IndexDefinition.KeyPart;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.row.KeyCodec;
import io.schemalog.catalog.value.TypeConversion;

/** Refuses the definitions and changes that MySQL accepts but a cluster cannot enforce. */
public final class ClusterConstraints {
  private ClusterConstraints() {}

  /** {@code old} has no columns if the table is being created. */
  public static void checkDefinition(
      String table, TableDefinition old, TableDefinition definition, DdlRules rules) {
    if (rules.isOffline()) {
      return;
    }
    IndexDefinition primaryKey = definition.findPrimaryKey();
    if (primaryKey == null) {
      throw DdlErrors.create(
          SqlError.PRIMARY_KEY_REQUIRED,
          "Table '%s' needs a primary key, because its first column selects the shard",
          table);
    }
    Column shardingColumn = getShardingColumn(definition);
    if (primaryKey.parts().getFirst().prefixLength() > 0) {
      rules.refuseOnCluster("a key prefix on the sharding column '" + shardingColumn.name() + "'");
    }
    for (IndexDefinition index : definition.indexes()) {
      if (index.isUnique()) {
        checkUniqueKey(index, definition, shardingColumn, rules);
      }
    }
    if (!old.columns().isEmpty()) {
      checkShardingColumn(getShardingColumn(old), shardingColumn, rules);
      checkAutoIncrement(old, definition, rules);
    }
  }

  private static void checkUniqueKey(
      IndexDefinition index, TableDefinition definition, Column shardingColumn, DdlRules rules) {
    boolean hasShardingColumn = false;
    for (KeyPart part : index.parts()) {
      Column column = requireNonNull(definition.findColumnById(part.columnId()));
      Collation collation = column.type().collation();
      if (column.type().family() == TypeKind.Family.STRING
          && !requireNonNull(collation).isComparable()) {
        rules.refuseOnCluster(
            "the key '%s' on column '%s' in collation %s"
                .formatted(index.name(), column.name(), collation.name()));
      }
      hasShardingColumn |= column.id() == shardingColumn.id() && part.prefixLength() == 0;
    }
    if (!hasShardingColumn && rules.shardCount() > 1) {
      rules.refuseOnCluster(
          "the unique key '%s' without the sharding column '%s'"
              .formatted(index.name(), shardingColumn.name()));
    }
  }

  /** The shard hash covers a value's key, which for integers does not depend on the type. */
  private static void checkShardingColumn(Column old, Column current, DdlRules rules) {
    boolean keepsHash =
        (TypeConversion.preservesEncoding(old.type(), current.type())
                && KeyCodec.hasSameOrder(old.type(), current.type()))
            || (old.type().family() == TypeKind.Family.INTEGER
                && current.type().family() == TypeKind.Family.INTEGER);
    if (rules.shardCount() > 1 && (old.id() != current.id() || !keepsHash)) {
      rules.refuseOnCluster(
          "changing the sharding column from %s %s to %s %s, which would move rows between shards"
              .formatted(
                  old.name(),
                  old.describeType(current),
                  current.name(),
                  current.describeType(old)));
    }
  }

  /** MySQL numbers the existing rows then, which a change that touches no rows cannot do. */
  private static void checkAutoIncrement(
      TableDefinition old, TableDefinition definition, DdlRules rules) {
    for (Column column : definition.columns()) {
      Column oldColumn = old.findColumnById(column.id());
      if (column.autoIncrement() && (oldColumn == null || !oldColumn.autoIncrement())) {
        rules.refuseOnCluster(
            "adding AUTO_INCREMENT to an existing table (column '" + column.name() + "')");
      }
    }
  }

  private static Column getShardingColumn(TableDefinition definition) {
    return definition.columns().get(definition.primaryKeyOrdinals().getFirst());
  }
}
