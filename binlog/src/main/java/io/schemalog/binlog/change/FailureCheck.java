package io.schemalog.binlog.change;

import static io.schemalog.sql.ddl.render.SqlText.quoteIdentifier;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.schemalog.binlog.schema.TableInspector;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.topology.TopologyMonitor;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnDefault;
import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.history.DataLoss;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.innodb.AlterAlgorithm;
import io.schemalog.innodb.AlterCost;
import io.schemalog.sql.ddl.TableStorage;
import io.schemalog.sql.ddl.render.DefinitionParts;
import io.schemalog.sql.ddl.render.SqlText;
import io.schemalog.sql.ddl.syntax.DdlParser;
import io.schemalog.sql.ddl.syntax.DdlStatement;
import io.schemalog.sql.ddl.syntax.ForeignKeySpec;
import io.schemalog.sql.ddl.syntax.PartitionScheme;
import io.schemalog.sql.ddl.syntax.StoredExpression;
import io.schemalog.sql.ddl.syntax.TableClause;
import io.schemalog.sql.parser.TableName;
import io.schemalog.sql.revert.ImplicitIndexes;
import io.schemalog.sql.revert.Revert;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Finds, before any shard changes, what makes MySQL refuse a statement of a revert although it
 * accepts it in the {@link ScratchDatabase}: above all, rows. Takes no lock. Confined to one
 * thread.
 */
public final class FailureCheck {
  static final Duration SCAN_TIMEOUT = Duration.ofMinutes(1);

  /** With a binary log, which a trial lacks, MySQL adds no column whose default calls one. */
  private static final List<String> UNSAFE_FUNCTIONS =
      List.of(
          "AES_DECRYPT",
          "AES_ENCRYPT",
          "CURRENT_USER",
          "RAND",
          "RANDOM_BYTES",
          "SESSION_USER",
          "SYSDATE",
          "SYSTEM_USER",
          "USER",
          "UUID",
          "UUID_SHORT");

  /** Conversions and divisions that only warn in a query, and fail in strict DDL. */
  private static final Set<String> STRICT_WARNINGS =
      Set.of(
          "1105", "1264", "1265", "1292", "1365", "1366", "1411", "1441", "3020", "3155", "3156");

  /** The operations for which a functional index can reject a row. */
  private static final Pattern FALLIBLE_OPERATION =
      Pattern.compile("(?i)cast|convert|json|date|div|mod|[-+*/%]");

  private static final Pattern ARRAY_CAST = Pattern.compile("(?s)cast\\((.*) as (.*) array\\)");

  private final MysqlSession session;
  private final TableInspector inspector;
  private final boolean allowsBreaking;
  private final Map<String, TableVersion> before;

  /** By the name after the revert. */
  private final Map<String, RestoredRows> alteredTables = new HashMap<>();

  private final Map<String, String> namesAfter = new HashMap<>();
  private final Set<String> createdTables = new HashSet<>();

  /**
   * Prepares to check {@code changes}, which must apply to {@code history} in their order.
   *
   * @param allowsBreaking whether a scan that times out counts as having found nothing
   */
  public FailureCheck(
      MysqlSession session,
      TableInspector inspector,
      SchemaHistory history,
      List<SchemaChange> changes,
      boolean allowsBreaking) {
    this.session = session;
    this.inspector = inspector;
    this.allowsBreaking = allowsBreaking;
    before = history.getVersionsAt(history.knownIndex());

    before.keySet().forEach(name -> namesAfter.put(name, name));

    for (SchemaChange change : changes) {
      DataLoss.listDiscardedTables(change.tables()).forEach(namesAfter::remove);
      for (TableChange table : change.tables()) {
        if (table instanceof TableChange.Alter alter) {
          namesAfter.put(alter.sourceName(), alter.name());
          alteredTables.put(
              alter.name(),
              new RestoredRows(
                  alter.sourceName(),
                  requireNonNull(before.get(alter.sourceName())).definition(),
                  alter.definition()));
        } else if (table instanceof TableChange.Create) {
          createdTables.add(table.name());
        }
      }
    }
  }

  /** Throws an {@link SqlException} with the reason if MySQL would refuse {@code change}. */
  public void checkChange(SchemaChange change) throws SQLException {
    for (TableChange table : change.tables()) {
      if (!before.containsKey(table.name())
          && !session
              .queryRows(
                  "SELECT 1 FROM information_schema.tables WHERE table_schema = DATABASE() AND table_name = ?",
                  table.name())
              .isEmpty()) {
        throw createError("a view or an unsaved table has the name " + table.name());
      }
      if (table instanceof TableChange.Alter alter) {
        checkAlter(change.ddl(), requireNonNull(alteredTables.get(alter.name())));
      }
    }
  }

