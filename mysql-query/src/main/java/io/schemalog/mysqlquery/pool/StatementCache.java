package io.schemalog.mysqlquery.pool;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.schemalog.mysqlquery.connection.MysqlChannel;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The pins and clients' statements that one connection has prepared. Owned by the event loop. */
final class StatementCache {
  /** The heap that a pin takes. */
  static final int ENTRY_BYTES = 256;

  /** Bounds the statement texts that one connection keeps in the executor's heap. */
  private static final int MAX_TEXT_BYTES = 256 << 10;

  /** A background pin can wait for a metadata lock, which must not block other tables' pins. */
  private static final Duration ROUND_TRIP_TIMEOUT = Duration.ofSeconds(1);

  private static final class Entry {
    final int statementId;
    Object value;
    long useNumber;

    Entry(int statementId, Object value) {
      this.statementId = statementId;
      this.value = value;
    }
  }

  /**
   * MySQL runs a prepared statement in the database in which it was prepared.
   *
   * @param name a {@link Pin.Key}, or a statement's bytes as characters
   */
  private record Key(ShardDatabase database, Object name) {}

  /** The connection's current one, to which all names refer. */
  ShardDatabase database;

  private final StatementBudget budget;
  private final MysqlChannel channel;

  /** The most recently used last. */
  private final SequencedMap<Key, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);

  private int textBytes;

  StatementCache(StatementBudget budget, MysqlChannel channel, ShardDatabase database) {
    this.database = database;
    this.budget = budget;
    this.channel = channel;
  }

  boolean hasPin(ShardDatabase pinDatabase, Pin.Key key) {
    return entries.containsKey(new Key(pinDatabase, key));
  }

  @Nullable Pin findPin(Pin.Key key) {
    return (Pin) find(key);
  }

  @Nullable PreparedSql findStatement(byte[] sql) {
    return (PreparedSql) find(new String(sql, ISO_8859_1));
  }

  /** Adds {@code pin}, or updates the pin of the same statement. */
  void putPin(Pin.Key key, Pin pin) {
    Entry entry = entries.get(new Key(database, key));
    if (entry == null) {
      add(key, new Entry(pin.statementId(), pin));
    } else {
      entry.value = pin;
    }
  }

  void putStatement(byte[] sql, PreparedSql statement) {
    textBytes += sql.length;
    add(new String(sql, ISO_8859_1), new Entry(statement.statementId, statement));
  }

  void removeStatement(byte[] sql) {
    remove(new String(sql, ISO_8859_1));
  }

  /** Closes the statement of {@code key}, if there is one, without a flush. */
  void remove(Object key) {
    removeEntry(new Key(database, key));
  }

  private void removeEntry(Key key) {
    Entry entry = entries.remove(key);
    if (entry != null) {
      textBytes -= key.name instanceof String text ? text.length() : 0;
      budget.addCount(-1);
      channel.sendCloseStatement(entry.statementId);
    }
  }

  int size() {
    return entries.size();
  }

  long getOldestUseNumber() {
    return entries.isEmpty() ? Long.MAX_VALUE : entries.firstEntry().getValue().useNumber;
  }

  void removeOldest() {
    removeEntry(entries.firstEntry().getKey());
  }

  void flush() {
    channel.flush();
  }

  /**
   * Completes on the loop, once MySQL has run all earlier commands, the connection has ended, or
   * {@link #ROUND_TRIP_TIMEOUT} has passed.
   */
  CompletableFuture<?> sendRoundTrip() {
    CompletableFuture<Boolean> isAnswered = new CompletableFuture<>();
    channel.sendQuery("DO 0", _ -> isAnswered.complete(true));
    channel.flush();
    channel.scheduleTask(ROUND_TRIP_TIMEOUT, () -> isAnswered.complete(false));
    return isAnswered;
  }

  /** Closes the statements that exceed the heap's bound, which a long one does by itself. */
  void trimTexts() {
    if (textBytes > MAX_TEXT_BYTES) {
      for (Key key : List.copyOf(entries.keySet())) {
        if (key.name instanceof String && textBytes > MAX_TEXT_BYTES / 4 * 3) {
          removeEntry(key);
        }
      }
    }
  }

  /** Forgets the statements of a connection that has closed. */
  void clear() {
    budget.addCount(-entries.size());
    entries.clear();
    textBytes = 0;
  }

  private @Nullable Object find(Object key) {
    Entry entry = entries.get(new Key(database, key));
    if (entry == null) {
      return null;
    }
    entry.useNumber = budget.createUseNumber();
    return entry.value;
  }

  private void add(Object key, Entry entry) {
    entry.useNumber = budget.createUseNumber();
    entries.put(new Key(database, key), entry);
    budget.addCount(1);
  }
}
