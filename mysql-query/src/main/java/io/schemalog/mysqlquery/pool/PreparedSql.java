package io.schemalog.mysqlquery.pool;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.schemalog.mysql.server.ResultPackets;
import io.schemalog.mysql.wire.FieldType;
import io.schemalog.mysqlquery.connection.Reply;
import io.schemalog.protocol.query.PlannedTable;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A client's statement, as one connection has prepared it. A frequent read becomes its own
 * sentinel, and then needs no other; see {@link Pin} and journal/mysql-guard.md.
 */
public final class PreparedSql {
  /** MySQL parses an unused common table expression, and does nothing else with it. */
  private static final byte[] SENTINEL_PREFIX =
      "WITH schemalog_guard AS (SELECT 1 = NOT 1) ".getBytes(ISO_8859_1);

  private static final Pattern SELECT = Pattern.compile("(?i)\\s*SELECT\\b");

  /**
   * The sentinel's mode changes the precedence of NOT, and its prefix the blocks that hints name.
   */
  private static final Pattern OBSTACLE =
      Pattern.compile("(?i)(?<![a-z_])(?<!\\bIS )NOT(?![a-z_])|/\\*[+!]|schemalog_guard");

  /** Preparing costs about as much as this many sentinels. */
  private static final int MIN_EXECUTION_COUNT = 4;

  public final int statementId;
  public final boolean isSentinel;
  final int replacementCount;

  /** One more than the type that each parameter has had, or 0 while it has had none. */
  private final int[] argumentTypes;

  private long executionCount;
  private boolean hasObstacle;
  private boolean isLogRead;
  private @Nullable List<PlannedTable> guardedTables;

  PreparedSql(Reply preparation, boolean isSentinel, int replacementCount) {
    this.statementId = preparation.getStatementId();
    this.argumentTypes = new int[preparation.getParameterCount()];
    this.isSentinel = isSentinel;
    this.replacementCount = replacementCount;
  }

  static byte[] formatSentinel(byte[] sql) {
    return ResultPackets.concatenate(SENTINEL_PREFIX, sql);
  }

  /**
   * Records the types of {@code arguments}, and returns false if earlier ones had others. Once a
   * parameter has had a number, MySQL converts its strings to numbers, also another client's.
   */
  public boolean tryBindTypes(byte[] arguments) {
    int offset = (argumentTypes.length + 7) / 8 + 1;
    for (int index = 0; index < argumentTypes.length; index++, offset += 2) {
      int code = arguments[offset] & 0xFF;
      if (code != FieldType.NULL) {
        boolean isInteger =
            code == FieldType.TINY || code == FieldType.SHORT || code == FieldType.LONG;
        // The second byte has the flag of an unsigned number.
        int type =
            1 + (isInteger ? FieldType.LONGLONG : code) + ((arguments[offset + 1] & 0xFF) << 8);
        if (argumentTypes[index] != 0 && argumentTypes[index] != type) {
          return false;
        }
        argumentTypes[index] = type;
      }
    }
    return true;
  }

  /**
   * Returns whether an execution gets error 1064 unless MySQL has {@code tables}.
   *
   * @param needsLog whether the DDL log must also have read all that precedes their pins
   */
  public boolean guards(List<PlannedTable> tables, boolean needsLog) {
    if (guardedTables == null
        || (needsLog && !isLogRead)
        || guardedTables.size() != tables.size()) {
      return false;
    }
    for (int index = 0; index < tables.size(); index++) {
      PlannedTable planned = tables.get(index);
      PlannedTable guarded = guardedTables.get(index);
      if (!planned.name().equals(guarded.name())
          || !planned.fingerprint().equals(guarded.fingerprint())
          || (planned.version() != null && !planned.version().equals(guarded.version()))) {
        return false;
      }
    }
    return true;
  }

  /** Records a success, which the sentinels of {@code tables} have followed. */
  public void recordGuardedExecution(List<PlannedTable> tables, boolean hasReadLog) {
    isLogRead = hasReadLog;
    executionCount++;
    guardedTables = isSentinel ? tables : null;
  }

  /** Arguments of changing types defeat a sentinel each time, so the attempts become rarer. */
  public boolean shouldBecomeSentinel(byte[] sql, List<PlannedTable> tables) {
    if (isSentinel
        || hasObstacle
        || executionCount < (long) MIN_EXECUTION_COUNT << Math.min(replacementCount, 10)) {
      return false;
    }
    String text = new String(sql, ISO_8859_1);
    hasObstacle =
        !SELECT.matcher(text).lookingAt()
            || OBSTACLE.matcher(text).find()
            || !tables.stream().allMatch(table -> text.contains(table.name()));
    return !hasObstacle;
  }
}