  private void checkAlter(String ddl, RestoredRows rows) throws SQLException {
    if (!(DdlParser.parseStatement(ddl) instanceof DdlStatement.AlterTable statement)) {
      return;
    }
    PartitionScheme scheme =
        TableStorage.parse(inspector.inspectTable(rows.table(), null).options()).getScheme();
    List<TableClause> clauses = new ArrayList<>(statement.clauses());
    if (ImplicitIndexes.skipsForeignKeyChecks(ddl)) {
      clauses.removeIf(TableClause.AddForeignKey.class::isInstance);
    }
    AlterAlgorithm algorithm =
        AlterCost.predict(clauses, rows.source(), rows.target(), scheme).algorithm();
    if (algorithm == AlterAlgorithm.INSTANT && RenameCheck.addsOrDropsColumn(statement)) {
      // Unlike RenameCheck, this omits the foreign keys that the revert drops first.
      requireNoRenamedParentColumn(rows);
    }
    checkColumns(
        rows,
        algorithm == AlterAlgorithm.COPY || replacesImplicitPrimaryKey(statement, rows.source()));
    for (IndexDefinition index : rows.target().indexes()) {
      checkKeyExpressions(rows, index);
      checkUniqueness(rows, index);
    }
    List<Constraint> added = Revert.listAddedConstraints(rows.source(), rows.target());
    added.forEach(constraint -> requireUnconvertedSelfReference(rows, constraint));
    for (Constraint constraint : rows.target().constraints()) {
      String sql = constraint.sql();
      if (!added.contains(constraint)
          && !(constraint.kind() == Constraint.Kind.CHECK && rows.convertsInput(sql))) {
        continue;
      }
      requireValidRows(
          rows,
          switch (constraint.kind()) {
            case CHECK ->
                sql.endsWith(")") ? List.of("NOT " + sql.substring(sql.indexOf('('))) : List.of();
            case FOREIGN_KEY -> List.of(formatOrphanCondition(ForeignKeySpec.parse(sql)));
            case ENGINE -> List.of();
          },
          "A row violates the restored " + DefinitionParts.formatName(constraint));
    }
  }

  /**
   * While MySQL copies the rows, it searches the old index with the new collation. Whether that
   * fails depends on pages that neither a query nor an empty copy shows.
   */
  private static void requireUnconvertedSelfReference(RestoredRows rows, Constraint constraint) {
    if (constraint.kind() != Constraint.Kind.FOREIGN_KEY) {
      return;
    }
    ForeignKeySpec key = ForeignKeySpec.parse(constraint.sql());
    for (String name : key.parentColumns()) {
      Column current = rows.source().findColumn(name);
      Column restored = rows.target().findColumn(name);
      if (key.parent().equals(new TableName(null, rows.table()))
          && current != null
          && restored != null
          && !Objects.equals(current.type().collation(), restored.type().collation())) {
        throw createError(
            "MySQL may fail to restore the self-referencing foreign key %s together with the collation of column %s; restore that collation yourself first"
                .formatted(constraint.name(), name));
      }
    }
  }

  /** Another unique key takes over even if the dropped one is added again under a new name. */
  private static boolean replacesImplicitPrimaryKey(
      DdlStatement.AlterTable statement, TableDefinition table) {
    List<IndexDefinition> candidates =
        table.indexes().stream()
            .filter(index ->
                index.isUnique()
                    && index.parts().stream()
                        .map(part -> table.findColumnById(part.columnId()))
                        .allMatch(column -> column != null && !column.nullable()))
            .toList();
    boolean hasFulltext =
        table.indexes().stream().anyMatch(index -> index.kind() == IndexDefinition.Kind.FULLTEXT);
    // With a FULLTEXT index, the rebuild for the only such key is a copy too.
    return candidates.size() > (hasFulltext ? 0 : 1)
        && candidates.getFirst().kind() != IndexDefinition.Kind.PRIMARY
        && statement.clauses().stream()
            .anyMatch(clause ->
                clause instanceof TableClause.DropIndex drop
                    && drop.name().equals(candidates.getFirst().name()));
  }

  private void requireNoRenamedParentColumn(RestoredRows rows) {
    for (Column column : rows.source().columns()) {
      Column restored = rows.target().findColumnById(column.id());
      if (restored != null
          && !restored.name().equalsIgnoreCase(column.name())
          && listParentColumns(rows.table()).stream().anyMatch(column.name()::equalsIgnoreCase)) {
        throw createError(
            "MySQL cannot rename column %s.%s of a foreign key in a statement that adds or drops a column; rename it yourself first"
                .formatted(rows.table(), column.name()));
      }
    }
  }

