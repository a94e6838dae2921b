package io.schemalog.sql.drift;

import static io.schemalog.sql.ddl.render.SqlText.quoteIdentifier;
import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnLineage;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.IndexDefinition.KeyPart;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.identity.ColumnConflict;
import io.schemalog.catalog.identity.ColumnCorrespondence;
import io.schemalog.catalog.identity.ComparedConstants;
import io.schemalog.catalog.identity.Lineages;
import io.schemalog.catalog.identity.RenameAlignment;
import io.schemalog.catalog.identity.TableEquivalence;
import io.schemalog.catalog.value.TypeConversion;
import io.schemalog.sql.breaking.MysqlEffects;
import io.schemalog.sql.breaking.SessionEffects;
import io.schemalog.sql.ddl.DdlResolver;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.ddl.InMemorySchema;
import io.schemalog.sql.ddl.render.AlterClauses;
import io.schemalog.sql.ddl.render.CreateTableText;
import io.schemalog.sql.ddl.render.DefinitionDiff;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The DDL that gives one shard's table the intended structure.
 *
 * @param statements empty if the table has that structure
 * @param losses describes each column whose values the statements discard or can change
 * @param target the intended definition, with the ids of the shard's columns
 * @param result the definition that the statements give
 */
record TableRepair(
    List<String> statements, List<String> losses, TableDefinition target, TableDefinition result) {
  /**
   * Computes the DDL, and resolves it as the shard will.
   *
   * @param actual null if the shard lacks the table
   * @param columnNames the intended name of each column of {@code actual} that stays, in lower case
   * @param otherDefinitions the table's definitions on all shards
   * @throws UnrepairableException unless the result has exactly the intended structure
   */
  static TableRepair compute(
      String table,
      @Nullable TableDefinition actual,
      TableDefinition intended,
      Map<String, String> columnNames,
      List<TableDefinition> otherDefinitions,
      DdlRules rules) {
    TableDefinition target = actual == null ? intended : alignIds(actual, intended, columnNames);
    List<String> statements = new ArrayList<>();
    List<String> clauses = actual == null ? List.of() : AlterClauses.listClauses(actual, target);
    if (actual == null) {
      statements.add(CreateTableText.format(table, AlterClauses.withExactDefaults(target)));
    } else if (!clauses.isEmpty()) {
      statements.add("ALTER TABLE " + quoteIdentifier(table) + " " + String.join(", ", clauses));
    }
    if (!statements.isEmpty()) {
      statements.addAll(AlterClauses.listDropDefaults(table, target.columns()));
    }
    TableDefinition result = resolveStatements(table, actual, statements, otherDefinitions, rules);
    if (!TableEquivalence.areEquivalent(removeIdentity(result), removeIdentity(intended))) {
      throw new UnrepairableException(
          "no DDL gives exactly the intended definition: "
              + String.join(
                  "; ",
                  DefinitionDiff.describeByName(removeIdentity(intended), removeIdentity(result))));
    }
    List<String> losses = actual == null ? List.of() : listLosses(table, actual, target);
    if (actual != null && rules.isOffline() && !clauses.isEmpty()) {
      losses.addAll(
          SessionEffects.describeChanges(
              table, actual, target, /* mayCopy= */ true, /* rebuilds= */ true));
    }
    return new TableRepair(statements, losses, target, result);
  }

  /**
   * Returns the name in {@code other}, another shard's definition, of each column of {@code actual}
   * that it has, in lower case. A rename needs equal ids besides equal origins, since a column that
   * was dropped and added again has the origin of its predecessor.
   *
   * @param isSameTable false if the tables may only share their name, so that ids mean nothing
   * @throws UnrepairableException if two columns with different names may or may not be the same
   */
  static Map<String, String> matchColumns(
      TableDefinition actual,
      TableDefinition other,
      boolean isSameTable,
      List<TableDefinition> allDefinitions) {
    Map<String, String> names = new HashMap<>();
    List<ColumnConflict> conflicts = ColumnCorrespondence.between(actual, other).getConflicts();
    for (Column column : actual.columns()) {
      Column sameId = other.findColumnById(column.id());
      if (isSameTable
          && sameId != null
          && haveSameFirstName(column, sameId)
          && (column.sharesNameWith(sameId)
              || conflicts.contains(new ColumnConflict(column, sameId)))) {
        names.put(getKey(column), getKey(sameId));
      }
    }
    for (ColumnConflict conflict : conflicts) {
      if (!names.containsKey(getKey(conflict.column()))
          && !names.containsValue(getKey(conflict.other()))) {
        throw new UnrepairableException(
            conflict.describe() + ", or was dropped and added again; rename or drop it yourself");
      }
    }
    for (Column column : actual.columns()) {
      for (Column match : other.columns()) {
        if (!column.sharesNameWith(match)
            || names.containsKey(getKey(column))
            || names.containsValue(getKey(match))) {
          continue;
        }
        if (!haveSameFirstName(column, match)
            && (hasConflict(column, actual, allDefinitions)
                || hasConflict(match, other, allDefinitions))) {
          throw new UnrepairableException(
              "column '%s' has a different origin on other shards".formatted(column.name()));
        }
        names.put(getKey(column), getKey(match));
      }
    }
    return names;
  }

  private static boolean haveSameFirstName(Column first, Column second) {
    return Lineages.listNames(first).getFirst().equals(Lineages.listNames(second).getFirst());
  }

  private static boolean hasConflict(
      Column column, TableDefinition definition, List<TableDefinition> others) {
    return others.stream()
        .anyMatch(
            other -> ColumnCorrespondence.between(definition, other).findConflict(column) != null);
  }

  /** Returns {@code intended} with the ids, lineages and aliases of the columns that stay. */
  static TableDefinition alignIds(
      TableDefinition actual, TableDefinition intended, Map<String, String> columnNames) {
    Map<String, Column> sources = new HashMap<>();
    columnNames.forEach((name, target) -> sources.put(target, actual.findColumn(name)));
    List<Column> columns = new ArrayList<>();
    for (Column column : intended.columns()) {
      Column source = sources.get(getKey(column));
      columns.add(
          source == null
              ? column.withId(actual.maxColumnId() + columns.size() + 1).withAlias(null)
              : column
                  .withId(source.id())
                  .withLineage(source.lineage())
                  .withAlias(source.name().equals(column.name()) ? source.alias() : null));
    }
    List<IndexDefinition> indexes = new ArrayList<>();
    for (IndexDefinition index : intended.indexes()) {
      List<KeyPart> parts = new ArrayList<>();
      for (KeyPart part : index.parts()) {
        int ordinal = intended.findOrdinalById(part.columnId());
        int columnId = ordinal < 0 ? part.columnId() : columns.get(ordinal).id();
        parts.add(new KeyPart(columnId, part.prefixLength(), part.descending(), part.expression()));
      }
      // An index's origin is no difference between shards, so it must not cause a rebuild.
      IndexDefinition.Origin origin =
          actual.indexes().stream()
              .filter(existing -> existing.name().equals(index.name()))
              .map(IndexDefinition::origin)
              .findFirst()
              .orElse(IndexDefinition.Origin.USER);
      indexes.add(index.withParts(parts).withOrigin(origin));
    }
    return ComparedConstants.copySpellings(
        actual,
        TableDefinition.of(
            columns, indexes, intended.constraints(), intended.collation(), intended.comment()));
  }

  private static TableDefinition resolveStatements(
      String table,
      @Nullable TableDefinition actual,
      List<String> statements,
      List<TableDefinition> otherDefinitions,
      DdlRules rules) {
    InMemorySchema schema =
        new InMemorySchema(
            actual == null
                ? Map.of()
                : Map.of(
                    table,
                    new TableVersion(
                        1, new LogPosition(0, 0, 1), actual.maxColumnId() + 1, actual)));
    Map<String, TableVersion> tables = schema.getTables();
    try {
      for (String statement : statements) {
        DdlResolver resolver = DdlResolver.parse(statement, rules);
        Map<String, TableVersion> aligned =
            RenameAlignment.computeAlignment(
                    tables, resolver.resolve(tables, Instant.EPOCH), _ -> otherDefinitions)
                .alignTables(tables);
        schema.applyChanges(resolver.resolve(aligned, Instant.EPOCH));
      }
    } catch (SqlException e) {
      throw new UnrepairableException(String.valueOf(e.getMessage()));
    }
    return requireNonNull(tables.get(table)).definition();
  }

  private static TableDefinition removeIdentity(TableDefinition definition) {
    return definition.withColumns(
        definition.columns().stream()
            .map(column -> column.withLineage(ColumnLineage.NEW).withAlias(null))
            .toList());
  }

  private static List<String> listLosses(
      String table, TableDefinition actual, TableDefinition target) {
    List<String> losses =
        new ArrayList<>(MysqlEffects.describeReplacedValues(table, actual, target));
    for (Column column : actual.columns()) {
      String name = "column " + quoteIdentifier(table) + "." + quoteIdentifier(column.name());
      Column successor = target.findColumnById(column.id());
      if (successor == null) {
        losses.add("discards the data of " + name);
      } else if (!TypeConversion.isWidening(column.type(), successor.type())) {
        losses.add(
            "narrows %s from %s to %s, which can round or convert its values"
                .formatted(name, column.describeType(successor), successor.describeType(column)));
      } else if (column.nullable()
          && !successor.nullable()
          && successor.type().kind() == TypeKind.TIMESTAMP) {
        // For any other type, strict mode fails the statement instead.
        losses.add("can replace NULL in " + name + " with the current time");
      }
    }
    return losses;
  }

  private static String getKey(Column column) {
    return column.name().toLowerCase(Locale.ROOT);
  }
}
