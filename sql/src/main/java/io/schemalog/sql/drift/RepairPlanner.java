package io.schemalog.sql.drift;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.placement.Placement;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.ddl.RenameSequence;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Plans a repair in two phases for each group of names that renames connect: it gives the tables
 * their intended names, and then their intended definitions. Confined to one thread.
 */
public final class RepairPlanner {
  /** One shard's tables, and where they come from. */
  public record Shard(Map<String, TableDefinition> tables, TableOrigins origins) {}

  private final @Nullable MysqlTables mysql;
  private final NavigableMap<Integer, Shard> shards;
  private final @Nullable IntendedSchema schema;
  private final DdlRules rules;
  private final Placement placement;
  private final RepairScript script;

  /** A null {@code schema} takes as intended what most of the {@code shards} have. */
  public RepairPlanner(
      NavigableMap<Integer, Shard> shards,
      @Nullable IntendedSchema schema,
      DdlRules rules,
      boolean allowsBreaking) {
    this(shards, schema, rules, allowsBreaking, null);
  }

  /** With {@code mysql}, the statements have MySQL's own lines, and have run on an empty copy. */
  public RepairPlanner(
      NavigableMap<Integer, Shard> shards,
      @Nullable IntendedSchema schema,
      DdlRules rules,
      boolean allowsBreaking,
      @Nullable MysqlTables mysql) {
    this(shards, schema, rules, allowsBreaking, mysql, Placement.NONE);
  }

  /** A table is repaired only on the shards on which {@code placement} expects it. */
  public RepairPlanner(
      NavigableMap<Integer, Shard> shards,
      @Nullable IntendedSchema schema,
      DdlRules rules,
      boolean allowsBreaking,
      @Nullable MysqlTables mysql,
      Placement placement) {
    this.placement = placement;
    this.mysql = mysql;
    this.shards = shards;
    this.schema = schema;
    this.rules = rules;
    this.script = new RepairScript(allowsBreaking);
  }

  /** {@code excludedTables} gives, for each table that must be left alone, the reason. */
  public RepairScript planRepair(Map<String, String> excludedTables) {
    for (SortedSet<String> names : shards.isEmpty() ? List.<SortedSet<String>>of() : groupNames()) {
      Optional<String> exclusion =
          names.stream().map(excludedTables::get).filter(Objects::nonNull).findFirst();
      if (exclusion.isEmpty()) {
        repairGroup(names, selectGroup(names));
      } else if (needsRepair(names)) {
        script.addOmission(shards.firstKey(), names, exclusion.get());
      }
    }
    return script;
  }

  /** Returns the names that a repair without exclusions may touch. */
  public List<String> listDifferingNames() {
    return shards.isEmpty()
        ? List.of()
        : groupNames().stream().filter(this::needsRepair).flatMap(Set::stream).toList();
  }

  private boolean needsRepair(SortedSet<String> names) {
    NavigableMap<Integer, Shard> group = selectGroup(names);
    RepairPlanner trial = new RepairPlanner(group, schema, rules, true);
    trial.repairGroup(names, group);
    return !trial.script.isEmpty();
  }

  private NavigableMap<Integer, Shard> selectGroup(Set<String> names) {
    NavigableMap<Integer, Shard> group = new TreeMap<>();
    for (String name : names) {
      placement
          .selectShards(name, shards)
          .forEach(
              (number, shard) -> group.computeIfAbsent(number, _ -> selectTables(shard, names)));
    }
    return group;
  }

  /** Returns all names, grouped so that each table's former names are with its current one. */
  private List<SortedSet<String>> groupNames() {
    Set<List<String>> paths = new HashSet<>();
    for (Shard shard : shards.values()) {
      shard.tables().keySet().forEach(name -> paths.add(shard.origins().getOrigin(name).names()));
      paths.addAll(TableNames.listUnrecordedRenames(shards.firstEntry().getValue(), shard));
    }
    if (schema != null) {
      schema.listRenames().forEach(paths::add);
    }
    Map<String, SortedSet<String>> groups = new TreeMap<>();
    for (List<String> path : paths) {
      SortedSet<String> merged = new TreeSet<>(path);
      path.forEach(name -> merged.addAll(groups.getOrDefault(name, merged)));
      merged.forEach(name -> groups.put(name, merged));
    }
    return groups.values().stream()
        .distinct()
        .filter(names ->
            names.stream().anyMatch(name -> !placement.selectShards(name, shards).isEmpty()))
        .toList();
  }

  private static Shard selectTables(Shard shard, Set<String> names) {
    Map<String, TableDefinition> tables = new TreeMap<>();
    names.forEach(name -> tables.compute(name, (_, _) -> shard.tables().get(name)));
    return new Shard(tables, shard.origins());
  }

  private void repairGroup(SortedSet<String> names, NavigableMap<Integer, Shard> group) {
    NavigableMap<Integer, Shard> renamed = new TreeMap<>();
    if (names.size() == 1) {
      renamed.putAll(group);
    } else {
      try {
        TableNames.computeIntendedNames(names, group, schema)
            .forEach((number, intendedNames) -> {
              Shard shard = requireNonNull(group.get(number));
              try {
                renamed.put(number, renameTables(number, shard, intendedNames));
              } catch (UnrepairableException e) {
                script.addOmission(number, shard.tables().keySet(), e.getReason());
              }
            });
      } catch (UnrepairableException e) {
        script.addOmission(group.firstKey(), names, e.getReason());
      }
    }
    for (String name : names) {
      try {
        new DefinitionRepair(name, renamed, shards, schema, rules, script, mysql).repairShards();
      } catch (UnrepairableException e) {
        script.addOmission(group.firstKey(), List.of(name), e.getReason());
      }
    }
  }

  /** Drops the tables that have no intended name, and returns the others under theirs. */
  private Shard renameTables(int number, Shard shard, Map<String, String> intendedNames) {
    script.dropTables(
        number,
        shard.tables().keySet().stream().filter(name -> !intendedNames.containsKey(name)).toList());
    Map<String, TableDefinition> tables = new HashMap<>();
    Map<String, TableOrigins.Origin> origins = new HashMap<>();
    intendedNames.forEach((name, target) -> {
      tables.put(target, shard.tables().get(name));
      origins.put(target, shard.origins().getOrigin(name));
    });
    Map<String, String> renames = new TreeMap<>(intendedNames);
    renames.entrySet().removeIf(rename -> rename.getKey().equals(rename.getValue()));
    if (!renames.isEmpty()) {
      script.addStatements(
          number,
          List.of(),
          List.of(RenameSequence.formatStatement(RenameSequence.listSteps(renames))));
    }
    return new Shard(tables, new TableOrigins(origins, List.of()));
  }
}
