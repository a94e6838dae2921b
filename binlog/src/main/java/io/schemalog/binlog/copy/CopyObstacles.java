package io.schemalog.binlog.copy;

import static java.util.Objects.requireNonNull;

import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.topology.ServerRequirements;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnDefault;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.TypeKind.Family;
import io.schemalog.sql.ddl.text.StorageLocations;
import io.schemalog.sql.parser.TokenCursor;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds why an online copy would not give the result of its statement, or cannot run.
 *
 * @param database the followed database
 */
public record CopyObstacles(MysqlSession session, String database, CopyTool tool) {
  /** The tool gets these names in its arguments, or parses them from a definition. */
  private static final Pattern PLAIN_NAME = Pattern.compile("[\\w$-]+");

  /** The values of these types have a text that compares as the value does. */
  private static final Set<TypeKind> KEY_KINDS =
      Set.of(
          TypeKind.DECIMAL,
          TypeKind.CHAR,
          TypeKind.VARCHAR,
          TypeKind.BINARY,
          TypeKind.VARBINARY,
          TypeKind.DATE,
          TypeKind.DATETIME);

  /**
   * Throws an {@link SqlException} unless {@code plan} can run.
   *
   * @param cause why MySQL would block writes
   * @param currentName the name that the table has now, which an earlier statement may change
   * @param childDatabase has the tables whose foreign keys in {@link #database} count
   */
  public void requireNone(CopyPlan plan, String cause, String currentName, String childDatabase)
      throws SQLException {
    String obstacle = findInDefinitions(plan);
    obstacle = obstacle != null ? obstacle : findDependent(plan, currentName, childDatabase);
    obstacle = obstacle != null ? obstacle : findMissingSetup();
    if (obstacle != null) {
      throw createRefusal(plan, cause, obstacle);
    }
  }

  static SqlException createRefusal(CopyPlan plan, String cause, String obstacle) {
    return new SqlException(
        SqlError.ROLLOUT_STOPPED,
        "MySQL would block the writes to table %s (%s), and an online copy %s. To accept that, pass --allow-blocking, or add LOCK=SHARED to the statement"
            .formatted(plan.table(), cause, obstacle));
  }

  private @Nullable String findInDefinitions(CopyPlan plan) {
    for (TableDefinition definition : List.of(plan.source(), plan.target())) {
      for (Constraint constraint : definition.constraints()) {
        if (constraint.kind() == Constraint.Kind.FOREIGN_KEY) {
          return "cannot have the foreign key " + constraint.name();
        }
      }
      IndexDefinition key = definition.findPrimaryKey();
      if (!definition.isInnodb()) {
        return "needs InnoDB";
      } else if (key == null) {
        return "needs a primary key before and after the statement";
      }
      for (IndexDefinition.KeyPart part : key.parts()) {
        Column column = requireNonNull(definition.findColumnById(part.columnId()));
        TypeKind kind = column.type().kind();
        if (part.prefixLength() > 0
            || column.generation() != null
            || !PLAIN_NAME.matcher(column.name()).matches()
            || plan.source().findColumnById(column.id()) == null
            || !(kind.family() == TypeKind.Family.INTEGER || KEY_KINDS.contains(kind))) {
          return "cannot use column " + column.name() + " in the primary key";
        }
      }
    }
    if (database.length() > ShadowTable.MAX_DATABASE_LENGTH
        || !PLAIN_NAME.matcher(database + plan.table() + plan.newName()).matches()) {
      return "needs ASCII names without punctuation, and at most %d characters in the database's"
          .formatted(ShadowTable.MAX_DATABASE_LENGTH);
    } else if (countTokens(StorageLocations.remove(plan.sql())) != countTokens(plan.sql())) {
      return "cannot choose a tablespace or directory";
    }
    return findInColumns(plan);
  }

  private static @Nullable String findInColumns(CopyPlan plan) {
    for (Column column : plan.listAddedColumns()) {
      if (column.autoIncrement()
          || column.defaultValue().equals(ColumnDefault.CURRENT_TIMESTAMP)
          || (!column.nullable() && column.defaultValue().equals(ColumnDefault.NONE))) {
        return "has no constant for the new column %s, which a statement of its own can add"
            .formatted(column.name());
      }
    }
    for (CopyPlan.ColumnPair pair : plan.listCopiedColumns()) {
      if (!convertsAsAlter(pair.source().type(), pair.target().type())) {
        return "may convert column %s from %s to %s differently"
            .formatted(
                pair.source().name(), pair.source().type().toSql(), pair.target().type().toSql());
      }
    }
    return null;
  }

  /**
   * Returns whether a value that an INSERT has converted, and that passes the verification, is the
   * one that ALTER TABLE gives. The two differ for a number as an ENUM, and for a FLOAT or ZEROFILL
   * value as text; a trigger converts a TIMESTAMP in the time zone of the write.
   */
  public static boolean convertsAsAlter(ColumnType from, ColumnType to) {
    if (from.equals(to)) {
      return true;
    }
    Set<TypeKind> kinds = EnumSet.of(from.kind(), to.kind());
    if (kinds.contains(TypeKind.TIMESTAMP) || kinds.contains(TypeKind.VECTOR)) {
      return false;
    } else if (kinds.contains(TypeKind.SPATIAL)) {
      return kinds.size() == 1;
    }
    Family target = to.family();
    return switch (from.family()) {
      case INTEGER, DECIMAL ->
          target == Family.INTEGER
              || target == Family.DECIMAL
              || (target == Family.STRING && !from.zerofill());
      case STRING ->
          Set.of(Family.STRING, Family.BYTES, Family.ENUM, Family.JSON).contains(target)
              || (target == Family.INTEGER && !from.kind().isLargeObject());
      case BYTES -> target == Family.BYTES || target == Family.STRING;
      case ENUM, SET, JSON -> target == from.family() || target == Family.STRING;
      case FLOAT, DOUBLE -> target == Family.DOUBLE && to.length() == 0;
      case DATE, DATETIME -> target == Family.DATE || target == Family.DATETIME;
      default -> target == from.family();
    };
  }

  private @Nullable String findDependent(CopyPlan plan, String currentName, String childDatabase)
      throws SQLException {
    List<List<String>> children =
        session.queryRows(
            """
            SELECT constraint_name, table_name FROM information_schema.referential_constraints
            WHERE (unique_constraint_schema = ? AND referenced_table_name = ?)
              OR (unique_constraint_schema = ? AND referenced_table_name = ?
                AND constraint_schema <> unique_constraint_schema)\
            """,
            childDatabase,
            childDatabase.equals(database) ? currentName : plan.table(),
            database,
            currentName);
    if (!children.isEmpty()) {
      return "cannot be the parent of the foreign key %s of table %s"
          .formatted(children.getFirst().getFirst(), children.getFirst().getLast());
    }
    return CopyTriggers.listNames(session, database, currentName).stream()
        .filter(name -> !CopyTriggers.isOwn(name))
        .map(name -> "cannot keep the trigger " + name)
        .findFirst()
        .orElse(null);
  }

  private @Nullable String findMissingSetup() throws SQLException {
    List<String> missing = new ArrayList<>(tool.listMissingRequirements(session, database));
    missing.addAll(ServerRequirements.findCopyGrants(session, ShadowTable.listDatabases(database)));
    return missing.isEmpty() ? null : "needs: " + String.join("; ", missing);
  }

  private static int countTokens(String sql) {
    TokenCursor cursor = new TokenCursor(sql);
    cursor.skipToEnd();
    return cursor.getIndex();
  }
}