  /** Returns the columns of {@code table} that are referenced after the revert too. */
  private List<String> listParentColumns(String table) {
    List<String> columns = new ArrayList<>();
    namesAfter.forEach((child, nameAfter) -> {
      RestoredRows rows = alteredTables.get(nameAfter);
      for (Constraint constraint : requireNonNull(before.get(child)).definition().constraints()) {
        if (constraint.kind() == Constraint.Kind.FOREIGN_KEY
            && (rows == null
                || !Revert.listAddedConstraints(rows.target(), rows.source())
                    .contains(constraint))) {
          ForeignKeySpec key = ForeignKeySpec.parse(constraint.sql());

          columns.addAll(
              key.parent().equals(new TableName(null, table)) ? key.parentColumns() : List.of());
        }
      }
    });
    return columns;
  }

  private void checkColumns(RestoredRows rows, boolean copiesTable) throws SQLException {
    Map<String, String> messagesByCondition = new LinkedHashMap<>();
    Map<String, String> namesByNullCondition = new HashMap<>();
    for (Column column : rows.target().columns()) {
      Column old = rows.source().findColumnById(column.id());
      String name = rows.table() + "." + Objects.requireNonNullElse(old, column).name();
      String message = "A value of column " + name + " does not fit its restored definition";
      TypeKind kind = column.type().kind();
      String expression = rows.findExpression(column);
      if (expression != null) {
        if (column.generation() == null
            && UNSAFE_FUNCTIONS.stream()
                .anyMatch(StoredExpression.parse(expression)::hasOperator)) {
          throw createError(
              "MySQL cannot add column %s with the default %s; add the column yourself, and then set its default"
                  .formatted(name, expression));
        } else if (copiesTable || isIndexed(column, rows.target())) {
          requireValidRows(rows, RejectedValues.listResultConditions(column), message);
        }
      } else if (old != null) {
        if (column.autoIncrement() && !old.autoIncrement()) {
          messagesByCondition.put(
              "IFNULL(%s, 0) = 0 AND EXISTS (SELECT 1 FROM %s WHERE %1$s > 0)"
                  .formatted(quoteIdentifier(old.name()), quoteIdentifier(rows.table())),
              "AUTO_INCREMENT could replace a 0 or NULL of column "
                  + name
                  + " with the value of another row");
        }
        namesByNullCondition.put(quoteIdentifier(old.name()) + " IS NULL", name);
        RejectedValues.listConditions(old, column)
            .forEach(condition -> messagesByCondition.put(condition, message));
        if (copiesTable && hasDate(old) && hasDate(column)) {
          messagesByCondition.put(
              SqlText.formatInvalidDate(quoteIdentifier(old.name())),
              "MySQL cannot copy the zero or invalid dates of column " + name);
        }
      } else if (!column.nullable()
          && column.defaultValue().equals(ColumnDefault.NONE)
          && AlterCost.KINDS_WITHOUT_IMPLICIT_DEFAULT.contains(kind)) {
        messagesByCondition.put(
            "TRUE", "Existing rows have no value for the restored column " + name);
      }
    }
    List<String> conditions = List.copyOf(messagesByCondition.keySet());
    int index = findMatch(quoteIdentifier(rows.table()), conditions);
    String nullColumn = index < 0 ? null : namesByNullCondition.get(conditions.get(index));
    if (nullColumn != null) {
      throw new SqlException(
          SqlError.INVALID_USE_OF_NULL,
          "A NULL value of column " + nullColumn + " does not fit its new definition");
    } else if (index >= 0) {
      throw createError(requireNonNull(messagesByCondition.get(conditions.get(index))));
    }
  }

  private void checkKeyExpressions(RestoredRows rows, IndexDefinition index) throws SQLException {
    List<String> evaluations = new ArrayList<>();
    for (IndexDefinition.KeyPart part : index.parts()) {
      String sql = part.expression();
      if (sql != null
          && FALLIBLE_OPERATION.matcher(sql).find()
          && (!rows.source().indexes().contains(index) || rows.convertsInput(sql))) {
        Matcher array = ARRAY_CAST.matcher(sql);
        // These conditions are never true, and serve only for their warnings.
        evaluations.add(
            array.matches()
                ? "(SELECT MIN(CRC32(CAST(JSON_UNQUOTE(v) AS %s))) FROM JSON_TABLE(JSON_MERGE_PRESERVE('[]', %s), '$[*]' COLUMNS (v JSON PATH '$')) AS elements) < 0"
                    .formatted(array.group(2), array.group(1))
                : "CRC32(%s) < 0".formatted(sql));
      }
    }
    requireValidRows(
        rows, evaluations, "A row has no valid value for the restored index " + index.name());
  }

