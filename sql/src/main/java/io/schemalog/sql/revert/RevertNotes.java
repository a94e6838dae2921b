package io.schemalog.sql.revert;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnAlias;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.value.TypeConversion;
import java.util.ArrayList;
import java.util.List;

/** Names the data that undoing a change cannot bring back, or that it discards. */
final class RevertNotes {
  private RevertNotes() {}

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
            "newer values of column %s that do not fit %s prevent the revert; --allow-breaking rounds those that can be rounded"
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
