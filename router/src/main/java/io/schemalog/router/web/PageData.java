package io.schemalog.router.web;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.protocol.admin.ClusterSurvey;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.admin.HistoryPages;
import io.schemalog.protocol.admin.ReaderSurvey;
import io.schemalog.protocol.admin.Rollout;
import io.schemalog.protocol.admin.ShardProgress;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.HistoryItem;
import io.schemalog.protocol.control.ServerRole;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.sql.ddl.render.DefinitionDiff;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Collects what the status page shows, as JSON. Every method blocks. */
final class PageData {
  private static final JsonNodeFactory JSON = JsonNodeFactory.instance;
  private static final Duration SURVEY_MAX_AGE = Duration.ofSeconds(2);
  private static final long SHOWN_LAG_MILLIS = 1_000;
  private static final int MAX_HISTORY_ITEMS = 8;

  private final ControlClient control;
  private final ClusterConfig config;
  private @Nullable ClusterSurvey survey;
  private ReaderSurvey readers = new ReaderSurvey(List.of(), List.of());
  private long surveyTime;

  PageData(ControlClient control, ClusterConfig config) {
    this.control = control;
    this.config = config;
  }

  /**
   * Describes the shards by their version of {@code requestedTable}, or of a differing table if
   * that is empty.
   */
  ObjectNode describeCluster(String requestedTable) {
    ClusterSurvey current = getSurvey();
    List<String> differing = current.listDifferingTables();
    String table =
        !requestedTable.isEmpty()
            ? requestedTable
            : differing.stream()
                .findFirst()
                .or(() ->
                    current.tablesByShard().values().stream()
                        .findFirst()
                        .flatMap(tables -> tables.keySet().stream().min(Comparator.naturalOrder())))
                .orElse(null);
    ObjectNode root =
        JSON.objectNode()
            .put("shard_count", config.shardCount())
            .put("servers_up", current.statuses().size())
            .put("table", table);
    differing.forEach(root.putArray("differing_tables")::add);
    root.set("variants", describeVariants(table == null ? List.of() : current.listVariants(table)));
    addServers(root, current.statuses());
    root.set("readers", describeReaders());
    return root;
  }

  /** Describes the most recent changes of {@code table}, newest first. */
  ArrayNode describeHistory(int shard, String table) {
    List<HistoryItem> items = new ArrayList<>();
    HistoryPages.forEachItem(control, config.checkShard(shard), null, table, items::add);
    ArrayNode history = JSON.arrayNode();
    int first = Math.max(0, items.size() - MAX_HISTORY_ITEMS);
    TableVersion previous = first == 0 ? null : findVersion(items.get(first - 1));
    for (HistoryItem item : items.subList(first, items.size())) {
      TableVersion version = findVersion(item);
      boolean isAltered =
          previous != null && version != null && previous.tableId() == version.tableId();
      List<String> differences =
          isAltered
              ? DefinitionDiff.describeById(
                  requireNonNull(previous).definition(), requireNonNull(version).definition())
              : List.of(item.ddl());
      differences.forEach(
          history
                  .insertObject(0)
                  .put("position", item.position().toString())
                  .put("rollout", item.rolloutId())
                  .putArray("differences")
              ::add);
      previous = version;
    }
    return history;
  }

  static ArrayNode describeRollouts(List<Rollout> rollouts) {
    ArrayNode array = JSON.arrayNode();
    for (Rollout rollout : rollouts) {
      array
          .addObject()
          .put("id", rollout.id())
          .put("status", rollout.status().getLabel())
          .put("summary", rollout.summary())
          .put("saved_count", rollout.countShards(ShardProgress.State.SAVED))
          .put("shard_count", rollout.shards().size())
          .put("error", rollout.error() == null ? null : rollout.error().getMessage());
    }
    return array;
  }

  /** However many browsers poll, the servers are asked once in {@link #SURVEY_MAX_AGE}. */
  private synchronized ClusterSurvey getSurvey() {
    if (survey == null || System.nanoTime() - surveyTime > SURVEY_MAX_AGE.toNanos()) {
      Future<ReaderSurvey> readerSurvey =
          CompletableFuture.supplyAsync(
              () -> ReaderSurvey.collect(control, config), Thread::startVirtualThread);
      survey = ClusterSurvey.collect(control, config);
      readers = Futures.await(readerSurvey);
      surveyTime = System.nanoTime();
    }
    return survey;
  }

  private @Nullable TableVersion findVersion(HistoryItem item) {
    return control.callPrimary(
                item.position().shard(),
                new ControlRequest.GetDefinition(item.table(), item.position()))
            instanceof ControlResponse.Tables found
        ? found.tables().get(item.table())
        : null;
  }

  /** Describes each variant relative to the last, which a running rollout has not reached yet. */
  private static ArrayNode describeVariants(List<ClusterSurvey.Variant> variants) {
    ArrayNode array = JSON.arrayNode();
    for (ClusterSurvey.Variant variant : variants) {
      TableDefinition base = variants.getLast().definition();
      TableDefinition definition = variant.definition();
      ObjectNode json =
          array
              .addObject()
              .put("fingerprint", definition == null ? null : definition.fingerprint().toString());
      variant.shards().forEach(json.putArray("shards")::add);
      ArrayNode differences = json.putArray("differences");
      if (base != null && definition != null) {
        DefinitionDiff.describeByName(base, definition).forEach(differences::add);
      }
    }
    return array;
  }

  private void addServers(ObjectNode root, Map<NodeName, ControlResponse.Status> statuses) {
    ArrayNode servers = root.putArray("servers");
    Set<Integer> withoutPrimary =
        new TreeSet<>(IntStream.range(0, config.shardCount()).boxed().toList());
    for (NodeConfig server : config.servers()) {
      ControlResponse.Status status = statuses.get(server.name());
      if (status == null) {
        servers
            .addObject()
            .put("name", server.name().toString())
            .put("role", "down")
            .putNull("lag_millis");
      } else if (status.role() == ServerRole.PRIMARY) {
        withoutPrimary.remove(server.name().shard());
      } else if (status.role() == ServerRole.RECOVERING || status.lagMillis() >= SHOWN_LAG_MILLIS) {
        servers
            .addObject()
            .put("name", server.name().toString())
            .put("role", status.role().name().toLowerCase(Locale.ROOT))
            .put("lag_millis", status.lagMillis());
      }
    }
    withoutPrimary.forEach(root.putArray("shards_without_primary")::add);
  }

  private synchronized ArrayNode describeReaders() {
    ArrayNode array = JSON.arrayNode();
    for (ReaderSurvey.Reader reader : readers.readers()) {
      array
          .addObject()
          .put("name", reader.name())
          .put("connected", reader.isConnected())
          .put("shard_count", reader.shards().size())
          .put("lag_millis", reader.getMaxLagMillis());
    }
    return array;
  }
}
