package io.schemalog.sql.breaking;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnDefault;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.IndexDefinition.KeyPart;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.value.TypeConversion;
import io.schemalog.catalog.value.ValueText;
import io.schemalog.sql.breaking.BreakingChange.Kind;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds the changes after which an existing write still succeeds, but stores something else. */
final class WriteEffects {
  private WriteEffects() {}

  /** Returns whether a write that does not name the column had one effect and now has another. */
  static boolean changesOmittedValue(Column old, Column current) {
    return old.onUpdateCurrentTimestamp() != current.onUpdateCurrentTimestamp()
        || ((old.autoIncrement() || !old.defaultValue().equals(ColumnDefault.NONE))
            && !hasSameDefault(old, current));
  }

  static void findChangedDefault(
      String name, Column old, Column current, List<BreakingChange> found) {
    if (!hasSameDefault(old, current)) {
      String description =
          "changes the default of column %s from %s to %s"
              .formatted(name, describeDefault(old), describeDefault(current));
      found.add(new BreakingChange(Kind.CHANGED_EFFECT, description));
    }
  }

  static void findChangedOnUpdate(
      String name, Column old, Column current, List<BreakingChange> found) {
    if (old.onUpdateCurrentTimestamp() != current.onUpdateCurrentTimestamp()) {
      String format =
          current.onUpdateCurrentTimestamp()
              ? "adds ON UPDATE CURRENT_TIMESTAMP to column %s"
              : "removes ON UPDATE CURRENT_TIMESTAMP from column %s";
      found.add(new BreakingChange(Kind.CHANGED_EFFECT, format.formatted(name)));
    }
  }

  /** A key counts as removed or added unless a key of the other definition implies it. */
  static void findChangedUniqueKeys(
      String table, TableDefinition old, TableDefinition current, List<BreakingChange> found) {
    for (IndexDefinition key : old.indexes()) {
      if (key.isUnique() && current.indexes().stream().noneMatch(other -> implies(other, key))) {
        String description =
            "removes the unique key %s of table %s, so that upserts can insert duplicates"
                .formatted(key.name(), table);
        found.add(new BreakingChange(Kind.CHANGED_EFFECT, description));
      }
    }
    for (IndexDefinition key : current.indexes()) {
      if (key.isUnique()
          && old.indexes().stream().noneMatch(other -> implies(other, key))
          && key.parts().stream()
              .noneMatch(
                  part -> isNullInExistingWrites(current.findColumnById(part.columnId()), old))) {
        String description =
            "adds the unique key %s to table %s, so that an upsert can update another row instead of inserting"
                .formatted(key.name(), table);
        found.add(new BreakingChange(Kind.CHANGED_EFFECT, description));
      }
    }
  }

  /** No existing statement names an added column, and a key that has a NULL is no duplicate. */
  static boolean isNullInExistingWrites(@Nullable Column column, TableDefinition old) {
    return column != null
        && column.generation() == null
        && old.findColumnById(column.id()) == null
        && column.defaultValue() instanceof ColumnDefault.Null;
  }

  private static boolean implies(IndexDefinition index, IndexDefinition key) {
    return index.isUnique()
        && index.parts().stream()
            .allMatch(part -> key.parts().stream().anyMatch(other -> isPrefixOf(part, other)));
  }

  private static boolean isPrefixOf(KeyPart part, KeyPart other) {
    return part.columnId() == other.columnId()
        && Objects.equals(part.expression(), other.expression())
        && (other.prefixLength() == 0
            || (part.prefixLength() != 0 && part.prefixLength() <= other.prefixLength()));
  }

  private static boolean hasSameDefault(Column old, Column current) {
    if (old.defaultValue() instanceof ColumnDefault.Literal before
        && current.defaultValue() instanceof ColumnDefault.Literal after) {
      try {
        return Objects.deepEquals(
            after.value(),
            TypeConversion.convert(before.value(), old.type(), current.type(), old.name()));
      } catch (SqlException _) {
        return false;
      }
    }
    return old.autoIncrement()
        ? current.autoIncrement()
        : old.defaultValue().equals(current.defaultValue());
  }

  private static String describeDefault(Column column) {
    return column.autoIncrement()
        ? "AUTO_INCREMENT"
        : switch (column.defaultValue()) {
          case ColumnDefault.None _ -> "none";
          case ColumnDefault.Null _ -> "NULL";
          case ColumnDefault.CurrentTimestamp _ -> "CURRENT_TIMESTAMP";
          case ColumnDefault.Expression expression -> expression.sql();
          case ColumnDefault.Literal literal ->
              "'" + ValueText.format(literal.value(), column.type()) + "'";
        };
  }
}
