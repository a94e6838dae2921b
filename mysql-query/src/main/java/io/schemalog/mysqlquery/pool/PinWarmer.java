package io.schemalog.mysqlquery.pool;

import io.schemalog.catalog.TableDefinition;
import io.schemalog.mysqlquery.connection.MysqlChannel;
import io.schemalog.protocol.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Pins in the background the tables that statements have used on other servers, so that a rare
 * table is cold once in a process and not once in each pool. One batch runs at a time, which takes
 * at most a third of a core of all MySQL servers together. See journal/latency-on-mysql.md. Owned
 * by the event loop.
 */
public final class PinWarmer {
  /** The pins that share a round trip and an inspection. Fewer are left to their statements. */
  static final int BATCH_SIZE = 16;

  private static final int MAX_SCANNED_COUNT = 256;

  /**
   * A batch is followed by a pause of this many times its duration, so a busy machine gets fewer.
   */
  private static final int PAUSE_FACTOR = 2;

  /** MySQL sends each reply by itself, and would otherwise wake the loop five times for a pin. */
  private static final Duration READ_DELAY = Duration.ofMillis(3);

  /** A batch that waits for a metadata lock stops only its own pool's. */
  private static final Duration BATCH_TIMEOUT = Duration.ofSeconds(1);

  /** Pins end with their connections, and are then made again after at most this time. */
  private static final Duration RESCAN_INTERVAL = Duration.ofMinutes(10);

  /** One shard's database on one server. */
  public static final class Target {
    private final ServerPool pool;
    private final ShardDatabase database;
    private final Predicate<ExecutedSet> isLogRead;

    /** For each group, the index of the first key that may lack a pin. */
    private final Map<UsedTables.Group, Integer> nextIndexes = new HashMap<>();

    private long scanNanos;
    private boolean isPrimary;
    private boolean isBusy;

    public Target(ServerPool pool, ShardDatabase database, Predicate<ExecutedSet> isLogRead) {
      this.pool = pool;
      this.database = database;
      this.isLogRead = isLogRead;
    }
  }

  private final EventLoop loop;
  private final SequencedSet<Target> waitingTargets = new LinkedHashSet<>();
  private long nextTurnNanos;
  private boolean isTurnScheduled;

  public PinWarmer(EventLoop loop) {
    this.loop = loop;
    this.nextTurnNanos = loop.nanoTime();
  }

  /** Gives {@code target} turns until it lacks less than a batch. Called periodically. */
  public void requestTurns(Target target, boolean isPrimary) {
    target.isPrimary = isPrimary;
    if (!target.isBusy) {
      waitingTargets.add(target);
      scheduleTurn();
    }
  }

  private void scheduleTurn() {
    if (!isTurnScheduled && !waitingTargets.isEmpty() && loop.nanoTime() - nextTurnNanos >= 0) {
      isTurnScheduled = true;
      loop.execute(this::runTurn);
    }
  }

  private void runTurn() {
    isTurnScheduled = false;
    Target target = waitingTargets.removeFirst();
    if (loop.nanoTime() - target.scanNanos > RESCAN_INTERVAL.toNanos()) {
      target.nextIndexes.clear();
      target.scanNanos = loop.nanoTime();
    }
    for (UsedTables.Group group : UsedTables.INSTANCE.listGroups(BATCH_SIZE)) {
      if ((target.isPrimary || group.purpose == Pin.Purpose.READ) && tryStartBatch(target, group)) {
        break;
      }
    }
    scheduleTurn();
  }

  private boolean tryStartBatch(Target target, UsedTables.Group group) {
    int startIndex = target.nextIndexes.getOrDefault(group, 0);
    List<Pin.Key> candidates = group.listKeys(startIndex, MAX_SCANNED_COUNT);
    PooledConnection connection =
        candidates.size() < BATCH_SIZE
            ? null
            : target.pool.findSpareConnection(target.database, group.settings);
    if (connection == null) {
      return false;
    }
    List<Pin.Key> keys = new ArrayList<>();
    int scannedCount = 0;
    while (scannedCount < candidates.size() && keys.size() < BATCH_SIZE) {
      Pin.Key key = candidates.get(scannedCount++);
      if (!target.pool.hasPin(target.database, group.settings, key)) {
        keys.add(key);
      }
    }
    target.nextIndexes.put(group, startIndex + scannedCount);
    if (keys.isEmpty()) {
      return false;
    }
    target.pool.takeSpareConnection(connection);
    new Batch(target, connection, keys).start();
    return true;
  }

  private final class Batch implements PooledConnection.PinListener {
    private final Target target;
    private final PooledConnection connection;
    private final List<Pin.Key> keys;
    private final long startNanos = loop.nanoTime();
    private int finishedCount;

    Batch(Target target, PooledConnection connection, List<Pin.Key> keys) {
      this.target = target;
      this.connection = connection;
      this.keys = keys;
    }

    void start() {
      target.isBusy = true;
      nextTurnNanos = loop.nanoTime() + BATCH_TIMEOUT.toNanos();
      MysqlChannel channel = connection.getChannel();
      channel.setReading(false);
      loop.schedule(READ_DELAY, () -> channel.setReading(true));
      channel.runWithOneFlush(() -> keys.forEach(key -> connection.pinTable(key, 0, null, this)));
    }

    @Override
    public void onPinned(@Nullable TableDefinition definition) {
      finishPin();
    }

    /** A statement that needs the pin reports the failure. */
    @Override
    public void onFailure(Exception failure) {
      finishPin();
    }

    private void finishPin() {
      if (++finishedCount < keys.size()) {
        return;
      }
      for (Pin.Key key : keys) {
        Pin pin = connection.findPin(key);
        if (pin != null && pin.unreadSet() != null && target.isLogRead.test(pin.unreadSet())) {
          connection.markPinRead(key, pin);
        }
      }
      connection.getChannel().setReading(true);
      connection.release();
      target.isBusy = false;
      long pauseNanos =
          Math.min(PAUSE_FACTOR * (loop.nanoTime() - startNanos), BATCH_TIMEOUT.toNanos());
      nextTurnNanos = loop.nanoTime() + pauseNanos;
      waitingTargets.add(target);
      loop.schedule(Duration.ofNanos(pauseNanos), PinWarmer.this::scheduleTurn);
    }
  }
}
