package io.schemalog.tracker;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.TableDefinition;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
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

  /** What is known of one shard. */
  private static final class Entry {
    volatile long connectedUntilNanos;
    volatile @Nullable ShardView view;
    volatile @Nullable ShardStatus status;
  }

  private final LongSupplier nanoClock;

  /** Never shrinks, so that a reader with an earlier shard count stays within it. */
  private final List<Entry> entries = new CopyOnWriteArrayList<>();

  private volatile int shardCount;
  private final Map<Fingerprint, TableDefinition> definitions;
  private final List<IntConsumer> listeners = new CopyOnWriteArrayList<>();
  private final AtomicInteger loadedShardCount = new AtomicInteger();
  private final CompletableFuture<String> restoreNotice = new CompletableFuture<>();

  /** Replaced after every change of a view, so that no entry outlives the views that gave it. */
  private volatile DistinctDefinitions distinctDefinitions = new DistinctDefinitions(this);

  /** The union of the views' misplaced tables. */
  private volatile Map<String, String> misplacedTables = Map.of();

  ClusterView(
      int shardCount, Map<Fingerprint, TableDefinition> definitions, LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    reserveShards(shardCount);
    this.shardCount = shardCount;
    this.definitions = definitions;
  }

  /** Returns a view that never loads a shard. */
  public static ClusterView createEmpty(int shardCount) {
    return new ClusterView(shardCount, Map.of(), () -> 0);
  }

  public int getShardCount() {
    return shardCount;
  }

  public int getLoadedShardCount() {
    return loadedShardCount.get();
  }

  /**
   * Returns null until the shard's leader has confirmed a first view. Later results never go back.
   */
  public @Nullable ShardView getShardView(int shard) {
    return entries.get(shard).view;
  }

  public ShardStatus getShardStatus(int shard) {
    return requireNonNull(entries.get(shard).status);
  }

  /**
   * Returns whether the shard's leader is reachable, and a view that is read after this call has
   * every change that was saved more than {@link #MAX_STALENESS} before it.
   */
  public boolean isConnected(int shard) {
    return getShardStatus(shard).primary() != null
        && entries.get(shard).connectedUntilNanos - nanoClock.getAsLong() > 0;
  }

  /** Returns the distinct definitions that the views have for {@code table}, from a cache. */
  public List<TableDefinition> listDefinitions(String table) {
    return distinctDefinitions.listDefinitions(table);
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

  /** Lets the subscriptions of shards below {@code count} publish, before readers count them. */
  void reserveShards(int count) {
    while (entries.size() < count) {
      Entry entry = new Entry();
      entry.connectedUntilNanos = nanoClock.getAsLong();
      entries.add(entry);
    }
  }

  /** Discards the views of the shards from {@code count} on. */
  void setShardCount(int count) {
    int previousCount = shardCount;
    shardCount = count;
    for (Entry entry : entries.subList(Math.min(count, previousCount), previousCount)) {
      loadedShardCount.addAndGet(entry.view == null ? 0 : -1);
      entry.view = null;
    }
    distinctDefinitions = new DistinctDefinitions(this);
  }

  void setShardView(int shard, ShardView view) {
    ShardView previous = entries.get(shard).view;
    if (!view.getMisplacedTables()
        .equals(previous == null ? Map.of() : previous.getMisplacedTables())) {
      // This precedes the view, so that no statement finds the table without its former name.
      Map<String, String> union = new HashMap<>(view.getMisplacedTables());
      for (int other = 0; other < shardCount; other++) {
        ShardView otherView = entries.get(other).view;
        if (other != shard && otherView != null) {
          union.putAll(otherView.getMisplacedTables());
        }
      }
      misplacedTables = union;
    }
    entries.get(shard).view = view;
    if (previous == null) {
      loadedShardCount.incrementAndGet();
    }
    distinctDefinitions = new DistinctDefinitions(this);
    notifyListeners(shard);
  }

  /** Records that the shard's view has every change that was saved before {@code nanos}. */
  void setCompleteAt(int shard, long nanos) {
    entries.get(shard).connectedUntilNanos = nanos + MAX_STALENESS.toNanos();
  }

  void setShardStatus(int shard, ShardStatus status) {
    entries.get(shard).status = status;
  }

  void notifyListeners(int shard) {
    for (IntConsumer listener : listeners) {
      listener.accept(shard);
    }
  }
}