  /** Like {@link #requireNoRow}, and also throws if an expression warns for one of the rows. */
  private void requireValidRows(RestoredRows rows, List<String> conditions, String message)
      throws SQLException {
    if (conditions.isEmpty()) {
      return;
    }
    requireNoRow(rows.formatTable(), conditions, message);
    for (List<String> warning : session.queryRows("SHOW WARNINGS")) {
      if (warning.getFirst().equals("Warning") && STRICT_WARNINGS.contains(warning.get(1))) {
        throw createError(message + ": " + warning.getLast());
      }
    }
  }

  private void checkUniqueness(RestoredRows rows, IndexDefinition index) throws SQLException {
    boolean isImplied =
        rows.source().indexes().stream()
            .anyMatch(old ->
                old.isUnique()
                    && index.parts().containsAll(old.parts())
                    && old.parts().stream()
                        .allMatch(part ->
                            part.expression() != null
                                || rows.keepsValuesDistinct(part.columnId())));
    if (!index.isUnique() || isImplied) {
      return;
    }
    List<String> values = new ArrayList<>();
    for (IndexDefinition.KeyPart part : index.parts()) {
      Column column = rows.target().findColumnById(part.columnId());
      // Of a multi-valued part, only whole arrays are compared.
      String value =
          column == null
              ? "("
                  + requireNonNull(part.expression())
                      .replaceFirst(" as [a-z0-9(), ]+ array\\)$", " as json)")
                  + ")"
              : quoteIdentifier(column.name());
      if (column != null && rows.findExpression(column) != null) {
        value = RestoredRows.formatConversion(value, column.type());
      }
      values.add(
          part.prefixLength() == 0 ? value : "LEFT(%s, %d)".formatted(value, part.prefixLength()));
    }
    String groups =
        "(SELECT COUNT(*) AS row_count FROM %s AS r WHERE %s IS NOT NULL GROUP BY %s)"
            .formatted(
                rows.formatTable(),
                String.join(" IS NOT NULL AND ", values),
                String.join(", ", values));
    if (findMatch(groups, List.of("row_count > 1")) >= 0) {
      throw new SqlException(
          SqlError.DUPLICATE_ENTRY,
          "Two rows have the same value for the restored key " + index.name());
    }
  }

  private String formatOrphanCondition(ForeignKeySpec key) {
    String hasValues =
        key.columns().stream()
            .map(name -> "r." + quoteIdentifier(name) + " IS NOT NULL")
            .collect(joining(" AND "));
    TableName parent = key.parent();
    if (parent.database() == null && createdTables.contains(parent.name())) {
      return hasValues;
    }
    RestoredRows parentRows = parent.database() == null ? alteredTables.get(parent.name()) : null;
    return "%s AND NOT EXISTS (SELECT 1 FROM %s AS parent WHERE %s)"
        .formatted(
            hasValues,
            parentRows == null ? ValueCheck.formatName(parent) : parentRows.formatTable(),
            IntStream.range(0, key.columns().size())
                .mapToObj(index ->
                    "parent.%s = r.%s"
                        .formatted(
                            quoteIdentifier(key.parentColumns().get(index)),
                            quoteIdentifier(key.columns().get(index))))
                .collect(joining(" AND ")));
  }

  private void requireNoRow(String table, List<String> conditions, String message)
      throws SQLException {
    if (findMatch(table, conditions) >= 0) {
      throw createError(message);
    }
  }

  /** Returns the index of a condition that a row of {@code table} satisfies, or -1. */
  private int findMatch(String table, List<String> conditions) throws SQLException {
    try {
      return RowScan.findMatch(session, table + " AS r", conditions, SCAN_TIMEOUT);
    } catch (SQLException failure) {
      if (String.valueOf(failure.getSQLState()).startsWith("22")) {
        throw createError(
            "MySQL error %d: %s"
                .formatted(failure.getErrorCode(), TopologyMonitor.describeFailure(failure)));
      } else if (!RowScan.isTimeout(failure)) {
        throw failure;
      } else if (!allowsBreaking) {
        throw createError(
            "MySQL cannot show in %d s that the rows fit the restored definition; reverting without that check needs --allow-breaking"
                .formatted(SCAN_TIMEOUT.toSeconds()));
      }
      return -1;
    }
  }

  private static boolean hasDate(Column column) {
    return column.type().kind() == TypeKind.DATE
        || column.type().family() == TypeKind.Family.DATETIME;
  }

  private static boolean isIndexed(Column column, TableDefinition table) {
    return table.indexes().stream().anyMatch(index -> hasColumn(index, column));
  }

  private static boolean hasColumn(IndexDefinition index, Column column) {
    return index.parts().stream().anyMatch(part -> part.columnId() == column.id());
  }

  private static SqlException createError(String message) {
    return new SqlException(SqlError.ROLLOUT_STOPPED, message);
  }
}
