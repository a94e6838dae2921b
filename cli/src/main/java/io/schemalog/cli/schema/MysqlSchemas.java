package io.schemalog.cli.schema;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.placement.Placement;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.control.ControlRequest.TryStatements;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.rollout.script.MysqlTexts;
import io.schemalog.sql.ddl.text.StorageLocations;
import io.schemalog.sql.ddl.text.TableText;
import io.schemalog.sql.drift.IntendedSchema;
import io.schemalog.sql.drift.MysqlTables;
import io.schemalog.sql.drift.ShownDefinitions;
import io.schemalog.sql.drift.TableScripts;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The tables as the shards' MySQL primaries have them now, which the histories can miss or spell
 * differently. Confined to one thread.
 */
final class MysqlSchemas implements MysqlTables {
  private static final int MAX_CONCURRENT_SHARDS = 32;

  /** Shards whose tables all have the same text share one instance. */
  private static final class Schema {
    final Map<String, TableText> texts = new TreeMap<>();
    final Map<TryStatements, TableText> trialResults = new HashMap<>();
  }

  private final ControlClient control;
  private final TableScripts scripts;
  private final NavigableMap<Integer, Schema> schemas = new TreeMap<>();
  private final ShownDefinitions definitions = new ShownDefinitions();
  private final Set<String> problems = new TreeSet<>();

  /** Reads {@code shards}, and omits those whose primary cannot be asked. */
  MysqlSchemas(ControlClient control, Collection<Integer> shards, TableScripts scripts) {
    this.control = control;
    this.scripts = scripts;
    Map<Integer, Map<String, String>> hashesByShard = new ConcurrentSkipListMap<>();
    Map<Map<String, String>, Map<String, String>> distinctHashes = new ConcurrentHashMap<>();
    Map<Integer, RuntimeException> failures = new ConcurrentSkipListMap<>();
    Futures.forEachConcurrently(
        shards,
        MAX_CONCURRENT_SHARDS,
        shard -> {
          try {
            Map<String, String> hashes = MysqlTexts.create(control, shard).hashTexts();
            hashesByShard.put(shard, distinctHashes.computeIfAbsent(hashes, _ -> hashes));
          } catch (UncheckedIOException failure) {
            failures.put(shard, failure);
          }
        });
    Map<Map<String, String>, Schema> schemasByHashes = new HashMap<>();
    Map<String, TableText> textsByHash = new HashMap<>();
    hashesByShard.forEach((shard, hashes) -> {
      try {
        schemas.put(
            shard,
            schemasByHashes.computeIfAbsent(hashes, _ -> readSchema(shard, hashes, textsByHash)));
      } catch (UncheckedIOException | SqlException failure) {
        failures.put(shard, failure);
      }
    });
    failures.forEach((shard, failure) ->
        problems.add("shard " + shard + " was not compared: " + failure.getMessage()));
  }

  /** Returns what has kept a shard or a table from being compared. */
  Set<String> getProblems() {
    return problems;
  }

  /**
   * Returns each shard's tables, with the column identities of {@code recordedByShard}. Also gives
   * {@code intended} MySQL's form of its expressions, wherever that can matter.
   */
  NavigableMap<Integer, Map<String, TableDefinition>> createDefinitions(
      Map<Integer, Map<String, TableDefinition>> recordedByShard,
      @Nullable IntendedSchema intended) {
    Map<Schema, Map<Map<String, TableDefinition>, Map<String, TableDefinition>>> results =
        new LinkedHashMap<>();
    NavigableMap<Integer, Map<String, TableDefinition>> tablesByShard = new TreeMap<>();
    // Shards with equal catalogs share one map.
    schemas.forEach((shard, schema) ->
        tablesByShard.put(
            shard,
            results
                .computeIfAbsent(schema, _ -> new IdentityHashMap<>())
                .computeIfAbsent(recordedByShard.get(shard), _ -> new TreeMap<>())));
    Map<String, TableText> replayed = intended == null ? Map.of() : replayAmbiguous(intended);
    results.forEach((schema, byRecorded) ->
        byRecorded
            .keySet()
            .forEach(recorded -> addRecorded(schema.texts, table -> recorded.get(table))));
    if (intended != null) {
      addRecorded(replayed, intended::findDefinition);
      replayed.forEach((table, text) ->
          intended.replaceDefinition(
              table, definitions.createDefinition(text, intended.findDefinition(table))));
    }
    results.forEach((schema, byRecorded) ->
        byRecorded.forEach((recorded, tables) ->
            schema.texts.forEach((table, text) ->
                tables.put(table, definitions.createDefinition(text, recorded.get(table))))));
    return tablesByShard;
  }

  /**
   * Returns, for each table whose partitions or storage options differ between shards or from
   * {@code intended}, the shards by their options. Those of the file have no shard.
   */
  NavigableMap<String, Map<String, List<Integer>>> mapDifferingOptions(
      @Nullable IntendedSchema intended, Placement placement) {
    Map<String, Set<String>> optionsByTable = new TreeMap<>();
    schemas.forEach((shard, schema) ->
        schema.texts.forEach((table, text) -> {
          int homeShard = placement.findHomeShard(table);
          if (homeShard < 0 || homeShard == shard) {
            optionsByTable.computeIfAbsent(table, _ -> new HashSet<>()).add(getOptions(text));
          }
        }));
    NavigableMap<String, Map<String, List<Integer>>> differing = new TreeMap<>();
    optionsByTable.forEach((table, options) -> {
      Map<String, List<Integer>> shardsByOptions = new LinkedHashMap<>();
      if (intended != null && intended.getTableNames().contains(table)) {
        String written = scripts.getScript(table).findStorageOptions();
        if (written != null && (written.isEmpty() || options.contains(written))) {
          shardsByOptions.put(written, new ArrayList<>());
        } else {
          tryReplay(table, (_, text) -> shardsByOptions.put(getOptions(text), new ArrayList<>()));
        }
        options.addAll(shardsByOptions.keySet());
      }
      if (options.size() > 1) {
        schemas.forEach((shard, schema) -> {
          TableText text = schema.texts.get(table);
          if (text != null) {
            shardsByOptions.computeIfAbsent(getOptions(text), _ -> new ArrayList<>()).add(shard);
          }
        });
        differing.put(table, shardsByOptions);
      }
    });
    return differing;
  }

