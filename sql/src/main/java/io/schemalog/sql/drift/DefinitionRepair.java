package io.schemalog.sql.drift;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnLineage;
import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.identity.Lineages;
import io.schemalog.catalog.identity.TableEquivalence;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.ddl.ZonedDefaults;
import io.schemalog.sql.ddl.render.DefinitionDiff;
import io.schemalog.sql.ddl.syntax.ForeignKeySpec;
import io.schemalog.sql.ddl.text.TableText;
import io.schemalog.sql.drift.RepairPlanner.Shard;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gives one table its intended definition on all shards. Confined to one thread. */
final class DefinitionRepair {
  /**
   * What the repair of one shard depends on, and most shards share.
   *
   * @param current the shards' definitions at that point of the script, on which the lineage of a
   *     renamed column depends
   * @param hasCommonRollout whether a rollout shows that the table is the majority's
   * @param separateAdditions the column names that it and the majority have added separately
   */
  private record Source(
      @Nullable TableDefinition definition,
      boolean isSameTable,
      boolean hasCommonRollout,
      Set<String> separateAdditions,
      Set<TableDefinition> current) {}

  private final String table;
  private final NavigableMap<Integer, Shard> shards;

  /** Each shard with all of its tables, before the repair. */
  private final Map<Integer, Shard> wholeShards;

  private final @Nullable IntendedSchema schema;
  private final DdlRules rules;
  private final RepairScript script;
  private final @Nullable MysqlTables mysql;
  private final Map<TableDefinition, Integer> shardCounts = new HashMap<>();
  private final List<TableDefinition> definitions;

  /** Equivalent definitions, which can still differ in their ids and lineages. */
  private final Set<TableDefinition> majorityDefinitions = new LinkedHashSet<>();

  private final Set<TableDefinition> results = new HashSet<>();
  private final Map<Source, TableRepair> repairs = new HashMap<>();

  /** Without a file, the shard whose table is copied. */
  private int referenceShard;

  DefinitionRepair(
      String table,
      NavigableMap<Integer, Shard> shards,
      Map<Integer, Shard> wholeShards,
      @Nullable IntendedSchema schema,
      DdlRules rules,
      RepairScript script,
      @Nullable MysqlTables mysql) {
    this.mysql = mysql;
    this.table = table;
    this.shards = shards;
    this.wholeShards = wholeShards;
    this.schema = schema;
    this.rules = rules;
    this.script = script;
    wholeShards.values().forEach(shard -> countShards(shard.tables().get(table), 1));
    this.definitions =
        shards.values().stream()
            .flatMap(shard -> Stream.ofNullable(shard.tables().get(table)))
            .distinct()
            .toList();
  }

  /** Throws an {@link UnrepairableException} if the intended definition is in doubt. */
  void repairShards() {
    if (schema != null) {

      shards.forEach((number, shard) ->
          repairShard(number, shard, schema.findDefinition(table), false, false, Set.of()));
      return;
    }
    TableDrift drift =
        TableDrift.compareShards(table, shards, (shard, _) -> shard.tables().get(table));
    if (drift.variants().size() <= 1) {
      return;
    }
    List<Integer> majorityNumbers = requireNonNull(drift.findMajority()).shards();
    List<Shard> majority = majorityNumbers.stream().map(shards::get).toList();
    referenceShard = majorityNumbers.getFirst();
    majority.forEach(shard -> majorityDefinitions.add(shard.tables().get(table)));
    results.addAll(majorityDefinitions);
    // The majority may agree in names only, which another shard's definition can reveal.
    majorityDefinitions.forEach(definition -> matchColumns(definition, false));
    TableOrigins.Origin origin =
        majority.stream()
            .map(shard -> shard.origins().getOrigin(table))
            .min(Comparator.comparing(TableOrigins.Origin::hasGap))
            .orElseThrow();
    shards.forEach((number, shard) ->
        repairShard(
            number,
            shard,
            majorityDefinitions.iterator().next(),
            !origin.hasGap()
                && !shard.origins().getOrigin(table).hasGap()
                && shard.origins().getOrigin(table).hasCommonPast(origin),
            shard.origins().getOrigin(table).hasCommonRollout(origin),
            shard.origins().getOrigin(table).listSeparateAdditions(origin)));
  }

