package io.schemalog.sql.drift;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.identity.Lineages;
import io.schemalog.catalog.identity.TableEquivalence;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.ddl.render.DefinitionDiff;
import io.schemalog.sql.ddl.render.HistoryErrors;
import io.schemalog.sql.ddl.render.UnrecordedClauses;
import io.schemalog.sql.ddl.syntax.ForeignKeySpec;
import io.schemalog.sql.drift.RepairPlanner.Shard;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Gives one table its intended definition on all shards. Confined to one thread. */
final class DefinitionRepair {
  /**
   * What the repair of one shard depends on, and most shards share.
   *
   * @param current the shards' definitions at that point of the script, on which the lineage of a
   *     renamed column depends
   */
  private record Source(
      @Nullable TableDefinition definition, boolean isSameTable, Set<TableDefinition> current) {}

  private final String table;
  private final NavigableMap<Integer, Shard> shards;

  /** Each shard with all of its tables, before the repair. */
  private final Map<Integer, Shard> wholeShards;

  private final @Nullable IntendedSchema schema;
  private final DdlRules rules;
  private final RepairScript script;
  private final RepairPlanner.ClauseReader clauseReader;
  private final Map<TableDefinition, Integer> shardCounts = new HashMap<>();
  private final List<TableDefinition> definitions;

  /** Equivalent definitions, which can still differ in their ids and lineages. */
  private final Set<TableDefinition> majorityDefinitions = new LinkedHashSet<>();

  private final Set<TableDefinition> results = new HashSet<>();
  private final Map<Source, TableRepair> repairs = new HashMap<>();

  /** The {@link UnrecordedClauses} of the intended table; null if they cannot be read. */
  private @Nullable Map<String, String> intendedClauses;

  /** Without a file, the shard whose table is copied, and where its history differs from MySQL. */
  private int referenceShard;

  private HistoryErrors referenceErrors = HistoryErrors.NONE;

  DefinitionRepair(
      String table,
      NavigableMap<Integer, Shard> shards,
      Map<Integer, Shard> wholeShards,
      @Nullable IntendedSchema schema,
      DdlRules rules,
      RepairScript script,
      RepairPlanner.ClauseReader clauseReader) {
    this.clauseReader = clauseReader;
    this.table = table;
    this.shards = shards;
    this.wholeShards = wholeShards;
    this.schema = schema;
    this.rules = rules;
    this.script = script;
    shards.values().forEach(shard -> countShards(shard.tables().get(table), 1));
    this.definitions = List.copyOf(shardCounts.keySet());
  }

  /** Throws an {@link UnrepairableException} if the intended definition is in doubt. */
  void repairShards() {
    if (schema != null) {
      intendedClauses = schema.getClauses(table);
      shards.forEach(
          (number, shard) -> repairShard(number, shard, schema.findDefinition(table), false));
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
    String referenceName = getCurrentName(majority.getFirst());
    intendedClauses = clauseReader.readClauses(referenceShard, referenceName);
    referenceErrors =
        intendedClauses == null
            ? HistoryErrors.UNKNOWN
            : clauseReader.readErrors(referenceShard, referenceName);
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
                && shard.origins().getOrigin(table).hasCommonPast(origin)));
  }

  private void repairShard(
      int number, Shard shard, @Nullable TableDefinition intended, boolean isSameTable) {
    TableDefinition actual = shard.tables().get(table);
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
                  Set.copyOf(shardCounts.keySet())),
              source -> computeRepair(source, intended));
      List<String> comments = new ArrayList<>(repair.losses());
      List<String> statements = repair.statements();
      if (rules.isOffline() && !statements.isEmpty()) {
        if (schema == null) {
          requireExactReference(actual, repair.result());
        }
        if (actual != null) {
          MysqlRepair.checkAlteration(
              requireNonNull(wholeShards.get(number)).tables(),
              getCurrentName(shard),
              repair.result());
        }
        if (intendedClauses == null) {
          comments.add(
              "omits clauses such as USING BTREE, since the other shard's MySQL primary could not be asked");
        }
        statements =
            MysqlRepair.completeStatements(
                actual, repair, Objects.requireNonNullElse(intendedClauses, Map.of()));
      }
      script.addStatements(number, comments, statements);
      countShards(actual, -1);
      countShards(repair.result(), 1);
    } catch (UnrepairableException e) {
      script.addOmission(number, List.of(table), e.getReason());
    }
  }

  /** Throws if DDL from {@code actual} to {@code target} would copy an error of the history. */
  private void requireExactReference(@Nullable TableDefinition actual, TableDefinition target) {
    String name = getCurrentName(requireNonNull(shards.get(referenceShard)));
    String problem = referenceErrors.findProblem(name, actual, target);
    if (problem != null) {
      throw new UnrepairableException(
          "on shard %d, %s; pass a dump of that shard as --file"
              .formatted(referenceShard, problem));
    }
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
