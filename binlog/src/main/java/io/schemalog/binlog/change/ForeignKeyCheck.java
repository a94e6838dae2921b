package io.schemalog.binlog.change;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.sql.ddl.syntax.ForeignKeySpec;
import io.schemalog.sql.revert.Revert;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the foreign keys for which MySQL would refuse to turn the tables {@code before} into {@code
 * after}. A retained key follows renames, so its tables and columns are matched by id.
 *
 * @param namesAfter the name in {@code after} of each table of {@code before} that remains
 */
record ForeignKeyCheck(
    Map<String, TableVersion> before,
    Map<String, TableVersion> after,
    Map<String, String> namesAfter) {
  /** Returns the problems by the name, in {@code before} if it has one, of each table involved. */
  Map<String, String> mapProblems() {
    Map<String, String> problems = new HashMap<>();
    Map<String, String> namesBefore = new HashMap<>();
    namesAfter.forEach((oldName, newName) -> namesBefore.put(newName, oldName));
    after.forEach((name, version) -> {
      String oldName = namesBefore.get(name);
      TableDefinition oldChild = findDefinition(before, oldName);
      List<Constraint> added = listAddedKeys(oldChild, version.definition());
      for (Constraint constraint : listAddedKeys(null, version.definition())) {
        ForeignKeySpec key = ForeignKeySpec.parse(constraint.sql());
        String problem =
            oldChild == null || added.contains(constraint)
                ? findAdditionProblem(key, version.definition())
                : findRetentionProblem(constraint, oldChild, version.definition());
        if (problem != null) {
          String message =
              "foreign key %s of table %s would lack %s"
                  .formatted(constraint.name(), name, problem);
          problems.put(Objects.requireNonNullElse(oldName, name), message);
          problems.put(key.parent().name(), message);
        }
      }
    });
    return problems;
  }

  /**
   * Returns the foreign keys that DDL from {@code source}, or from nothing, to {@code target} adds.
   */
  static List<Constraint> listAddedKeys(@Nullable TableDefinition source, TableDefinition target) {
    return (source == null ? target.constraints() : Revert.listAddedConstraints(source, target))
        .stream().filter(constraint -> constraint.kind() == Constraint.Kind.FOREIGN_KEY).toList();
  }

  private @Nullable String findAdditionProblem(ForeignKeySpec key, TableDefinition child) {
    TableDefinition parent = findDefinition(after, key.parent().name());
    return key.parent().database() != null
        ? null
        : findProblem(
            listColumns(key.columns(), child, child),
            parent,
            listColumns(key.parentColumns(), parent, parent));
  }

  private @Nullable String findRetentionProblem(
      Constraint constraint, TableDefinition oldChild, TableDefinition child) {
    ForeignKeySpec key =
        ForeignKeySpec.parse(Revert.findConstraint(oldChild, child, constraint).sql());
    List<Column> oldColumns = listColumns(key.columns(), oldChild, oldChild);
    List<Column> columns = listColumns(key.columns(), oldChild, child);
    if (hasIndex(oldChild, oldColumns) && !hasIndex(child, columns)) {
      return "its columns or their index";
    }
    TableDefinition oldParent =
        key.parent().database() != null ? null : findDefinition(before, key.parent().name());
    TableDefinition parent = findDefinition(after, namesAfter.get(key.parent().name()));
    List<Column> namesakes = listColumns(key.parentColumns(), parent, parent);
    if (oldParent != null
        && !namesakes.isEmpty()
        && !namesakes.equals(listColumns(key.parentColumns(), oldParent, parent))) {
      return "the parent's columns, whose names other columns take in the same statement";
    }
    // With foreign_key_checks=0, a key can already be incomplete.
    return findProblem(
                oldColumns, oldParent, listColumns(key.parentColumns(), oldParent, oldParent))
            != null
        ? null
        : findProblem(columns, parent, listColumns(key.parentColumns(), oldParent, parent));
  }

  private static @Nullable String findProblem(
      List<Column> columns, @Nullable TableDefinition parent, List<Column> parentColumns) {
    if (parent == null
        || parent.constraints().stream()
            .anyMatch(other -> other.kind() == Constraint.Kind.ENGINE)) {
      return "its parent table in InnoDB";
    } else if (!hasIndex(parent, parentColumns)) {
      return "the parent's columns or their index";
    }
    return listTypeClasses(columns).equals(listTypeClasses(parentColumns))
        ? null
        : "columns of the same types in its parent";
  }

  private static List<String> listTypeClasses(List<Column> columns) {
    return columns.stream().map(Column::type).map(ForeignKeySpec::getTypeClass).toList();
  }

  private static boolean hasIndex(TableDefinition table, List<Column> columns) {
    List<Integer> ids = columns.stream().map(Column::id).toList();
    return !ids.isEmpty()
        && table.indexes().stream()
            .anyMatch(index ->
                index.parts().stream()
                    .limit(ids.size())
                    .map(IndexDefinition.KeyPart::columnId)
                    .toList()
                    .equals(ids));
  }

  /** Returns the columns of {@code table} that have {@code names} in {@code named}, or none. */
  private static List<Column> listColumns(
      List<String> names, @Nullable TableDefinition named, @Nullable TableDefinition table) {
    if (named == null || table == null) {
      return List.of();
    }
    List<Column> columns =
        names.stream()
            .flatMap(name -> Stream.ofNullable(named.findColumn(name)))
            .flatMap(column -> Stream.ofNullable(table.findColumnById(column.id())))
            .toList();
    return columns.size() == names.size() ? columns : List.of();
  }

  private static @Nullable TableDefinition findDefinition(
      Map<String, TableVersion> tables, @Nullable String name) {
    TableVersion version = name == null ? null : tables.get(name);
    return version == null ? null : version.definition();
  }
}
