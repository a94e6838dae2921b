package io.schemalog.sql.breaking;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnDefault;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.value.CharacterSets;
import io.schemalog.catalog.value.TypeConversion;
import io.schemalog.sql.breaking.BreakingChange.Kind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Finds the parts of a resolved statement that an expand-then-contract rollout would not have. */
public final class BreakingChanges {
  private BreakingChanges() {}

  /** {@code changes} were resolved against {@code tables}. */
  public static List<BreakingChange> find(
      Map<String, TableVersion> tables, List<TableChange> changes) {
    List<BreakingChange> found = new ArrayList<>();
    Set<String> sourceNames = listSourceNames(changes);
    for (TableChange change : changes) {
      String table = change.name();
      switch (change) {
        case TableChange.Create create -> {
          if (create.expectedIndex() != TableChange.ABSENT) {
            found.add(new BreakingChange(Kind.TRUNCATE, "truncates table " + table));
          }
        }
        case TableChange.Drop _ -> {
          if (!sourceNames.contains(table)) {
            found.add(new BreakingChange(Kind.DROP, "drops table " + table));
          }
        }
        case TableChange.Alter alter -> {
          if (alter.isRename()) {
            String description = "renames table " + alter.sourceName() + " to " + table;
            found.add(new BreakingChange(Kind.RENAME, description));
          }
          TableDefinition old = requireNonNull(tables.get(alter.sourceName())).definition();
          compareDefinitions(table, old, alter.definition(), found);
        }
      }
    }
    return found;
  }

  /**
   * Passes {@code action} each table and column name that {@code changes} break or rename, also
   * where an alias keeps it working. The column is null if they affect the whole table.
   */
  public static void forEachAffected(
      Map<String, TableVersion> tables,
      List<TableChange> changes,
      BiConsumer<String, @Nullable String> action) {
    for (TableChange change : changes) {
      if (change instanceof TableChange.Alter alter) {
        TableDefinition old = requireNonNull(tables.get(alter.sourceName())).definition();
        List<BreakingChange> found = new ArrayList<>();
        findReorder(alter.name(), old, alter.definition(), found);
        WriteEffects.findChangedUniqueKeys(alter.name(), old, alter.definition(), found);
        if (alter.isRename()
            || !found.isEmpty()
            || alter.definition().columns().stream()
                .anyMatch(
                    column -> isRequired(column) && old.findColumnById(column.id()) == null)) {
          action.accept(alter.sourceName(), null);
        }
        for (Column column : old.columns()) {
          Column successor = alter.definition().findColumnById(column.id());
          if (successor != null && WriteEffects.changesOmittedValue(column, successor)) {
            // The statements that are affected are those that do not name the column.
            action.accept(alter.sourceName(), null);
          }
          listAffectedNames(column, successor)
              .forEach(name -> action.accept(alter.sourceName(), name));
        }
      } else if (change.expectedIndex() != TableChange.ABSENT) {
        action.accept(change.name(), null);
      }
    }
  }

  private static List<String> listAffectedNames(Column old, @Nullable Column current) {
    List<String> names =
        old.alias() == null ? List.of(old.name()) : List.of(old.name(), old.alias().name());
    if (current == null) {
      return names;
    } else if (current.equals(old)) {
      return List.of();
    }
    List<BreakingChange> found = new ArrayList<>();
    compareColumns(old.name(), old, current, found);
    if (found.stream().anyMatch(change -> change.kind() != Kind.RENAME)) {
      return names;
    }
    return names.stream()
        .filter(name ->
            !name.equals(current.name()) && (name.equals(old.name()) || !current.hasName(name)))
        .toList();
  }

  /** The names whose rows live on, under the same name or another. */
  static Set<String> listSourceNames(List<TableChange> changes) {
    Set<String> names = new HashSet<>();
    for (TableChange change : changes) {
      if (change instanceof TableChange.Alter alter) {
        names.add(alter.sourceName());
      }
    }
    return names;
  }

  private static void compareDefinitions(
      String table, TableDefinition old, TableDefinition current, List<BreakingChange> found) {
    for (Column oldColumn : old.columns()) {
      String name = table + "." + oldColumn.name();
      Column column = current.findColumnById(oldColumn.id());
      if (column == null) {
        found.add(new BreakingChange(Kind.DROP, "drops column " + name));
      } else if (!column.equals(oldColumn)) {
        compareColumns(name, oldColumn, column, found);
      }
    }
    findReorder(table, old, current, found);
    WriteEffects.findChangedUniqueKeys(table, old, current, found);
    MysqlEffects.describeTableChanges(table, old, current)
        .forEach(description -> found.add(new BreakingChange(Kind.CHANGED_EFFECT, description)));
    for (Column column : current.columns()) {
      if (isRequired(column) && old.findColumnById(column.id()) == null) {
        String description =
            "adds required column %s.%s (NOT NULL without a default)"
                .formatted(table, column.name());
        found.add(new BreakingChange(Kind.REQUIRED_COLUMN, description));
      }
    }
  }