  /** Returns, by table, why a repair would not apply to a history of {@code recordedByShard}. */
  Map<String, String> findUnrecordedChanges(
      Map<Integer, Map<String, TableDefinition>> recordedByShard, List<String> tables) {
    Map<String, String> reasons = new HashMap<>();
    schemas.forEach((shard, schema) -> {
      for (String table : tables) {
        TableText text = schema.texts.get(table);
        TableDefinition recorded = requireNonNull(recordedByShard.get(shard)).get(table);
        String part =
            text == null || recorded == null
                ? (text == null && recorded == null ? null : "the table")
                : text.findDisagreement(recorded);
        if (part != null) {
          reasons.putIfAbsent(
              table,
              "the MySQL primary of shard %d differs from the history in %s; repeat this command once a replica has caught up or, after DDL with sql_log_bin=0, run 'cluster resync --shard %1$d --force' first"
                  .formatted(shard, part));
        }
      }
    });
    return reasons;
  }

  @Override
  public TableText getText(int shard, String table) {
    return requireNonNull(requireNonNull(schemas.get(shard)).texts.get(table));
  }

  @Override
  public TableText replayTable(String table) {
    TableScripts.Script script = scripts.getScript(table);
    Collation collation = script.collation();
    return runTrial(
        schemas.firstKey(),
        new TryStatements(
            script.statements(),
            List.of(table),
            /* copiesTables= */ false,
            /* allowsZeroDates= */ true,
            collation == null ? null : collation.name(),
            script.variables()));
  }

  @Override
  public TableText tryStatements(
      int shard, List<String> statements, String table, boolean copiesTables) {
    return runTrial(
        shard,
        new TryStatements(
            statements, List.of(table), copiesTables, /* allowsZeroDates= */ true, null));
  }

  private Schema readSchema(
      int shard, Map<String, String> hashes, Map<String, TableText> textsByHash) {
    Schema schema = new Schema();
    hashes.forEach((table, hash) -> schema.texts.compute(table, (_, _) -> textsByHash.get(hash)));
    MysqlTexts.create(control, shard)
        .readTexts(
            hashes.keySet().stream().filter(name -> !schema.texts.containsKey(name)).toList())
        .forEach((table, sql) -> {
          // The table may have changed since it was hashed.
          TableText text = new TableText(sql);
          textsByHash.put(TableText.computeHash(sql), text);
          schema.texts.put(table, text);
        });
    return schema;
  }

  private Map<String, TableText> replayAmbiguous(IntendedSchema intended) {
    Set<String> tables = new TreeSet<>();
    forEachText((table, text) -> {
      TableDefinition written = intended.findDefinition(table);
      if (written != null && ShownDefinitions.mayDifferInSpelling(text.getDefinition(), written)) {
        tables.add(table);
      }
    });
    Map<String, TableText> texts = new HashMap<>();
    tables.forEach(table -> tryReplay(table, texts::put));
    return texts;
  }

  private void tryReplay(String table, BiConsumer<String, TableText> consumer) {
    try {
      consumer.accept(table, replayTable(table));
    } catch (SqlException failure) {
      problems.add(
          "the expressions, partitions and options of table %s were not compared as MySQL reads the file: %s"
              .formatted(table, failure.getMessage()));
    }
  }

  private TableText runTrial(int shard, TryStatements trial) {
    return requireNonNull(schemas.get(shard))
        .trialResults
        .computeIfAbsent(
            trial,
            _ -> {
              try {
                return new TableText(
                    MysqlTexts.create(control, shard)
                        .tryStatements(trial)
                        .getOrDefault(trial.tables().getFirst(), ""));
              } catch (UncheckedIOException failure) {
                throw new SqlException(SqlError.NO_PRIMARY, String.valueOf(failure.getMessage()));
              }
            });
  }

  private void addRecorded(
      Map<String, TableText> texts, Function<String, @Nullable TableDefinition> lookup) {
    texts.forEach((table, text) -> {
      TableDefinition recorded = lookup.apply(table);
      if (recorded != null) {
        definitions.addRecorded(text, recorded);
      }
    });
  }

  /** Visits each distinct text once. */
  private void forEachText(BiConsumer<String, TableText> action) {
    schemas.values().stream()
        .distinct()
        .flatMap(schema -> schema.texts.entrySet().stream())
        .distinct()
        .forEach(entry -> action.accept(entry.getKey(), entry.getValue()));
  }

  /** Directories, tablespaces and encryption depend on a server's set-up. */
  private static String getOptions(TableText text) {
    return StorageLocations.remove(
        text.getStorageOptions().replaceFirst("ENCRYPTION='[YN]'", "").strip());
  }
}
