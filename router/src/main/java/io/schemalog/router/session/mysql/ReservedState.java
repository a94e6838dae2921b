package io.schemalog.router.session.mysql;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.mysql.server.CharacterSet;
import io.schemalog.mysql.server.TextResult;
import io.schemalog.router.forwarding.StateUse;
import io.schemalog.router.forwarding.TemporaryTable;
import io.schemalog.router.routing.SessionLink;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.ddl.render.SqlText;
import io.schemalog.sql.ddl.text.TableText;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a session has on its reserved connections, which it keeps only while they have something.
 * Owned by its event loop.
 */
final class ReservedState {
  /** Named locks exclude each other only on one server. */
  static final int NAMED_LOCK_SHARD = 0;

  private static final int MAX_TEMPORARY_TABLE_COUNT = 256;
  private static final int MAX_EXAMINED_NAME_COUNT = 1024;
  private static final int MAX_TRACKED_LOCK_COUNT = 64;
  private static final int MAX_LOCK_NAME_BYTES = 256;
  private static final String TEMPORARY_PREFIX = "CREATE TEMPORARY ";

  final SessionLink link;
  final Map<String, TemporaryTable> temporaryTables = new HashMap<>(0);

  /** The names that may be locked, as literals. */
  private final Set<String> lockNames = new LinkedHashSet<>(0);

  /** Whether a lock may have a name that is not known. */
  private boolean hasUntrackedLocks;

  /** The shards on which a stored routine may have left any state. */
  private final Set<Integer> routineShards = new HashSet<>(0);

  /** The names that no temporary table has had since the latest routine, each after its shard. */
  private final Set<String> examinedNames = new HashSet<>(0);

  private int latestRoutineShard = -1;
  private int tableLockShard = -1;

  ReservedState(SessionLink link) {
    this.link = link;
  }

  boolean isEmpty() {
    return link.getReservedShards().isEmpty();
  }

  boolean mayHoldNamedLocks() {
    return hasUntrackedLocks || !lockNames.isEmpty();
  }

  /** Returns the shard on which the session has last run a routine, or -1. */
  int getRoutineShard() {
    return latestRoutineShard;
  }

  void addRoutineShard(int shard) {
    routineShards.add(shard);
    latestRoutineShard = shard;
    examinedNames.clear();
  }

  boolean hasRunRoutineOn(int shard) {
    return routineShards.contains(shard);
  }

  /**
   * Returns whether a routine on {@code shard} may have created the temporary table {@code name}.
   */
  boolean mayHaveHiddenTable(int shard, String name) {
    return hasRunRoutineOn(shard)
        && !temporaryTables.containsKey(name)
        && !examinedNames.contains(shard + ":" + name);
  }

  /** Returns the shard on which {@code LOCK TABLES} is in effect, or -1. */
  int getTableLockShard() {
    return tableLockShard;
  }

  void setTableLockShard(int shard) {
    tableLockShard = shard;
  }

  /** Records the names that a statement has passed to {@code GET_LOCK}. */
  void addLockNames(List<StateUse.LockName> names, @Nullable Object[] arguments) {
    for (StateUse.LockName name : names) {
      Object value = name.parameterIndex() < 0 ? name.value() : arguments[name.parameterIndex()];
      // Other characters would depend on the character set.
      if (value instanceof String text
          && !text.isEmpty()
          && text.length() <= MAX_LOCK_NAME_BYTES
          && text.chars().allMatch(character -> character < 0x80)
          && lockNames.size() < MAX_TRACKED_LOCK_COUNT) {
        lockNames.add("_utf8mb4 X'" + HexFormat.of().formatHex(text.getBytes(UTF_8)) + "'");
      } else {
        hasUntrackedLocks = true;
      }
    }
  }

  /** Returns a query of which names the connection has locked, for {@link #readLocks}. */
  byte[] formatLockQuery() {
    return lockNames.stream()
        .map(name -> ", IS_USED_LOCK(" + name + ") = CONNECTION_ID()")
        .collect(joining("", "SELECT 1", " LIMIT 1"))
        .getBytes(ISO_8859_1);
  }

  /** After an error, as for a name that is too long, all names stay. */
  void readLocks(byte[] reply) {
    TextResult result = TextResult.decode(reply);
    List<String> names = new ArrayList<>(lockNames);
    for (int index = 0; result != null && index < names.size(); index++) {
      if (!"1".equals(result.getText(index + 1))) {
        lockNames.remove(names.get(index));
      }
    }
  }

  /** Throws error 9008 unless the session can have the temporary table {@code name}. */
  void checkCapacity(String name) {
    if (temporaryTables.size() >= MAX_TEMPORARY_TABLE_COUNT && !temporaryTables.containsKey(name)) {
      throw new SqlException(
          SqlError.LIMIT_EXCEEDED,
          "A session can have " + MAX_TEMPORARY_TABLE_COUNT + " temporary tables");
    }
  }

  static byte[] formatTableQuery(String table, CharacterSet characterSet) {
    return characterSet.encode("SHOW CREATE TABLE " + SqlText.quoteIdentifier(table));
  }

  /** Records whether {@code table} is temporary, from the reply to {@link #formatTableQuery}. */
  void readTable(String table, int shard, byte[] reply, CharacterSet characterSet) {
    TextResult result = TextResult.decode(reply);
    byte[] bytes = result == null ? new byte[0] : requireNonNull(result.rows().getFirst().get(1));
    String sql = characterSet.decodeLeniently(bytes, 0, bytes.length);
    if (sql.startsWith(TEMPORARY_PREFIX)) {
      temporaryTables.put(table, new TemporaryTable(shard, findDefinition(sql)));
    } else {
      temporaryTables.remove(table);
      if (examinedNames.size() >= MAX_EXAMINED_NAME_COUNT) {
        examinedNames.clear();
      }
      examinedNames.add(shard + ":" + table);
    }
  }

  private static @Nullable TableDefinition findDefinition(String sql) {
    try {
      return TableText.resolveDefinition(
          "CREATE " + sql.substring(TEMPORARY_PREFIX.length()), DdlRules.OFFLINE);
    } catch (SqlException _) {
      return null; // Only a statement that joins it with a sharded table is refused then.
    }
  }

  /** Gives up the connections that have no state any more. */
  void releaseUnused() {
    for (int shard : List.copyOf(link.getReservedShards())) {
      if (shard != tableLockShard
          && !routineShards.contains(shard)
          && !(shard == NAMED_LOCK_SHARD && mayHoldNamedLocks())
          && temporaryTables.values().stream().noneMatch(table -> table.shard() == shard)) {
        link.release(shard);
      }
    }
    if (!link.getReservedShards().contains(NAMED_LOCK_SHARD)) {
      lockNames.clear();
      hasUntrackedLocks = false;
    }
  }
}