  /** An INSERT without a column list, and a client that reads by position, rely on the order. */
  private static void findReorder(
      String table, TableDefinition old, TableDefinition current, List<BreakingChange> found) {
    Column previous = null;
    for (Column column : current.columns()) {
      int oldOrdinal = old.findOrdinalById(column.id());
      if (oldOrdinal < 0) {
        continue;
      }
      if (previous != null && oldOrdinal < old.findOrdinalById(previous.id())) {
        String description =
            "reorders the columns of table %s: %s moves before %s"
                .formatted(table, previous.name(), column.name());
        found.add(new BreakingChange(Kind.REORDER, description));
        return;
      }
      previous = column;
    }
  }

  private static void compareColumns(
      String name, Column old, Column current, List<BreakingChange> found) {
    // Even a change of case renames the field in change events.
    if (!old.name().equals(current.name()) && !old.name().equals(current.visibleName())) {
      found.add(
          new BreakingChange(Kind.RENAME, "renames column " + name + " to " + current.name()));
    } else if (old.alias() != null && current.alias() == null) {
      found.add(
          new BreakingChange(
              Kind.RENAME,
              "removes the alias %s of column %s".formatted(old.alias().name(), name)));
    }
    if (current.type().kind() == TypeKind.SPATIAL) {
      if (!containsGeometries(old.type(), current.type())) {
        String description = "restricts the geometry type or SRID of column " + name;
        found.add(new BreakingChange(Kind.NARROWING, description));
      }
    } else if (!TypeConversion.isWidening(old.type(), current.type())) {
      String description =
          "narrows column %s from %s to %s"
              .formatted(name, old.describeType(current), current.describeType(old));
      found.add(new BreakingChange(Kind.NARROWING, description));
    } else if (!canEncodeLabels(old.type(), current.type())) {
      String description =
          "may replace characters in the labels of column %s, from %s to %s"
              .formatted(name, old.describeType(current), current.describeType(old));
      found.add(new BreakingChange(Kind.NARROWING, description));
    } else if (hasFixedScale(old.type()) && !hasFixedScale(current.type())) {
      String description =
          "removes the scale by which column %s is compared and displayed, from %s to %s"
              .formatted(name, old.describeType(current), current.describeType(old));
      found.add(new BreakingChange(Kind.CHANGED_EFFECT, description));
    } else if (!current.type().containsLabelsInOrder(old.type())) {
      // ORDER BY sorts by label number, so the results of old and new shards cannot be merged.
      found.add(new BreakingChange(Kind.REORDER, "reorders the labels of column " + name));
    } else if (isComparable(old) && !isComparable(current)) {
      String description =
          "gives column %s a collation in which queries cannot compare it".formatted(name);
      found.add(new BreakingChange(Kind.NARROWING, description));
    } else if (isComparable(old)
        && !Objects.equals(old.type().findCollator(), current.type().findCollator())) {
      String description =
          "changes which values of column %s are equal, from %s to %s"
              .formatted(name, old.describeType(current), current.describeType(old));
      found.add(new BreakingChange(Kind.NARROWING, description));
    }
    if (old.nullable() && !current.nullable()) {
      found.add(new BreakingChange(Kind.NARROWING, "narrows column " + name + " to NOT NULL"));
    } else if (isRequired(current) && !isRequired(old)) {
      String description = "makes column " + name + " required by removing its default";
      found.add(new BreakingChange(Kind.REQUIRED_COLUMN, description));
    } else if (!isRequired(old)) {
      WriteEffects.findChangedDefault(name, old, current, found);
    }
    WriteEffects.findChangedOnUpdate(name, old, current, found);
    String mysqlChange = MysqlEffects.describeColumnChange(name, old, current);
    if (mysqlChange != null) {
      found.add(new BreakingChange(Kind.CHANGED_EFFECT, mysqlChange));
    }
  }

  /** The length of a spatial type is 0 if it accepts every SRID. */
  private static boolean containsGeometries(ColumnType source, ColumnType target) {
    return source.kind() == TypeKind.SPATIAL
        && (target.labels().equals(source.labels()) || target.labels().contains("geometry"))
        && (target.length() == source.length() || target.length() == 0);
  }

  /** MySQL stores "?" for a character that the new character set lacks, also in strict mode. */
  private static boolean canEncodeLabels(ColumnType source, ColumnType target) {
    Collation from = source.collation();
    Collation to = target.collation();
    if (from == null || to == null || from.charset().equals(to.charset())) {
      return true;
    }
    try {
      return CharacterSets.canEncode(String.join("", source.labels()), to.charset());
    } catch (SqlException _) {
      // Only the ASCII characters of the new character set are known.
      return false;
    }
  }

  private static boolean hasFixedScale(ColumnType type) {
    return (type.kind() == TypeKind.FLOAT || type.kind() == TypeKind.DOUBLE) && type.length() > 0;
  }

  private static boolean isComparable(Column column) {
    Collation collation = column.type().collation();
    return collation == null || collation.isComparable();
  }

  private static boolean isRequired(Column column) {
    return column.defaultValue().equals(ColumnDefault.NONE)
        && !column.autoIncrement()
        && column.generation() == null;
  }
}
