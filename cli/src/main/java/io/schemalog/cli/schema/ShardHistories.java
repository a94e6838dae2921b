package io.schemalog.cli.schema;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.TableDefinition;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.admin.HistoryPages;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.HistoryItem;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.sql.drift.RepairPlanner;
import io.schemalog.sql.drift.TableOrigins;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * The surveyed tables of each shard, with their origins.
 *
 * @param changedTables those that changed on some shard between the survey and its history
 */
record ShardHistories(
    NavigableMap<Integer, RepairPlanner.Shard> shards, Set<String> changedTables) {
  private static final int MAX_CONCURRENT_READS = 8;

  /** Reads all tables' changes, since a swap of two similar tables shows in no definition. */
  static ShardHistories read(
      ControlClient control,
      @Nullable FollowedShards followed,
      Map<Integer, Map<String, TableDefinition>> tablesByShard) {
    ShardHistories histories =
        new ShardHistories(new ConcurrentSkipListMap<>(), ConcurrentHashMap.newKeySet());
    Map<TableOrigins, TableOrigins> distinctOrigins = new ConcurrentHashMap<>();
    Futures.forEachConcurrently(
        tablesByShard.keySet(),
        MAX_CONCURRENT_READS,
        shard -> {
          Map<String, TableDefinition> tables = requireNonNull(tablesByShard.get(shard));
          long attachedIndex =
              followed == null ? 0 : requireNonNull(followed.statuses().get(shard)).attachedIndex();
          TableOrigins origins = histories.readOrigins(control, shard, attachedIndex, tables);
          histories.shards.put(
              shard,
              new RepairPlanner.Shard(
                  tables, distinctOrigins.computeIfAbsent(origins, _ -> origins)));
        });
    return histories;
  }

  /** The history lacks what MySQL executed just before the entry at {@code attachedIndex}. */
  private TableOrigins readOrigins(
      ControlClient control, int shard, long attachedIndex, Map<String, TableDefinition> tables) {
    TableOrigins.Builder builder = new TableOrigins.Builder();
    Map<String, HistoryItem> lastItems = new HashMap<>();
    List<HistoryItem> change = new ArrayList<>();
    var _ =
        HistoryPages.forEachItem(
            control,
            shard,
            null,
            null,
            item -> {
              if (!change.isEmpty() && !change.getFirst().position().equals(item.position())) {
                moveChange(change, builder, attachedIndex, item.position().index());
              }
              change.add(item);
              lastItems.put(item.table(), item);
            });
    if (!change.isEmpty()) {
      moveChange(change, builder, attachedIndex, Long.MAX_VALUE);
    }
    control
        .callLeader(
            shard,
            new ControlRequest.GetLineages(List.copyOf(tables.keySet())),
            ControlResponse.Lineages.class)
        .tables()
        .forEach((name, table) ->
            builder.addLineage(name, table.formerNames(), table.identity().origin()));
    lastItems.forEach((table, item) -> {
      TableDefinition surveyed = tables.get(table);
      if (!Objects.equals(item.fingerprint(), surveyed == null ? null : surveyed.fingerprint())) {
        changedTables.add(table);
      }
    });
    return builder.build();
  }

  private static void moveChange(
      List<HistoryItem> change, TableOrigins.Builder builder, long attachedIndex, long nextIndex) {
    Set<String> changed = new HashSet<>();
    Set<String> removed = new HashSet<>();
    change.forEach(item -> (item.fingerprint() == null ? removed : changed).add(item.table()));
    builder.addChange(change.getFirst().ddl(), change.getFirst().rolloutId(), changed, removed);
    if (change.getFirst().position().index() < attachedIndex && attachedIndex <= nextIndex) {
      builder.addGap();
    }
    change.clear();
  }
}
