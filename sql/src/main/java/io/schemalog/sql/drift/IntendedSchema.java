package io.schemalog.sql.drift;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnLineage;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.identity.ColumnConflict;
import io.schemalog.catalog.identity.ColumnCorrespondence;
import io.schemalog.catalog.identity.Lineages;
import io.schemalog.sql.ddl.render.DefinitionDiff;
import io.schemalog.sql.drift.ScriptMatcher.Item;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables that replayed scripts define, with their earlier states. Confined to one thread. */
public final class IntendedSchema {
  /** One state of a table. A new table's {@code previous} is the last that had its name, if any. */
  private record State(
      long id, List<String> names, TableDefinition definition, @Nullable State previous) {}

  /** The {@code result} of the rename of a table. */
  private record Rename(State result, int statementIndex) {}

  private final Map<String, State> tables = new TreeMap<>();
  private final Map<String, State> removedTables = new HashMap<>();

  /** For each statement, the new state of each name that it changed, or null if it removed it. */
  private final List<Map<String, @Nullable State>> statements = new ArrayList<>();

  private final List<Rename> renames = new ArrayList<>();

  /** Adds the effects of the next statement. */
  public void applyChanges(List<TableChange> changes) {
    Map<String, @Nullable State> states = new HashMap<>();
    for (TableChange change : changes) {
      State state = computeState(change);
      states.put(change.name(), state);
      if (change instanceof TableChange.Alter alter && alter.isRename()) {
        renames.add(new Rename(requireNonNull(state), statements.size()));
      }
    }
    applyStates(states, tables);
    statements.add(states);
  }

  /** Gives {@code table} an equal {@code definition} in another spelling. */
  public void replaceDefinition(String table, TableDefinition definition) {
    tables.computeIfPresent(
        table, (_, state) -> new State(state.id(), state.names(), definition, state.previous()));
  }

  public Set<String> getTableNames() {
    return tables.keySet();
  }

  public @Nullable TableDefinition findDefinition(String table) {
    State state = tables.get(table);
    return state == null ? null : state.definition();
  }

  /** Describes what {@code variant} has in addition to the intended table (+), and lacks (-). */
  public List<String> describeDifferences(TableDrift drift, TableDrift.Variant variant) {
    TableDefinition actual = variant.definition();
    TableDefinition intended = findDefinition(drift.table());
    if (actual == null || intended == null) {
      return actual == null ? List.of() : List.of("+ table, which is not in the intended schema");
    }
    List<String> lines = new ArrayList<>();
    try {
      TableDefinition target =
          TableRepair.alignIds(actual, intended, matchColumns(drift.table(), actual));
      lines.addAll(DefinitionDiff.describeById(target, actual));
    } catch (UnrepairableException e) {
      lines.addAll(DefinitionDiff.describeByName(intended, actual));
      lines.add("! " + e.getReason());
    }
    TableDefinition majority = requireNonNull(requireNonNull(drift.findMajority()).definition());
    for (ColumnConflict conflict : ColumnCorrespondence.between(actual, majority).getConflicts()) {
      lines.add("! " + conflict.describe());
    }
    return lines;
  }

  /** Returns the names of each table that the scripts rename, including those dropped since. */
  Stream<List<String>> listRenames() {
    return statements.stream()
        .flatMap(states -> states.values().stream())
        .flatMap(Stream::ofNullable)
        .map(State::names);
  }

  /**
   * Returns the intended name of each of a shard's {@code actual} tables that the scripts keep.
   *
   * @param names the names of {@code actual}, and all that renames connect with them
   */
  Map<String, String> matchTables(
      Set<String> names, Map<String, TableDefinition> actual, TableOrigins origins) {
    List<List<Item>> history = new ArrayList<>(List.of(List.of()));
    Map<String, State> current = new TreeMap<>();
    for (Map<String, @Nullable State> states : statements) {
      if (states.keySet().stream().anyMatch(names::contains)) {
        applyStates(states, current);
        current.keySet().retainAll(names);
        history.add(
            current.values().stream()
                .map(state -> createTableItem(state.id(), state.names(), state.definition()))
                .toList());
      }
    }
    Map<String, String> intendedNames =
        ScriptMatcher.matchItems(
            actual.entrySet().stream()
                .map(table ->
                    createTableItem(
                        -1, origins.getOrigin(table.getKey()).names(), table.getValue()))
                .toList(),
            history);
    intendedNames.forEach((name, target) -> {
      if (!name.equals(target)) {
        List<TableOrigins.Origin> others = new ArrayList<>(origins.dropped());
        actual.keySet().stream()
            .filter(other -> !other.equals(name))
            .map(origins::getOrigin)
            .forEach(others::add);
        requirePendingRenames(origins.getOrigin(name), requireNonNull(tables.get(target)), others);
      }
    });
    return intendedNames;
  }

  /**
   * Throws if a rename that {@code table} needs to become {@code target} has run on {@code others}.
   */
  private void requirePendingRenames(
      TableOrigins.Origin table, State target, List<TableOrigins.Origin> others) {
    List<List<String>> recorded = new ArrayList<>();
    others.forEach(other -> recorded.addAll(listRenamePairs(other.names())));
    List<List<String>> ownRenames = new ArrayList<>(listRenamePairs(table.names()));
    for (Rename rename : renames) {
      List<String> pair = listRenamePairs(rename.result().names()).getLast();
      if (rename.result().id() != target.id()) {
        recorded.remove(pair);
      } else if (!ownRenames.remove(pair)
          && recorded.contains(pair)
          && isNameReused(pair.getFirst(), rename)) {
        throw createRepeatedRenameError("table", pair.getFirst());
      }
    }
  }

