package io.schemalog.sql.ddl;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.sql.ddl.syntax.ForeignKeySpec;
import io.schemalog.sql.parser.TableName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** MySQL makes a foreign key follow the renames of its parent. */
public final class ParentRenames {
  private ParentRenames() {}

  /**
   * Makes foreign keys follow the tables and columns that {@code changes} rename, and adds a change
   * for each further table that has such a key. A key without parent columns gets those of its
   * tracked parent's primary key.
   *
   * @param parentMapper gives a parent as written its stored name
   * @param nameMapper gives the name of a changed table as a parent
   * @param foreignMapper updates a key whose parent is in another database; null if none can change
   */
  public static void updateReferences(
      List<TableChange> changes,
      Function<String, @Nullable TableVersion> tables,
      Supplier<Set<String>> tableNames,
      UnaryOperator<TableName> parentMapper,
      Function<String, TableName> nameMapper,
      @Nullable UnaryOperator<ForeignKeySpec> foreignMapper) {
    Map<String, TableChange.Alter> altersBySource = new HashMap<>();
    Map<String, TableDefinition> changed = new HashMap<>();
    for (TableChange change : changes) {
      if (change instanceof TableChange.Alter alter) {
        altersBySource.put(alter.sourceName(), alter);
        changed.put(alter.name(), alter.definition());
      } else if (change instanceof TableChange.Create create) {
        changed.put(create.name(), create.definition());
      }
    }
    UnaryOperator<ForeignKeySpec> mapper =
        key -> {
          TableName parent = parentMapper.apply(key.parent());
          boolean isTracked = parent.database() == null;
          if (!isTracked && foreignMapper != null) {
            return foreignMapper.apply(key);
          }
          TableChange.Alter alter = isTracked ? altersBySource.get(parent.name()) : null;
          TableVersion version = isTracked ? tables.apply(parent.name()) : null;
          TableDefinition before = version == null ? null : version.definition();
          TableDefinition after =
              alter != null
                  ? alter.definition()
                  : isTracked && changed.containsKey(parent.name())
                      ? changed.get(parent.name())
                      : before;
          return new ForeignKeySpec(
              key.columns(),
              alter == null ? parent : nameMapper.apply(alter.name()),
              key.parentColumns().isEmpty() && after != null
                  ? after.primaryKeyOrdinals().stream()
                      .map(ordinal -> after.columns().get(ordinal).name())
                      .toList()
                  : key.parentColumns().stream()
                      .map(name -> findNewName(name, before, after))
                      .toList(),
              key.actions());
        };
    changes.replaceAll(change -> mapForeignKeys(change, mapper));
    if (foreignMapper != null
        || altersBySource.values().stream().anyMatch(alter -> renamesAnything(alter, tables))) {
      Map<String, TableDefinition> children = new TreeMap<>();
      tableNames
          .get()
          .forEach(name -> {
            TableDefinition definition = requireNonNull(tables.apply(name)).definition();
            TableDefinition mapped = mapForeignKeys(definition, mapper);
            if (!mapped.equals(definition)) {
              children.put(name, mapped);
            }
          });
      changes.forEach(change -> children.remove(change.name()));
      children.forEach((name, definition) ->
          changes.add(
              new TableChange.Alter(
                  name, requireNonNull(tables.apply(name)).index(), name, definition, List.of())));
    }
  }

  /** Applies {@code mapper} to the foreign keys of the definition that {@code change} leaves. */
  public static TableChange mapForeignKeys(
      TableChange change, UnaryOperator<ForeignKeySpec> mapper) {
    return switch (change) {
      case TableChange.Create(String name, long index, TableDefinition definition, _) ->
          new TableChange.Create(name, index, mapForeignKeys(definition, mapper));
      case TableChange.Alter alter ->
          new TableChange.Alter(
              alter.name(),
              alter.expectedIndex(),
              alter.sourceName(),
              mapForeignKeys(alter.definition(), mapper),
              alter.fillValues());
      case TableChange.Drop drop -> drop;
    };
  }

  private static boolean renamesAnything(
      TableChange.Alter alter, Function<String, @Nullable TableVersion> tables) {
    TableDefinition before = requireNonNull(tables.apply(alter.sourceName())).definition();
    return alter.isRename()
        || before.columns().stream()
            .anyMatch(column ->
                !findNewName(column.name(), before, alter.definition()).equals(column.name()));
  }

  private static TableDefinition mapForeignKeys(
      TableDefinition definition, UnaryOperator<ForeignKeySpec> mapper) {
    return definition.withConstraints(
        definition.constraints().stream()
            .map(constraint -> ConstraintListBuilder.mapForeignKey(constraint, mapper))
            .toList());
  }

  private static String findNewName(
      String name, @Nullable TableDefinition before, @Nullable TableDefinition after) {
    if (after == null) {
      return name;
    }
    Column old = before == null ? null : before.findColumn(name);
    Column column = old == null ? after.findColumn(name) : after.findColumnById(old.id());
    return column == null ? name : column.name();
  }
}