  private void repairShard(
      int number,
      Shard shard,
      @Nullable TableDefinition intended,
      boolean isSameTable,
      boolean hasCommonRollout,
      Set<String> separateAdditions) {
    TableDefinition actual = shard.tables().get(table);
    // Until the script reaches a shard's renames, the name can belong to another table there.
    countShards(requireNonNull(wholeShards.get(number)).tables().get(table), -1);
    countShards(actual, 1);
    try {
      if (intended == null) {
        script.dropTables(number, actual == null ? List.of() : List.of(table));
        return;
      }
      TableRepair repair =
          repairs.computeIfAbsent(
              new Source(
                  actual == null ? null : followParentRenames(actual, intended),
                  isSameTable,
                  isSameTable && hasCommonRollout,
                  separateAdditions,
                  Set.copyOf(shardCounts.keySet())),
              source -> computeRepair(source, intended));
      List<String> statements =
          mysql == null || repair.statements().isEmpty()
              ? repair.statements()
              : new MysqlRepair(mysql, number, table, getCurrentName(shard), actual, repair)
                  .createStatements(() -> readIntendedText(mysql)).stream()
                      .map(sql -> ZonedDefaults.addOffsets(sql, repair.result()))
                      .toList();
      script.addStatements(number, repair.losses(), statements);
      countShards(actual, -1);
      countShards(repair.result(), 1);
    } catch (UnrepairableException e) {
      script.addOmission(number, List.of(table), e.getReason());
    }
  }

  private TableText readIntendedText(MysqlTables source) {
    return schema != null
        ? source.replayTable(table)
        : source.getText(
            referenceShard, getCurrentName(requireNonNull(shards.get(referenceShard))));
  }

  /** Returns the table's name before the renames of the repair. */
  private String getCurrentName(Shard shard) {
    return shard.origins().getOrigin(table).names().getLast();
  }

  /**
   * Returns {@code actual} with the foreign keys that it has once its parents have their intended
   * names.
   */
  private TableDefinition followParentRenames(TableDefinition actual, TableDefinition intended) {
    List<Constraint> constraints = new ArrayList<>(actual.constraints());
    for (Constraint key : intended.constraints()) {
      constraints.replaceAll(old ->
          (key.kind() == Constraint.Kind.FOREIGN_KEY
                  && old.kind() == key.kind()
                  && old.name().equals(key.name())
                  && !old.equals(key)
                  && isRenamedReference(
                      ForeignKeySpec.parse(old.sql()), ForeignKeySpec.parse(key.sql())))
              ? key
              : old);
    }
    return actual.withConstraints(constraints);
  }

  private boolean isRenamedReference(ForeignKeySpec old, ForeignKeySpec key) {
    String name = key.parent().name();
    BiPredicate<@Nullable TableDefinition, List<String>> hadOldNames =
        (parent, tableNames) ->
            parent != null
                && tableNames.getLast().equals(name)
                && tableNames.contains(old.parent().name())
                && IntStream.range(0, key.parentColumns().size())
                    .allMatch(index -> {
                      Column column = parent.findColumn(key.parentColumns().get(index));
                      return column != null
                          && Lineages.listNames(column).stream()
                              .anyMatch(old.parentColumns().get(index)::equalsIgnoreCase);
                    });
    return old.columns().equals(key.columns())
        && old.actions().equals(key.actions())
        && old.parentColumns().size() == key.parentColumns().size()
        && old.parent().database() == null
        && key.parent().database() == null
        && (schema != null
            ? schema
                .listRenames()
                .anyMatch(names -> hadOldNames.test(schema.findDefinition(name), names))
            : wholeShards.values().stream()
                .anyMatch(shard ->
                    shard.tables().containsKey(name)
                        && hadOldNames.test(
                            shard.tables().get(name), shard.origins().getOrigin(name).names())));
  }

  private TableRepair computeRepair(Source source, TableDefinition intended) {
    TableDefinition actual = source.definition();
    Map<String, String> columnNames =
        actual == null ? Map.of() : matchColumns(actual, source.isSameTable());
    TableRepair repair =
        TableRepair.compute(
            table, actual, intended, columnNames, List.copyOf(source.current()), rules);
    if (actual != null && schema == null) {
      requireEqualGenerations(actual, intended, columnNames);
      requireCommonAdditions(actual, columnNames, source.separateAdditions());
    }
    if (actual != null && !repair.losses().isEmpty()) {
      if (schema == null) {
        requireUnrelatedNames(actual, intended, columnNames, source.hasCommonRollout());
      } else {
        requireStableResult(schema, repair.result());
      }
    }
    var _ = script.checkLosses(repair.losses());
    for (TableDefinition other : results) {
      // Equal structures can still differ in their aliases, or in what their names mean.
      if (!TableEquivalence.areEquivalent(repair.result(), other)) {
        throw new UnrepairableException(
            "it would still differ from other shards: "
                + String.join("; ", DefinitionDiff.describeByName(other, repair.result())));
      }
    }
    results.add(repair.result());
    return repair;
  }

