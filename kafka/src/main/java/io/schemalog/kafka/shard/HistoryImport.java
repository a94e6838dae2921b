package io.schemalog.kafka.shard;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.kafka.registry.LeaderClient;
import io.schemalog.kafka.sink.SinkColumns;
import io.schemalog.kafka.sink.TableRules;
import io.schemalog.kafka.sink.TopicFields;
import io.schemalog.kafka.table.TableState;
import io.schemalog.kafka.table.TableStates;
import io.schemalog.protocol.stream.ConnectorRequest.ListVersions;
import io.schemalog.protocol.stream.ConnectorResponse.TableVersions;
import io.schemalog.protocol.stream.ConnectorResponse.VersionPage;
import io.schemalog.protocol.stream.TableFilter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * Derives the fields and the tables' states from the shard's history, for an offset that has no
 * saved generation. Any definition since the reader's start may have had records. Not thread-safe.
 */
final class HistoryImport {
  private final ShardContext context;
  private final TableStates states;
  private final LegacyOffset legacy;
  private final TableFilter filter;
  private final boolean takesNewNames;
  private final long startIndex;
  private final long endIndex;
  private final Map<String, String> unexplainedNames;
  private CompletableFuture<VersionPage> page;
  private boolean hasAllPages;

  /** {@code topics} has the properties under which the log was read through {@code endIndex}. */
  HistoryImport(
      ShardContext context,
      TableStates states,
      LegacyOffset legacy,
      TopicState topics,
      long startIndex,
      long endIndex) {
    this.context = context;
    this.states = states;
    this.legacy = legacy;
    this.filter = new TableFilter(topics.selection().globs());
    this.takesNewNames = topics.takesNewNames();
    this.startIndex = startIndex;
    this.endIndex = endIndex;
    unexplainedNames = legacy.listRemovedTables();
    page = requestPage("");
  }

  /** Returns whether the import is complete. It must not be called after that. */
  boolean poll() {
    VersionPage received = hasAllPages ? null : LeaderClient.pollResult(page);
    if (received != null && importPage(received.tables())) {
      hasAllPages = received.isLast();
      if (!hasAllPages) {
        page = requestPage(received.tables().getLast().table());
      }
    }
    if (!hasAllPages || !context.fields().pollUpdates(legacy.createFieldUpdates())) {
      return false;
    }
    unexplainedNames.forEach(states::addFormerName);
    return true;
  }

  private CompletableFuture<VersionPage> requestPage(String afterTable) {
    return context
        .leader()
        .sendRequest(new ListVersions(filter, startIndex, endIndex, afterTable), VersionPage.class);
  }

  private boolean importPage(List<TableVersions> page) {
    List<TableVersions> tables =
        page.stream()
            .filter(table -> !TableRules.isToolTable(table.table()))
            .filter(table -> table.exists() || legacy.mayHaveSent(table.table()))
            .map(this::selectNames)
            .toList();
    Map<String, UnaryOperator<TopicFields>> updates = new HashMap<>();
    tables.forEach(table ->
        updates.put(table.table(), fields -> fields.withFormerRecords(table.definitions())));
    if (!context.fields().pollUpdates(updates)) {
      return false;
    }
    tables.forEach(this::createState);
    return true;
  }

  private TableVersions selectNames(TableVersions table) {
    return new TableVersions(
        table.table(),
        table.definitions().stream().map(version -> version.selectNames(takesNewNames)).toList(),
        table.exists());
  }

  private void createState(TableVersions table) {
    String name = table.table();
    unexplainedNames.remove(TopicFields.computeDigest(name));
    TableDefinition last = table.definitions().getLast();
    TableState state = states.editState(name, /* exists= */ true);
    state.isDropped = !table.exists();
    state.droppedDefinition = table.exists() ? null : last;
    legacy.restoreReplacements(name, state);
    Set<String> dropped = new HashSet<>();
    table.definitions().forEach(version -> dropped.addAll(listNames(version)));
    dropped.removeAll(listNames(last));
    state.droppedColumns = Set.copyOf(dropped);
    state.filledColumns =
        last.columns().stream()
            .filter(column -> legacy.mayHaveAdded(name, column) || wasAdded(table, column))
            .map(SinkColumns::foldName)
            .collect(Collectors.toUnmodifiableSet());
  }

  /** Returns whether the first version with {@code column} left it to sinks to fill. */
  private static boolean wasAdded(TableVersions table, Column column) {
    List<TableDefinition> versions = table.definitions();
    for (int index = 0; index < versions.size(); index++) {
      Column first = versions.get(index).findColumn(column.name());
      if (first != null) {
        return index > 0 && SinkColumns.isFilledBySink(first);
      }
    }
    return false;
  }

  private static Set<String> listNames(TableDefinition definition) {
    return definition.columns().stream().map(SinkColumns::foldName).collect(Collectors.toSet());
  }
}
