package io.schemalog.sql.revert;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnAlias;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.value.TypeConversion;
import io.schemalog.sql.ddl.syntax.TableClause;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Names the data that undoing a change cannot bring back, or that it discards. */
public final class RevertNotes {
  /** The first words of the storage clauses that leave partitions and options as they are. */
  private static final Set<String> TRANSIENT_OPTIONS =
      Set.of(
          "ALGORITHM",
          "ANALYZE",
          "CHECK",
          "EXCHANGE",
          "FORCE",
          "LOCK",
          "OPTIMIZE",
          "ORDER",
          "REBUILD",
          "REPAIR",
          "TRUNCATE");

  private RevertNotes() {}

  /** Returns the effect of a MySQL {@code clause} that no definition shows and no revert undoes. */
  public static Optional<String> describeClause(String table, TableClause clause) {
    return switch (clause) {
      case TableClause.ReplaceRows replace ->
          Optional.of(
              "the rows of table %s that were removed or replaced by %s cannot be restored"
                  .formatted(table, replace.operation()));
      case TableClause.StorageOption option when !TRANSIENT_OPTIONS.contains(option.name()) ->
          Optional.of(
              "the partitions and storage options of table %s are not restored".formatted(table));
      case TableClause.SetAutoIncrement _ ->
          Optional.of("the AUTO_INCREMENT value of table %s is not restored".formatted(table));
      case TableClause.SetEngine(String engine)
          when engine.matches("(?i)BLACKHOLE|MERGE|MRG_MYISAM") ->
          Optional.of(
              "the rows of table %s that ENGINE=%s discarded cannot be restored"
                  .formatted(table, engine));
      default -> Optional.empty();
    };
  }

  static List<String> listNotes(TableTimeline.Step step) {
    if (step.before() == null) {
      return List.of(
          "rows written to the new table "
              + requireNonNull(step.after()).name()
              + " are discarded, which needs --allow-breaking");
    }
    String table = step.before().name();
    if (step.after() == null) {
      return List.of("table " + table + " is recreated empty; its rows cannot be restored");
    }
    if (step.isTruncation()) {
      return List.of("the rows truncated from table " + table + " cannot be restored");
    }
    List<String> notes = new ArrayList<>();
    addColumnNotes(table, step.before().definition(), step.after().definition(), notes);
    return notes;
  }

  private static void addColumnNotes(
      String table, TableDefinition old, TableDefinition current, List<String> notes) {
    for (Column oldColumn : old.columns()) {
      String name = table + "." + oldColumn.name();
      Column column = current.findColumnById(oldColumn.id());
      if (column == null) {
        notes.add("the values of the dropped column " + name + " cannot be restored");
      } else if (oldColumn.generation() == null && column.generation() != null) {
        notes.add(
            "the values that column " + name + " had before its expression cannot be restored");
      } else if (!TypeConversion.isWidening(oldColumn.type(), column.type())) {
        notes.add(
            "values of column %s that the conversion to %s changed cannot be restored"
                .formatted(name, column.type()));
      } else if (!TypeConversion.isWidening(column.type(), oldColumn.type())) {
        notes.add(
            "any newer value of column %s that does not fit %s would prevent the revert; --allow-breaking rounds those that can be rounded"
                .formatted(name, oldColumn.type()));
      }
    }
    for (Column column : current.columns()) {
      Column oldColumn = old.findColumnById(column.id());
      ColumnAlias alias = column.alias();
      if (oldColumn != null && alias != null && !oldColumn.hasName(alias.name())) {
        notes.add(
            "the name %s of column %s.%s stops working"
                .formatted(alias.name(), table, oldColumn.name()));
      } else if (oldColumn == null) {
        notes.add(
            "values written to the added column %s.%s are discarded, which needs --allow-breaking"
                .formatted(table, column.name()));
      }
    }
  }
}
