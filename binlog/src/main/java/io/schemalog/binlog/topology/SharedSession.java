package io.schemalog.binlog.topology;

import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.protocol.cluster.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * A session for short queries without state, which all shards of the process on one server use. The
 * driver runs one query at a time. After a failure, later users get another connection.
 */
public final class SharedSession implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final Map<Key, Slot> SLOTS = new ConcurrentHashMap<>();

  private record Key(Path directory, Address address) {}

  private static final class Slot {
    final ReentrantLock lock = new ReentrantLock();
    @Nullable SharedSession current;
  }

  private final Slot slot;
  private final MysqlSession session;
  private int userCount;

  private SharedSession(Slot slot, MysqlSession session) {
    this.slot = slot;
    this.session = session;
  }

  /** Work that ends with a failure or an interrupt, or when its session is no longer needed. */
  @FunctionalInterface
  public interface Task<E extends Exception> {
    void run(MysqlSession session) throws SQLException, IOException, InterruptedException, E;
  }

  public static <E extends Exception> void runTask(MysqlShard shard, Address server, Task<E> task)
      throws SQLException, IOException, InterruptedException, E {
    try (SharedSession shared = acquire(shard, server)) {
      try {
        task.run(shared.session);
      } catch (SQLException failure) {
        shared.retire();
        throw failure;
      }
    }
  }

  private static SharedSession acquire(MysqlShard shard, Address server)
      throws SQLException, InterruptedException {
    Slot slot =
        shard.sharesServers()
            ? SLOTS.computeIfAbsent(new Key(shard.directory().path(), server), _ -> new Slot())
            : new Slot();
    slot.lock.lockInterruptibly();
    try {
      if (slot.current == null) {
        slot.current =
            new SharedSession(slot, new MysqlSession(shard.getConnector(server, TIMEOUT)));
      }
      slot.current.userCount++;
      return slot.current;
    } finally {
      slot.lock.unlock();
    }
  }

  /** Keeps later users from this connection, which may have failed or lack a new privilege. */
  private void retire() {
    slot.lock.lock();
    try {
      slot.current = equals(slot.current) ? null : slot.current;
    } finally {
      slot.lock.unlock();
    }
  }

  @Override
  public void close() throws SQLException {
    slot.lock.lock();
    try {
      if (--userCount == 0) {
        retire();
        session.close();
      }
    } finally {
      slot.lock.unlock();
    }
  }
}
