package io.schemalog.rollout.script;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.identity.TableEquivalence;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.admin.ShardProgress;
import io.schemalog.rollout.context.RolloutContext;
import io.schemalog.sql.ddl.render.DefinitionDiff;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Which shards must have equal tables for a rollout to be done: those for which its check has found
 * equal results.
 *
 * @param splitTables the groups of shards, for each table that has several. All shards are one
 *     group for any other table.
 */
public record ShardAgreement(Map<String, List<List<Integer>>> splitTables) {
  /** The shards that have one definition of a table, or lack it. */
  private record Variant(@Nullable TableDefinition definition, List<Integer> shards) {}

  /**
   * Returns what {@code actual} has in addition to {@code expected} (+), lacks (-) or changes (~).
   */
  public static List<String> describeDifferences(
      @Nullable TableDefinition expected, @Nullable TableDefinition actual) {
    if (areEquivalent(expected, actual)) {
      return List.of();
    } else if (expected == null || actual == null) {
      return List.of(actual == null ? "- table" : "+ table");
    }
    List<String> lines = DefinitionDiff.describeByName(expected, actual);
    return lines.isEmpty() ? List.of("~ table") : lines;
  }

  /** Returns whether the two shards are to end with different definitions of {@code table}. */
  public boolean separates(String table, int shard, int otherShard) {
    return splitTables.getOrDefault(table, List.of()).stream()
        .anyMatch(group -> group.contains(shard) != group.contains(otherShard));
  }

  /** Returns an error for each of the {@code saved} shards that differs from its group. */
  public Map<Integer, SqlException> findDifferingShards(
      RolloutContext context, RolloutPlan plan, List<ShardProgress> saved) {
    Builder current = new Builder(plan.spec().tables());
    Set<Integer> laterChangedShards = ConcurrentHashMap.newKeySet();
    context
        .scheduler()
        .forEachConcurrently(
            saved,
            plan.getInspectionConcurrency(),
            progress -> {
              Map<String, TableVersion> tables =
                  context.describeTables(progress.shard(), plan.spec().tables()).tables();
              current.addShards(List.of(progress.shard()), tables);
              long savedIndex = requireNonNull(progress.position()).index();
              if (tables.values().stream().anyMatch(version -> version.index() > savedIndex)) {
                laterChangedShards.add(progress.shard());
              }
            });
    Map<Integer, SqlException> errors = new TreeMap<>();
    List<Integer> allShards = saved.stream().map(ShardProgress::shard).toList();
    current.variantsByTable.forEach((table, variants) -> {
      for (List<Integer> group : splitTables.getOrDefault(table, List.of(allShards))) {
        addErrors(table, selectShards(variants, Set.copyOf(group)), laterChangedShards, errors);
      }
    });
    return errors;
  }

  public void encode(ByteWriter writer) {
    writer.writeMap(
        splitTables,
        (groups, _) ->
            writer.writeList(
                groups,
                (shards, _) -> writer.writeList(shards, (shard, _) -> writer.writeVarInt(shard))));
  }

  public static ShardAgreement decode(ByteReader reader) {
    return new ShardAgreement(
        reader.readMap(_ -> reader.readList(_ -> reader.readList(ByteReader::readVarInt))));
  }

  private static List<Variant> selectShards(List<Variant> variants, Set<Integer> shards) {
    return variants.stream()
        .map(variant ->
            new Variant(
                variant.definition,
                variant.shards.stream().filter(shards::contains).sorted().toList()))
        .filter(variant -> !variant.shards.isEmpty())
        .toList();
  }

  /**
   * The reference is the variant of most shards that other DDL has not changed since their step.
   */
  private static void addErrors(
      String table,
      List<Variant> variants,
      Set<Integer> laterChangedShards,
      Map<Integer, SqlException> errors) {
    Variant reference =
        Collections.max(
            variants,
            Comparator.comparingLong((Variant variant) ->
                    variant.shards.stream()
                        .filter(shard -> !laterChangedShards.contains(shard))
                        .count())
                .thenComparingInt(variant -> -variant.shards.getFirst()));
    for (Variant variant : variants) {
      if (!variant.equals(reference)) {
        SqlException error =
            new SqlException(
                SqlError.ROLLOUT_STOPPED,
                "table %s differs from that of shard %d (%s); make them equal and resume, or cancel the rollout"
                    .formatted(
                        table,
                        reference.shards.getFirst(),
                        String.join(
                            "; ", describeDifferences(reference.definition, variant.definition))));
        variant.shards.forEach(shard -> errors.putIfAbsent(shard, error));
      }
    }
  }

  private static boolean areEquivalent(
      @Nullable TableDefinition first, @Nullable TableDefinition second) {
    return (first == null || second == null)
        ? Objects.equals(first, second)
        : TableEquivalence.areEquivalent(first, second);
  }

  /** Groups shards by their definitions. Thread-safe. */
  static final class Builder {
    private final Map<String, List<Variant>> variantsByTable = new TreeMap<>();

    Builder(List<String> tables) {
      tables.forEach(table -> variantsByTable.put(table, new ArrayList<>()));
    }

    synchronized void addShards(List<Integer> shards, Map<String, TableVersion> tables) {
      variantsByTable.forEach((table, variants) -> {
        TableVersion version = tables.get(table);
        TableDefinition definition = version == null ? null : version.definition();
        variants.stream()
            .filter(variant -> areEquivalent(variant.definition, definition))
            .findFirst()
            .ifPresentOrElse(
                variant -> variant.shards.addAll(shards),
                () -> variants.add(new Variant(definition, new ArrayList<>(shards))));
      });
    }

    synchronized ShardAgreement build() {
      Map<String, List<List<Integer>>> splitTables = new TreeMap<>();
      variantsByTable.forEach((table, variants) -> {
        if (variants.size() > 1) {
          splitTables.put(table, variants.stream().map(Variant::shards).toList());
        }
      });
      return new ShardAgreement(splitTables);
    }
  }
}
