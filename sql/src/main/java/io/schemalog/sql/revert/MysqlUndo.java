package io.schemalog.sql.revert;

import static io.schemalog.sql.ddl.render.SqlText.quoteIdentifier;
import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.sql.ddl.ConstraintListBuilder;
import io.schemalog.sql.ddl.render.AlterClauses;
import io.schemalog.sql.ddl.render.DefinitionParts;
import io.schemalog.sql.ddl.render.PartFormatter;
import io.schemalog.sql.ddl.syntax.ForeignKeySpec;
import io.schemalog.sql.ddl.syntax.StoredExpression;
import io.schemalog.sql.revert.TableTimeline.Step;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a revert adds for MySQL's tables: their constraints, and undoing in one statement.
 *
 * <p>MySQL renames generated constraint names with their table, and makes a foreign key follow the
 * renames of its tables and columns. So constraints are matched without the table's name, and two
 * foreign keys that match count as equal.
 */
final class MysqlUndo {
  private MysqlUndo() {}

  /** Returns the constraints of {@code current} without the change from {@code before}. */
  static List<Constraint> mergeConstraints(
      String table, TableDefinition before, TableDefinition after, TableDefinition current) {
    Map<String, Constraint> originals = mapConstraints(before);
    Map<String, Constraint> changed = mapConstraints(after);
    Map<String, Constraint> merged = mapConstraints(current);
    Set<String> keys = new TreeSet<>(originals.keySet());
    keys.addAll(changed.keySet());
    for (String key : keys) {
      Constraint original = originals.get(key);
      Constraint actual = merged.get(key);
      if (Objects.equals(changed.get(key), actual) && !isSame(original, actual)) {
        merged.compute(key, (_, _) -> original);
      } else if (!isSame(original, changed.get(key)) && !isSame(original, actual)) {
        throw new RevertConflict("the " + key + " of table " + table + " was changed again");
      }
    }
    return ConstraintListBuilder.sortConstraints(merged.values().stream());
  }

  /** MySQL cannot drop a foreign key and add another of its name in one statement. */
  static void requireNoReplacedForeignKey(TableTimeline timeline, TableDefinition current) {
    for (Step step : timeline.listOwnSteps()) {
      if (step.before() != null && step.after() != null) {
        Map<String, Constraint> dropped = mapConstraints(step.before().definition());
        dropped.keySet().removeAll(mapConstraints(step.after().definition()).keySet());
        dropped.keySet().retainAll(mapConstraints(current).keySet());
        dropped.values().removeIf(constraint -> constraint.kind() != Constraint.Kind.FOREIGN_KEY);
        for (Constraint key : dropped.values()) {
          throw new RevertConflict(
              "MySQL cannot restore the replaced foreign key %s of table %s in one statement; roll out that DDL yourself"
                  .formatted(key.name(), step.before().name()));
        }
      }
    }
  }

  /** An expression or a foreign key has names, which a later change can give to other columns. */
  static void requireSameInputs(
      String table, TableDefinition before, TableDefinition current, TableDefinition merged) {
    List<String> restored = new ArrayList<>(StoredExpression.listSql(merged));
    restored.removeAll(StoredExpression.listSql(current));
    Stream<Column> inputs =
        Stream.concat(
            restored.stream()
                .flatMap(sql -> StoredExpression.parse(sql).listColumns(before).stream()),
            listMissing(merged, current).stream()
                .filter(constraint -> constraint.kind() == Constraint.Kind.FOREIGN_KEY)
                .flatMap(key -> ForeignKeySpec.parse(key.sql()).columns().stream())
                .flatMap(name -> Stream.ofNullable(before.findColumn(name))));
    for (Column input : inputs.toList()) {
      Column namesake = merged.findColumn(input.name());
      if (namesake == null || namesake.id() != input.id()) {
        throw new RevertConflict(
            "column %s of table %s, which a restored expression or foreign key reads, was renamed, dropped or replaced"
                .formatted(input.name(), table));
      }
    }
  }

  /**
   * Keeps the order of {@code groups}, except that a foreign key is dropped before its parent is
   * changed, and added after its parent is restored. A name is still freed before it is taken.
   */
  static <G> List<G> orderByForeignKeys(List<G> groups, Function<G, List<TableUndo>> undos) {
    Map<String, List<Integer>> releasingGroups = new HashMap<>();
    Map<String, Integer> groupsBySource = new HashMap<>();
    Map<String, Integer> groupsByTarget = new HashMap<>();
    for (int index = 0; index < groups.size(); index++) {
      for (TableUndo undo : undos.apply(groups.get(index))) {
        groupsBySource.put(findSourceName(undo), index);
        groupsByTarget.put(Objects.toString(undo.targetName(), ""), index);
        for (String parent : listParents(findSourceDefinition(undo), undo.targetDefinition())) {
          releasingGroups.computeIfAbsent(parent, _ -> new ArrayList<>()).add(index);
        }
      }
    }
    List<List<Integer>> predecessors = new ArrayList<>();
    for (G group : groups) {
      List<Integer> indexes = new ArrayList<>();
      for (TableUndo undo : undos.apply(group)) {
        indexes.addAll(releasingGroups.getOrDefault(findSourceName(undo), List.of()));
        Stream.concat(
                Stream.ofNullable(undo.targetName()).map(groupsBySource::get),
                listParents(undo.targetDefinition(), findSourceDefinition(undo)).stream()
                    .map(groupsByTarget::get))
            .filter(Objects::nonNull)
            .forEach(indexes::add);
      }
      predecessors.add(indexes);
    }
    List<Integer> order = new ArrayList<>();
    BitSet visited = new BitSet();
    for (int index = 0; index < groups.size(); index++) {
      addAfterPredecessors(index, predecessors, visited, order);
    }
    return order.stream().map(groups::get).toList();
  }

