package io.schemalog.tracker;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.TableDefinition;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A router's knowledge of all shards. Written by the subscriber's loop; any thread reads it without
 * locks.
 */
public final class ClusterView {
  /** A connected shard's view has every change that was saved longer ago than this. */
  public static final Duration MAX_STALENESS = Duration.ofSeconds(10);

  private final LongSupplier nanoClock;
  private final AtomicLongArray connectedUntilNanos;
  private final AtomicReferenceArray<@Nullable ShardView> views;
  private final AtomicReferenceArray<ShardStatus> statuses;
  private final Map<Fingerprint, TableDefinition> definitions;
  private final List<IntConsumer> listeners = new CopyOnWriteArrayList<>();
  private final AtomicInteger loadedShardCount = new AtomicInteger();
  private final CompletableFuture<String> restoreNotice = new CompletableFuture<>();

  /** Replaced after every change of a view, so that no entry outlives the views that gave it. */
  private volatile Map<String, List<TableDefinition>> definitionsByTable =
      new ConcurrentHashMap<>();

  /** The union of the views' misplaced tables. */
  private volatile Map<String, String> misplacedTables = Map.of();

  ClusterView(
      int shardCount, Map<Fingerprint, TableDefinition> definitions, LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    long[] deadlines = new long[shardCount];
    Arrays.fill(deadlines, nanoClock.getAsLong());
    this.connectedUntilNanos = new AtomicLongArray(deadlines);
    this.views = new AtomicReferenceArray<>(shardCount);
    this.statuses = new AtomicReferenceArray<>(shardCount);
    this.definitions = definitions;
  }

  /** Returns a view that never loads a shard. */
  public static ClusterView createEmpty(int shardCount) {
    return new ClusterView(shardCount, Map.of(), () -> 0);
  }

  public int getShardCount() {
    return views.length();
  }

  public int getLoadedShardCount() {
    return loadedShardCount.get();
  }

  /**
   * Returns null until the shard's primary has confirmed a first view. Later results never go back.
   */
  public @Nullable ShardView getShardView(int shard) {
    return views.get(shard);
  }

  public ShardStatus getShardStatus(int shard) {
    return statuses.get(shard);
  }

  /**
   * Returns whether the shard's primary is reachable, and a view that is read after this call has
   * every change that was saved more than {@link #MAX_STALENESS} before it.
   */
  public boolean isConnected(int shard) {
    return getShardStatus(shard).primary() != null
        && connectedUntilNanos.get(shard) - nanoClock.getAsLong() > 0;
  }

  /** Returns the distinct definitions that the views have for {@code table}, from a cache. */
  public List<TableDefinition> listDefinitions(String table) {
    Map<String, List<TableDefinition>> cache = definitionsByTable;
    List<TableDefinition> cached = cache.get(table);
    if (cached != null) {
      return cached;
    }
    Set<TableDefinition> distinct = new LinkedHashSet<>();
    for (int shard = 0; shard < views.length(); shard++) {
      ShardView view = views.get(shard);
      TableDefinition definition = view == null ? null : view.findTable(table);
      if (definition != null) {
        distinct.add(definition);
      }
    }
    List<TableDefinition> found = List.copyOf(distinct);
    if (!found.isEmpty()) {
      cache.put(table, found);
    }
    return found;
  }

  /**
   * Returns the former name of {@code table}, if a shard has renamed it from another placement
   * rule.
   */
  public @Nullable String findMisplacingName(String table) {
    return misplacedTables.get(table);
  }

  /** Returns a definition that a view has, recently had, or that was fetched by itself. */
  public @Nullable TableDefinition findDefinition(Fingerprint fingerprint) {
    return definitions.get(fingerprint);
  }

  /**
   * Adds a listener that receives the shard number, on the subscriber's loop, after each change of
   * a view or of a server's reachability, role or term.
   */
  public void addListener(IntConsumer listener) {
    listeners.add(listener);
  }

  /**
   * Returns a future that completes, on the subscriber's loop, with a description of the first
   * shard whose log has lost a position that it reported. Its view cannot follow it, and stays
   * disconnected.
   */
  public CompletableFuture<String> getRestoreNotice() {
    return restoreNotice;
  }

  void setShardView(int shard, ShardView view) {
    ShardView previous = views.get(shard);
    if (!view.getMisplacedTables()
        .equals(previous == null ? Map.of() : previous.getMisplacedTables())) {
      // This precedes the view, so that no statement finds the table without its former name.
      Map<String, String> union = new HashMap<>(view.getMisplacedTables());
      for (int other = 0; other < views.length(); other++) {
        ShardView otherView = views.get(other);
        if (other != shard && otherView != null) {
          union.putAll(otherView.getMisplacedTables());
        }
      }
      misplacedTables = union;
    }
    if (views.getAndSet(shard, view) == null) {
      loadedShardCount.incrementAndGet();
    }
    definitionsByTable = new ConcurrentHashMap<>();
    notifyListeners(shard);
  }

  /** Records that the shard's view has every change that was saved before {@code nanos}. */
  void setCompleteAt(int shard, long nanos) {
    connectedUntilNanos.set(shard, nanos + MAX_STALENESS.toNanos());
  }

  void setShardStatus(int shard, ShardStatus status) {
    statuses.set(shard, status);
  }

  void notifyListeners(int shard) {
    for (IntConsumer listener : listeners) {
      listener.accept(shard);
    }
  }
}
