package io.schemalog.rollout.driver;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.identity.TableIdentity;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlRequest.AlignLineages;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.rollout.context.RolloutContext;
import io.schemalog.rollout.script.ParsedScript;
import io.schemalog.rollout.script.RolloutPlan;
import io.schemalog.sql.ddl.DdlResolver;
import io.schemalog.sql.parser.TokenCursor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * Gives a table one lineage on all shards before a rollout renames it, so that routers detect a
 * swap however each shard got its tables. A table with a conflict keeps that, unless the rollout
 * has {@code ALTER TABLE t RENAME TO t} for it.
 */
final class TableAlignment {
  private TableAlignment() {}

  /** Can be repeated. Throws {@link java.io.UncheckedIOException} while a shard has no leader. */
  static void alignTables(RolloutContext context, String rolloutId, RolloutPlan plan) {
    Set<Integer> shards = plan.scriptsByShard().keySet();
    Set<String> names = new TreeSet<>();
    Set<String> confirmedNames = new TreeSet<>();
    for (ParsedScript.Step step : plan.scriptsByShard().firstEntry().getValue().steps()) {
      if (step.resolver() instanceof DdlResolver ddl && ddl.renamesTable()) {
        names.addAll(ddl.listTableNames());
      } else if (step.resolver() instanceof DdlResolver
          && step.listAlterClauses().isEmpty()
          && startsWithRename(step.statement().sql())) {
        confirmedNames.addAll(step.resolver().listTableNames());
      }
    }
    names.addAll(confirmedNames);
    if (names.isEmpty() || shards.size() < Math.max(2, context.shardCount())) {
      return;
    }
    Map<Integer, Map<String, Long>> versionIndexes = new ConcurrentHashMap<>();
    Map<String, Set<TableIdentity>> identities = new ConcurrentSkipListMap<>();
    ControlRequest request = new ControlRequest.GetLineages(List.copyOf(names));
    context
        .scheduler()
        .forEachConcurrently(
            shards,
            plan.getInspectionConcurrency(),
            shard -> {
              Map<String, Long> indexes = new HashMap<>();
              context
                  .control()
                  .callLeader(shard, request, ControlResponse.Lineages.class)
                  .tables()
                  .forEach((name, table) -> {
                    indexes.put(name, table.versionIndex());
                    identities
                        .computeIfAbsent(name, _ -> ConcurrentHashMap.newKeySet())
                        .add(table.identity());
                  });
              versionIndexes.put(shard, indexes);
            });
    Map<String, List<Long>> nameKeys = new TreeMap<>();
    identities.forEach((name, variants) -> {
      if (confirmedNames.contains(name)) {
        nameKeys.put(name, List.of());
      } else if (needsAlignment(variants)) {
        nameKeys.put(
            name,
            variants.stream()
                .map(identity -> identity.origin().nameKeys().getFirst())
                .distinct()
                .sorted()
                .toList());
      }
    });
    context
        .scheduler()
        .forEachConcurrently(
            nameKeys.isEmpty() ? Set.<Integer>of() : shards,
            plan.getInspectionConcurrency(),
            shard -> {
              Map<String, Long> indexes = requireNonNull(versionIndexes.get(shard));
              List<AlignLineages.Table> tables = new ArrayList<>();
              nameKeys.forEach((name, keys) ->
                  tables.add(
                      new AlignLineages.Table(
                          name, indexes.getOrDefault(name, TableChange.ABSENT), keys)));
              context.control().callLeader(shard, new AlignLineages(rolloutId, tables));
            });
  }

  private static boolean startsWithRename(String sql) {
    TokenCursor cursor = new TokenCursor(sql);
    if (!cursor.accept("ALTER", "TABLE")) {
      return false;
    }
    var _ = cursor.readTableName();
    return cursor.isAt("RENAME");
  }

  private static boolean needsAlignment(Set<TableIdentity> variants) {
    TableIdentity first = variants.iterator().next();
    return variants.stream()
            .anyMatch(
                other -> !other.origin().equals(first.origin()) || other.knownSinceMillis() != 0)
        && variants.stream()
            .noneMatch(identity -> variants.stream().anyMatch(identity::conflictsWith));
  }
}