  private static void addAfterPredecessors(
      int index, List<List<Integer>> predecessors, BitSet visited, List<Integer> order) {
    if (!visited.get(index)) {
      visited.set(index);
      predecessors
          .get(index)
          .forEach(other -> addAfterPredecessors(other, predecessors, visited, order));
      order.add(index);
    }
  }

  /** Returns the parents of those foreign keys of {@code table} that {@code other} lacks. */
  private static List<String> listParents(
      @Nullable TableDefinition table, @Nullable TableDefinition other) {
    List<Constraint> constraints =
        table == null ? List.of() : other == null ? table.constraints() : listMissing(table, other);
    return constraints.stream()
        .filter(constraint -> constraint.kind() == Constraint.Kind.FOREIGN_KEY)
        .map(constraint -> ForeignKeySpec.parse(constraint.sql()).parent().name())
        .toList();
  }

  /** Returns the empty string, which is no table's name, for a table that is recreated. */
  private static String findSourceName(TableUndo undo) {
    return undo.source() == null ? "" : undo.source().name();
  }

  private static @Nullable TableDefinition findSourceDefinition(TableUndo undo) {
    return undo.source() == null ? null : undo.source().definition();
  }

  /**
   * Returns the clauses of the statement that turns {@code from} into {@code to}. Other clauses
   * keep {@code implicitIndexes}.
   */
  static List<String> listClauses(
      TableDefinition from,
      TableDefinition to,
      PartFormatter formatter,
      List<IndexDefinition> implicitIndexes) {
    List<String> clauses =
        new ArrayList<>(
            AlterClauses.listClauses(
                from, declareImplicitIndexes(from, to, implicitIndexes), formatter));
    List<Constraint> dropped = new ArrayList<>(listMissing(from, to));
    List<Constraint> added = new ArrayList<>(listMissing(to, from));
    mapConstraints(to)
        .forEach((key, check) -> {
          if (check.kind() == Constraint.Kind.CHECK
              && !added.contains(check)
              && formatter.isRedefined(DefinitionParts.formatName(check))) {
            dropped.add(requireNonNull(mapConstraints(from).get(key)));
            added.add(check);
          }
        });
    for (Constraint constraint : dropped) {
      String quoted = quoteIdentifier(constraint.name());
      clauses.addFirst(
          switch (constraint.kind()) {
            case FOREIGN_KEY -> "DROP FOREIGN KEY " + quoted;
            case CHECK -> "DROP CHECK " + quoted;
            // A later ENGINE option overrides this one.
            case ENGINE -> "ENGINE=InnoDB";
          });
    }
    for (Constraint constraint : added) {
      clauses.add(
          constraint.kind() == Constraint.Kind.ENGINE
              ? constraint.sql()
              : "ADD " + formatter.formatConstraint(constraint));
    }
    return clauses;
  }

  /**
   * An added foreign key would replace an index that MySQL once created for it with one of the
   * key's own name. Returns {@code to} with those indexes declared, so that they stay.
   */
  private static TableDefinition declareImplicitIndexes(
      TableDefinition from, TableDefinition to, List<IndexDefinition> excluded) {
    List<IndexDefinition> indexes = new ArrayList<>(to.indexes());
    for (Constraint key : listMissing(to, from)) {
      Column first =
          key.kind() == Constraint.Kind.FOREIGN_KEY
              ? to.findColumn(ForeignKeySpec.parse(key.sql()).columns().getFirst())
              : null;
      indexes.replaceAll(index ->
          first != null
                  && !excluded.contains(index)
                  && index.parts().getFirst().columnId() == first.id()
                  && !(index.name().equals(key.name()) && index.visible())
              ? index.withOrigin(IndexDefinition.Origin.USER)
              : index);
    }
    return TableDefinition.of(
        to.columns(), indexes, to.constraints(), to.collation(), to.comment());
  }

  static List<Constraint> listMissing(TableDefinition table, TableDefinition other) {
    Map<String, Constraint> constraints = mapConstraints(table);
    Map<String, Constraint> others = mapConstraints(other);
    constraints.entrySet().removeIf(entry -> isSame(entry.getValue(), others.get(entry.getKey())));
    return List.copyOf(constraints.values());
  }

  private static boolean isSame(@Nullable Constraint first, @Nullable Constraint second) {
    return (first == null || second == null)
        ? Objects.equals(first, second)
        : first.kind() == Constraint.Kind.FOREIGN_KEY || first.sql().equals(second.sql());
  }

  private static Map<String, Constraint> mapConstraints(TableDefinition table) {
    Map<String, Constraint> constraints = new TreeMap<>();
    for (Constraint constraint : table.constraints()) {
      String name = constraint.name().replaceFirst("^.*(_(?:ibfk|chk)_\\d+)$", "$1");
      String key =
          (constraint.kind() + " " + name)
              .replace("_KEY ", " KEY ")
              .strip()
              .toLowerCase(Locale.ROOT);
      // A name that the user chose can have the suffix of a generated one.
      constraints.put(constraints.containsKey(key) ? constraint.name() : key, constraint);
    }
    return constraints;
  }
}
