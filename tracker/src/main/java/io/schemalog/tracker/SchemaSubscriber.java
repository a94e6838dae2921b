package io.schemalog.tracker;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.transport.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;

/**
 * Maintains a router's {@link ClusterView}. Its state belongs to one event loop, and its methods
 * may be called from any thread. Futures complete on that loop, or fail within about five seconds
 * with a retryable {@link SqlException}.
 */
public final class SchemaSubscriber {
  /** The unit of every timeout in the subscriber. */
  static final Duration TICK_INTERVAL = Duration.ofMillis(500);

  private final EventLoop loop;
  private final ObjectStore store = new ObjectStore();
  private final ObjectFetcher fetcher = new ObjectFetcher(store);
  private final ClusterView view;
  private final ConnectionQueue connectionQueue;
  private final SubscriptionMode mode;

  /** Ends with the closed subscriptions of retired shards, whose futures never complete. */
  private final List<ShardSubscription> shards;

  private boolean closed;

  public SchemaSubscriber(EventLoop loop, int shardCount) {
    this(loop, shardCount, SubscriptionMode.ONE_SERVER);
  }

  public SchemaSubscriber(EventLoop loop, int shardCount, SubscriptionMode mode) {
    this.loop = loop;
    this.view = new ClusterView(shardCount, store.getDefinitions(), loop::nanoTime);
    this.connectionQueue = new ConnectionQueue(loop, view);
    this.mode = mode;
    this.shards =
        new CopyOnWriteArrayList<>(
            IntStream.range(0, shardCount).mapToObj(this::createSubscription).toList());
  }

  private ShardSubscription createSubscription(int shard) {
    return new ShardSubscription(shard, loop, mode, view, store, fetcher, connectionQueue);
  }

  public ClusterView view() {
    return view;
  }

  public void start() {
    loop.execute(() -> {
      startSubscriptions(shards);
      loop.schedule(TICK_INTERVAL, this::onTick);
    });
  }

  /**
   * Returns the shard's view once it includes {@code schemaIndex}, which must be a saved change or
   * 0.
   */
  public CompletableFuture<ShardView> catchUp(int shard, long schemaIndex) {
    ShardSubscription subscription = shards.get(shard);
    CompletableFuture<ShardView> result = new CompletableFuture<>();
    loop.execute(() -> subscription.catchUp(schemaIndex, result));
    return result;
  }

  /**
   * Returns a view with every change that was saved before this call, and the lineage of {@code
   * table}.
   */
  public CompletableFuture<ConfirmedTable> confirmTable(int shard, String table) {
    ShardSubscription subscription = shards.get(shard);
    CompletableFuture<ConfirmedTable> result = new CompletableFuture<>();
    loop.execute(() ->
        subscription
            .confirm(table)
            .thenCompose(reply ->
                catchUp(shard, reply.schemaIndex())
                    .thenAccept(shardView ->
                        result.complete(new ConfirmedTable(shardView, reply.lineage()))))
            .exceptionally(wrapper -> {
              result.completeExceptionally(requireNonNull(wrapper.getCause()));
              return null;
            }));
    return result;
  }

  /**
   * Returns a definition that {@code server} has named, fetching it from there if it is unknown.
   */
  public CompletableFuture<TableDefinition> fetchDefinition(
      NodeName server, Fingerprint fingerprint) {
    HeartbeatLink link = shards.get(server.shard()).getLink(server.member());
    CompletableFuture<TableDefinition> result = new CompletableFuture<>();
    loop.execute(() ->
        fetcher.run(
            link,
            /* small= */ true,
            missing -> {
              TableDefinition definition = store.resolveDefinition(fingerprint, missing);
              if (definition != null) {
                result.complete(definition);
              }
              return definition != null;
            },
            () ->
                result.completeExceptionally(
                    new SqlException(
                        SqlError.SCHEMA_MISMATCH,
                        server + " did not supply definition " + fingerprint))));
    return result;
  }

  /** Closes the connections. The view keeps its last state, and pending futures never complete. */
  public void close() {
    loop.execute(() -> {
      closed = true;
      shards.forEach(ShardSubscription::close);
    });
  }

  /**
   * Follows the shards below {@code count} from now on. Called on the loop, after {@link #start}.
   */
  public void setShardCount(int count) {
    int previousCount = view.getShardCount();
    shards.subList(Math.min(count, previousCount), previousCount).forEach(ShardSubscription::close);
    view.reserveShards(count);
    for (int shard = previousCount; shard < count; shard++) {
      if (shard < shards.size()) {
        shards.set(shard, createSubscription(shard));
      } else {
        shards.add(createSubscription(shard));
      }
    }
    view.setShardCount(count);
    startSubscriptions(shards.subList(Math.min(count, previousCount), count));
  }

  private void startSubscriptions(List<ShardSubscription> subscriptions) {
    subscriptions.forEach(ShardSubscription::start);
    for (int member = 0; member < NodeName.MEMBER_COUNT; member++) {
      for (ShardSubscription shard : subscriptions) {
        connectionQueue.addLink(shard.getLink(member));
      }
    }
  }

  private void onTick() {
    if (closed) {
      return;
    }
    loop.schedule(TICK_INTERVAL, this::onTick);
    fetcher.onTick();
    shards.subList(0, view.getShardCount()).forEach(ShardSubscription::onTick);
    store.sweep(view, fetcher.isFetching());
  }
}
