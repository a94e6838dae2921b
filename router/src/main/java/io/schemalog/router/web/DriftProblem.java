package io.schemalog.router.web;

import static io.schemalog.router.web.monitor.Problem.formatCount;
import static io.schemalog.router.web.monitor.Problem.formatShards;
import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Catalog;
import io.schemalog.protocol.cluster.ShardRanges;
import io.schemalog.router.web.monitor.DriftMonitor;
import io.schemalog.router.web.monitor.Problem;
import io.schemalog.router.web.monitor.Problem.Step;
import io.schemalog.router.web.monitor.Since;
import io.schemalog.sql.drift.TableDrift;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;

/** Describes drift as {@code schema diff} does: what some shards have, against the majority. */
final class DriftProblem {
  private static final int MAX_DESCRIBED_TABLES = 20;

  private DriftProblem() {}

  static Problem describeDrifts(
      NavigableMap<String, DriftMonitor.Drift> drifts, boolean areRolloutsKnown) {
    List<String> details = new ArrayList<>();
    if (!areRolloutsKnown) {
      details.add("The rollouts are unknown now, so this uses their last known progress.");
    }
    Map<String, String> link = new LinkedHashMap<>();
    for (String table : drifts.keySet().stream().limit(MAX_DESCRIBED_TABLES).toList()) {
      DriftMonitor.Difference difference = requireNonNull(drifts.get(table)).difference();
      if (!difference.lines().isEmpty()) {
        details.add(
            formatDetail(
                table,
                List.copyOf(difference.catalogs().keySet()),
                difference.reference(),
                difference.lines()));
        link.putIfAbsent("table", table);
        link.putIfAbsent("shard", difference.catalogs().firstKey().toString());
        continue;
      }
      TableDrift drift = TableDrift.compareShards(table, difference.catalogs(), Catalog::find);
      TableDrift.Variant majority = requireNonNull(drift.findMajority());
      for (TableDrift.Variant variant : drift.variants()) {
        if (!variant.equals(majority)) {
          details.add(describeVariant(drift, variant, majority));
          link.putIfAbsent("table", table);
          link.putIfAbsent("shard", variant.shards().getFirst().toString());
        }
      }
    }
    return new Problem(
        "drift",
        Problem.Severity.WARNING,
        formatCount(drifts.size(), "table differs", "tables differ")
            + " between shards outside any rollout",
        Since.findLatest(drifts.values().stream().map(DriftMonitor.Drift::since)),
        details,
        List.of(
            Step.of("See the differences", "schema", "diff"),
            Step.of("Print the DDL that removes them", "schema", "diff", "--repair")),
        link);
  }

  private static String describeVariant(
      TableDrift drift, TableDrift.Variant variant, TableDrift.Variant majority) {
    return formatDetail(
        drift.table(),
        variant.shards(),
        majority.shards().size() == 1
            ? "shard " + majority.shards().getFirst()
            : majority.shards().size() + " other shards",
        variant.definition() == null ? List.of("absent") : drift.describeDifferences(variant));
  }

  private static String formatDetail(
      String table, List<Integer> shards, String reference, List<String> lines) {
    return "%s on %s, compared with %s: %s%s"
        .formatted(
            table,
            formatShards(ShardRanges.format(shards)),
            reference,
            lines.stream().findFirst().orElse("differs"),
            lines.size() > 1 ? ", and " + (lines.size() - 1) + " more" : "");
  }
}
