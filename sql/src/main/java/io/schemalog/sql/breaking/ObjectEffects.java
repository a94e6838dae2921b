package io.schemalog.sql.breaking;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.StoredObject;
import io.schemalog.catalog.TableVersion;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the stored objects that can fail once the tables {@code before} have become {@code after}.
 * An object counts as using a column if its body has the names of both the table and the column.
 */
public record ObjectEffects(Map<String, TableVersion> before, Map<String, TableVersion> after) {
  /**
   * Returns a verb phrase for each table or column whose change affects one of {@code objects}, and
   * one if {@code missingGrants} may hide an affected object.
   */
  public List<String> describeEffects(List<StoredObject> objects, List<String> missingGrants) {
    Set<String> effects = new LinkedHashSet<>();
    for (StoredObject object : objects) {
      ObjectBody body = new ObjectBody(object.body());
      before.forEach((table, version) -> {
        List<String> subjects = new ArrayList<>();
        if (body.containsName(table)) {
          subjects.addAll(listChangesByName(body, table, version));
        }
        TableVersion successor =
            table.equals(object.triggerTable()) ? findSuccessor(table, version) : null;
        if (successor != null) {
          subjects.addAll(listRemovedColumns(body, table, version, successor));
        }
        subjects.forEach(subject ->
            effects.add("%s, which the %s uses".formatted(subject, object.description())));
      });
    }
    if (!missingGrants.isEmpty() && removesNames()) {
      effects.add(
          "removes a name that a view, trigger, routine or event may use; to have them checked, run "
              + String.join("; ", missingGrants));
    }
    return List.copyOf(effects);
  }

  /** Returns whether the name of a table or column ceases to exist. */
  private boolean removesNames() {
    return before.entrySet().stream()
        .anyMatch(table -> {
          TableVersion namesake = after.get(table.getKey());
          TableVersion successor = findSuccessor(table.getKey(), table.getValue());
          return namesake == null
              || Stream.of(namesake, successor == null ? namesake : successor)
                  .anyMatch(other -> !listRemovedNames(table.getValue(), other).isEmpty());
        });
  }

  private List<String> listChangesByName(ObjectBody body, String table, TableVersion version) {
    TableVersion namesake = after.get(table);
    if (namesake == null) {
      return List.of("removes table " + table);
    }
    List<String> changes = new ArrayList<>(listRemovedColumns(body, table, version, namesake));
    if (movesColumns(version, namesake) && body.usesPositions(table)) {
      changes.add("changes the column positions of table " + table);
    }
    return changes;
  }

  /** A trigger follows its table's renames, and is dropped with it. */
  private @Nullable TableVersion findSuccessor(String table, TableVersion version) {
    TableVersion namesake = after.get(table);
    return namesake != null && namesake.tableId() == version.tableId()
        ? namesake
        : after.values().stream()
            .filter(other -> other.tableId() == version.tableId())
            .findFirst()
            .orElse(namesake);
  }

  private static List<String> listRemovedColumns(
      ObjectBody body, String table, TableVersion source, TableVersion target) {
    return listRemovedNames(source, target).stream()
        .filter(body::containsName)
        .map(column -> "removes column " + table + "." + column)
        .toList();
  }

  private static List<String> listRemovedNames(TableVersion source, TableVersion target) {
    return source.definition().columns().stream()
        .map(Column::name)
        .filter(name -> target.definition().findColumn(name) == null)
        .toList();
  }

  private static boolean movesColumns(TableVersion source, TableVersion target) {
    List<Column> oldColumns = listVisibleColumns(source);
    List<Column> newColumns = listVisibleColumns(target);
    return oldColumns.size() != newColumns.size()
        || IntStream.range(0, oldColumns.size())
            .anyMatch(ordinal ->
                oldColumns.get(ordinal).id() != newColumns.get(ordinal).id()
                    && !oldColumns.get(ordinal).hasName(newColumns.get(ordinal).name()));
  }

  private static List<Column> listVisibleColumns(TableVersion version) {
    return version.definition().columns().stream().filter(column -> !column.invisible()).toList();
  }
}
