package io.schemalog.mysqlquery.pool;

import static java.util.stream.Collectors.joining;

import io.schemalog.catalog.SqlError;
import io.schemalog.mysqlquery.connection.MysqlChannel;
import io.schemalog.mysqlquery.connection.MysqlException;
import io.schemalog.mysqlquery.connection.Reply;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Notices changes of accounts on one MySQL server. A connection keeps the global and database
 * privileges, the roles and the admission of its login, so a pool must then replace it. Owned by
 * the event loop.
 */
final class AccountMonitor {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

  /** The password's hash, and what depends on a session's character set or SQL mode. */
  private static final Pattern VARIABLE_TEXT =
      Pattern.compile("(?s) IDENTIFIED .*?(?= DEFAULT ROLE | REQUIRE )|[^ -~]|[?`'\"\\\\]");

  private final Consumer<String> onChanged;
  private final Map<String, String> statesByAccount = new HashMap<>();
  private final Set<String> dueAccounts = new HashSet<>();
  private long pollNanos;

  /** {@code onChanged} gets the name of an account whose connections are outdated. */
  AccountMonitor(long nowNanos, Consumer<String> onChanged) {
    this.pollNanos = nowNanos;
    this.onChanged = onChanged;
  }

  /** Returns what the latest read has shown of {@code account}, or null before the first. */
  @Nullable String findState(String account) {
    return statesByAccount.get(account);
  }

  /** Called periodically. Returns whether {@link #pollIfDue} can have an effect. */
  boolean refresh(long nowNanos) {
    if (nowNanos - pollNanos >= POLL_INTERVAL.toNanos()) {
      pollNanos = nowNanos;
      dueAccounts.addAll(statesByAccount.keySet());
    }
    return !dueAccounts.isEmpty();
  }

  /** Reads the account of {@code idle} ahead of that connection's next statement, if it is due. */
  void pollIfDue(PooledConnection idle) {
    if (!dueAccounts.isEmpty()
        && idle.isReusable()
        && dueAccounts.remove(idle.getSettings().account())) {
      sendRead(idle.getChannel(), idle.getSettings().account());
      idle.getChannel().flush();
    }
  }

  /** Updates the state of {@code account} before any later reply of {@code channel}. */
  void sendRead(MysqlChannel channel, String account) {
    Reply grants = channel.sendQuery("SHOW GRANTS", _ -> {});
    channel.sendQuery(
        "SHOW CREATE USER CURRENT_USER()",
        definition -> {
          if (channel.isOpen() && !isInterrupted(grants) && !isInterrupted(definition)) {
            String state = describeReply(grants) + describeReply(definition);
            String former = statesByAccount.put(account, state);
            if (former != null && !former.equals(state)) {
              onChanged.accept(account);
            }
          }
        });
  }

  /** A KILL QUERY for the next statement can hit the poll. */
  private static boolean isInterrupted(Reply reply) {
    return reply.hasError(SqlError.QUERY_INTERRUPTED.number());
  }

  private static String describeReply(Reply reply) {
    if (reply.findFailure() != null) {
      return reply.findFailure() instanceof MysqlException error
          ? "error " + error.getNumber()
          : "";
    }
    return reply.decodeRows().stream()
        .flatMap(row -> row.values().stream())
        .map(line -> VARIABLE_TEXT.matcher(line).replaceAll(""))
        .sorted()
        .collect(joining(";"));
  }
}
