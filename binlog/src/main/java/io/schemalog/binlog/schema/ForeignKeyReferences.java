package io.schemalog.binlog.schema;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.IndexDefinition.KeyPart;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.sql.ddl.syntax.ForeignKeySpec;
import io.schemalog.sql.parser.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** The effects of foreign keys beyond the statement that declares them. */
final class ForeignKeyReferences {
  private ForeignKeyReferences() {}

  /**
   * Returns whether {@code alteration} of {@code parent} renames a column that a foreign key
   * references.
   */
  static boolean renamesParentColumn(
      TableName parent, TableTrace.Alteration alteration, SchemaHistory history) {
    TableTrace trace = new TableTrace(parent.name(), Set.of(), List.of(alteration));
    return listKeys(history).stream()
        .filter(key -> key.parent().equals(parent))
        .flatMap(key -> key.parentColumns().stream())
        .anyMatch(
            name -> !name.equals(trace.findColumnName(name, /* requiresDefinition= */ false)));
  }

  static List<ForeignKeySpec> listKeys(SchemaHistory history) {
    List<ForeignKeySpec> keys = new ArrayList<>();
    history
        .catalog()
        .forEach((_, table) ->
            table.constraints().stream()
                .filter(constraint -> constraint.kind() == Constraint.Kind.FOREIGN_KEY)
                .forEach(constraint -> keys.add(ForeignKeySpec.parse(constraint.sql()))));
    return keys;
  }

  /** MySQL does not show whether it created an index for a foreign key, or the user did. */
  static TableDefinition markPossibleIndexes(TableDefinition definition) {
    List<List<KeyPart>> keys =
        definition.constraints().stream()
            .filter(constraint -> constraint.kind() == Constraint.Kind.FOREIGN_KEY)
            .map(constraint ->
                ForeignKeySpec.parse(constraint.sql()).columns().stream()
                    .map(name -> KeyPart.of(requireNonNull(definition.findColumn(name)).id()))
                    .toList())
            .toList();
    return TableDefinition.of(
        definition.columns(),
        definition.indexes().stream()
            .map(index ->
                index.kind() == IndexDefinition.Kind.NON_UNIQUE && keys.contains(index.parts())
                    ? new IndexDefinition(
                        index.name(),
                        index.kind(),
                        index.parts(),
                        index.comment(),
                        index.visible(),
                        IndexDefinition.Origin.UNKNOWN)
                    : index)
            .toList(),
        definition.constraints(),
        definition.collation(),
        definition.comment());
  }
}