  /**
   * Returns whether another table of the scripts takes the {@code name} that {@code rename} frees.
   */
  private boolean isNameReused(String name, Rename rename) {
    return statements.stream()
        .skip(rename.statementIndex())
        .flatMap(states -> Stream.ofNullable(states.get(name)))
        .anyMatch(state -> state.id() != rename.result().id());
  }

  private static List<List<String>> listRenamePairs(List<String> names) {
    return IntStream.range(1, names.size())
        .mapToObj(index -> names.subList(index - 1, index + 1))
        .toList();
  }

  private static UnrepairableException createRepeatedRenameError(String kind, String name) {
    return new UnrepairableException(
        "an earlier %s `%s` has already been renamed, so the file's rename may have run; run it yourself, or pass a dump as --file"
            .formatted(kind, name));
  }

  /** Returns the intended name of each column of {@code actual} that stays, all in lower case. */
  Map<String, String> matchColumns(String table, TableDefinition actual) {
    List<List<Item>> history = new ArrayList<>();
    for (State state = tables.get(table); state != null; state = state.previous()) {
      history.add(listColumnItems(state.definition(), state.id()));
    }
    Map<String, String> intendedNames =
        ScriptMatcher.matchItems(listColumnItems(actual, -1), history.reversed());
    intendedNames.forEach((name, target) -> {
      if (!name.equals(target)) {
        requireSameGeneration(
            requireNonNull(tables.get(table)), requireNonNull(actual.findColumn(name)), target);
        requireUnambiguousNames(
            history, Lineages.listNames(requireNonNull(actual.findColumn(name))), target);
      }
    });
    return intendedNames;
  }

  /**
   * Throws if a shard's column has {@code names} that the scripts' column {@code target} never had,
   * and that another column has had since {@code target} last used the current one, if it ever did.
   *
   * @param history the columns after each statement, newest first
   */
  private static void requireUnambiguousNames(
      List<List<Item>> history, List<String> names, String target) {
    long targetId =
        history.getFirst().stream()
            .filter(item -> item.getName().equals(target))
            .findFirst()
            .orElseThrow()
            .id();
    List<Item> uses =
        history.stream()
            .flatMap(List::stream)
            .filter(item -> item.getName().equals(names.getLast()))
            .toList();
    if (uses.stream().noneMatch(item -> item.id() == targetId && item.names().equals(names))
        && uses.stream()
            .takeWhile(item -> item.id() != targetId)
            .anyMatch(item -> item.names().equals(names))) {
      throw new UnrepairableException(
          "column `%s` may be another column of the file than `%s`; rename or drop it yourself, or pass a dump as --file"
              .formatted(names.getLast(), target));
    }
  }

  /**
   * Throws if {@code column} took a name later than the scripts' column {@code target} did, as
   * another column of the scripts does.
   */
  private static void requireSameGeneration(State table, Column column, String target) {
    Column intended = requireNonNull(table.definition().findColumn(target));
    for (String name : Lineages.listNames(intended)) {
      int generation = getFirstGeneration(intended, name);
      if (getFirstGeneration(column, name) > generation
          && Stream.iterate(table, Objects::nonNull, State::previous)
              .flatMap(state -> state.definition().columns().stream())
              .anyMatch(other -> getFirstGeneration(other, name) > generation)) {
        throw createRepeatedRenameError("column", name);
      }
    }
  }

  /** Returns -1 if {@code column} has never had {@code name}. */
  private static int getFirstGeneration(Column column, String name) {
    return column.lineage().formerNames().stream()
        .filter(former -> former.text().equals(name))
        .mapToInt(ColumnLineage.Name::generation)
        .findFirst()
        .orElse(column.name().equalsIgnoreCase(name) ? column.lineage().generation() : -1);
  }

  private @Nullable State computeState(TableChange change) {
    return switch (change) {
      case TableChange.Drop drop -> {
        // A table that only passes through the name does not hide a dropped one.
        if (requireNonNull(tables.get(drop.name())).names().getFirst().equals(drop.name())
            || !removedTables.containsKey(drop.name())) {
          removedTables.put(drop.name(), tables.get(drop.name()));
        }
        yield null;
      }
      case TableChange.Create create when create.expectedIndex() != TableChange.ABSENT ->
          tables.get(create.name());
      case TableChange.Create create ->
          new State(
              statements.size(),
              List.of(create.name()),
              create.definition(),
              removedTables.get(create.name()));
      case TableChange.Alter alter -> {
        State source = requireNonNull(tables.get(alter.sourceName()));
        List<String> names = new ArrayList<>(source.names());
        if (alter.isRename()) {
          names.add(alter.name());
        }
        yield new State(source.id(), names, alter.definition(), source);
      }
    };
  }

  private static void applyStates(Map<String, @Nullable State> states, Map<String, State> target) {
    states.forEach((name, state) -> target.compute(name, (_, _) -> state));
  }

  private static Item createTableItem(long id, List<String> names, TableDefinition definition) {
    return new Item(
        id,
        names,
        List.of(
            definition.columns().stream().map(Column::name).toList(), definition.columnTypes()));
  }

  private static List<Item> listColumnItems(TableDefinition definition, long tableId) {
    List<Item> items = new ArrayList<>();
    for (Column column : definition.columns()) {
      String predecessor = items.isEmpty() ? "" : items.getLast().getName();
      items.add(
          new Item(
              (tableId << Integer.SIZE) + column.id(),
              Lineages.listNames(column),
              List.of(column.type(), predecessor)));
    }
    return items;
  }
}