  /** Throws if the repair renames a column that may only share its first name with its match. */
  private static void requireCommonAdditions(
      TableDefinition actual, Map<String, String> columnNames, Set<String> separateAdditions) {
    columnNames.forEach((name, target) -> {
      String firstName = Lineages.getFirstName(requireNonNull(actual.findColumn(name))).text();
      if (!name.equals(target) && separateAdditions.contains(firstName)) {
        throw new UnrepairableException(
            "other shards have added their column `%s` separately, so it may not be column `%s`; rename it yourself"
                .formatted(target, name));
      }
    });
  }

  /**
   * Throws if the match of a column is a later use of its name, and the repair renames it or adds a
   * renamed column. The latter can be the earlier use, since a rename back removes a name from a
   * lineage.
   */
  private static void requireEqualGenerations(
      TableDefinition actual, TableDefinition intended, Map<String, String> columnNames) {
    boolean addsRenamedColumn =
        intended.columns().stream()
            .map(Lineages::listNames)
            .anyMatch(names -> names.size() > 1 && !columnNames.containsValue(names.getLast()));
    columnNames.forEach((name, target) -> {
      ColumnLineage.Name first = Lineages.getFirstName(requireNonNull(actual.findColumn(name)));
      ColumnLineage.Name other = Lineages.getFirstName(requireNonNull(intended.findColumn(target)));
      if ((addsRenamedColumn || !name.equals(target))
          && first.text().equals(other.text())
          && first.generation() < other.generation()) {
        throw new UnrepairableException(
            "other shards have used the name of column `%s` again; rename or drop it yourself"
                .formatted(name));
      }
    });
  }

  /**
   * Throws if a column that the repair drops or adds has had a name of one that stays. Shards that
   * add a column separately can give it the same id and lineage, so either could be the match. The
   * first column to have its first name is exempt, if its match in the same table has its id,
   * unless the repair both drops and adds such a column, and so only shifts the values.
   */
  private static void requireUnrelatedNames(
      TableDefinition actual,
      TableDefinition intended,
      Map<String, String> columnNames,
      boolean hasCommonRollout) {
    List<List<String>> dropped =
        actual.columns().stream()
            .map(Lineages::listNames)
            .filter(names -> !columnNames.containsKey(names.getLast()))
            .toList();
    List<List<String>> added =
        intended.columns().stream()
            .map(Lineages::listNames)
            .filter(names -> !columnNames.containsValue(names.getLast()))
            .toList();
    for (String kept : columnNames.keySet()) {
      Column column = requireNonNull(actual.findColumn(kept));
      Column match = requireNonNull(intended.findColumn(requireNonNull(columnNames.get(kept))));
      Predicate<List<String>> isRelated =
          names -> !Collections.disjoint(Lineages.listNames(column), names);
      if (hasCommonRollout
          && column.id() == match.id()
          && Lineages.getFirstName(column).generation() == 0
          && !(dropped.stream().anyMatch(isRelated) && added.stream().anyMatch(isRelated))) {
        continue;
      }
      for (List<String> names : Stream.concat(dropped.stream(), added.stream()).toList()) {
        if (isRelated.test(names)) {
          throw new UnrepairableException(
              "columns `%s` and `%s` have had the same name, so the repair could discard the wrong values; rename or drop the column yourself"
                  .formatted(kept, names.getLast()));
        }
      }
    }
  }

  /**
   * Throws if the next repair would change {@code result} again. A column that one statement drops
   * and adds keeps its lineage, so it can still look like the column that the file drops.
   */
  private void requireStableResult(IntendedSchema file, TableDefinition result) {
    Map<String, String> names = file.matchColumns(table, result);
    for (Column column : result.columns()) {
      String name = Lineages.listNames(column).getLast();
      if (!name.equals(names.get(name))) {
        throw new UnrepairableException(
            "the next repair would not identify column `%s`; run the file's remaining statements yourself"
                .formatted(name));
      }
    }
  }

  private Map<String, String> matchColumns(TableDefinition actual, boolean isSameTable) {
    if (schema != null) {
      return schema.matchColumns(table, actual);
    }
    List<Map<String, String>> matches =
        majorityDefinitions.stream()
            .map(other -> TableRepair.matchColumns(actual, other, isSameTable, definitions))
            .distinct()
            .toList();
    if (matches.size() > 1) {
      throw new UnrepairableException("the other shards disagree on the origins of its columns");
    }
    return matches.getFirst();
  }

  private void countShards(@Nullable TableDefinition definition, int increment) {
    if (definition != null) {
      shardCounts.merge(
          definition, increment, (count, _) -> count + increment == 0 ? null : count + increment);
    }
  }
}
