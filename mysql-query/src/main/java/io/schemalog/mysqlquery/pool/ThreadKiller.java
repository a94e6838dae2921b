package io.schemalog.mysqlquery.pool;

import io.schemalog.mysqlquery.connection.MysqlChannel;
import io.schemalog.mysqlquery.connection.Reply;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Ends statements of a pool from a connection of their own account, which needs no privilege for
 * that. Owned by the event loop.
 */
record ThreadKiller(ServerPool pool) {
  private static final Pattern LOCK_WAIT = Pattern.compile("Waiting for .*(lock|flush)");

  /**
   * Interrupts the statement of {@code victim}, and then calls {@code onDone}. After a failure it
   * closes {@code victim}, which at least frees the executor.
   */
  void killQuery(PooledConnection victim, Runnable onDone) {
    MysqlChannel target = victim.getChannel();
    Consumer<IOException> abandon =
        failure -> {
          target.close(failure);
          onDone.run();
        };
    connect(
        victim,
        channel -> {
          channel.sendQuery(
              target.isOpen() ? "KILL QUERY " + target.getConnectionId() : "DO 0",
              killed -> {
                channel.quit();
                if (killed.findFailure() == null) {
                  onDone.run();
                } else {
                  abandon.accept(new IOException("KILL QUERY failed", killed.findFailure()));
                }
              });
          channel.flush();
        },
        abandon);
  }

  /** Closes {@code victim}, and ends its thread, which would go on with pipelined commands. */
  void killConnection(PooledConnection victim, IOException cause) {
    victim.getChannel().close(cause);
    connect(victim, channel -> killThreads(channel, List.of(victim)), _ -> {});
  }

  /**
   * Ends the threads of those {@code suspects} that wait for a lock other than a row's, and which
   * {@code tryClose} then closes. All must have one account.
   */
  void killLockWaiters(
      List<PooledConnection> suspects, Predicate<PooledConnection> tryClose, Runnable onDone) {
    connect(
        suspects.getFirst(),
        channel -> {
          channel.sendQuery(
              "SHOW PROCESSLIST",
              reply -> {
                Set<Long> ids = listLockWaiters(reply);
                killThreads(
                    channel,
                    suspects.stream()
                        .filter(suspect -> ids.contains(suspect.getChannel().getConnectionId()))
                        .filter(tryClose)
                        .toList());
                onDone.run();
              });
          channel.flush();
        },
        _ -> onDone.run());
  }

  private static Set<Long> listLockWaiters(Reply processes) {
    return processes.findFailure() != null
        ? Set.of()
        : processes.decodeRows().stream()
            .filter(row -> LOCK_WAIT.matcher(row.getOrDefault("State", "")).matches())
            .map(row -> Long.valueOf(row.getOrDefault("Id", "0")))
            .collect(Collectors.toSet());
  }

  private static void killThreads(MysqlChannel channel, List<PooledConnection> victims) {
    for (PooledConnection victim : victims) {
      channel.sendQuery("KILL " + victim.getChannel().getConnectionId(), _ -> {});
    }
    channel.sendQuery("DO 0", _ -> channel.quit());
    channel.flush();
  }

  /** After a restart or a change of address, the id of {@code victim} is that of another client. */
  private void connect(
      PooledConnection victim, Consumer<MysqlChannel> onOpen, Consumer<IOException> onFailure) {
    pool.connect(
        victim.getDatabase(),
        victim.getSettings(),
        channel -> {
          channel.sendQuery(
              "SELECT @@server_uuid AS uuid",
              reply -> {
                if (reply.findFailure() == null
                    && channel.getConnectionId() > victim.getChannel().getConnectionId()
                    && victim.getServerUuid().equals(reply.decodeRows().getFirst().get("uuid"))) {
                  onOpen.accept(channel);
                } else {
                  channel.quit();
                  onFailure.accept(new IOException("the MySQL server has been replaced"));
                }
              });
          channel.flush();
        },
        onFailure);
  }
}
