package io.schemalog.mysqlquery.pool;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.placement.PlacementRule;
import io.schemalog.mysql.wire.ClientLogin;
import io.schemalog.mysqlquery.connection.MysqlChannel;
import io.schemalog.mysqlquery.connection.MysqlDialer;
import io.schemalog.mysqlquery.connection.Reply;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.MysqlSources;
import io.schemalog.sql.parser.SqlDialect;
import io.schemalog.sql.routing.TriggerBody;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a table's triggers and cascades keep to the placement. It uses the cluster's own
 * account, since MySQL hides triggers from an application's. Owned by the event loop.
 */
final class SideEffectInspector {
  private static final Pattern GRANT =
      Pattern.compile("GRANT .*\\b(TRIGGER|ALL PRIVILEGES)\\b.* ON \\*\\.\\* TO .*");
  private static final Pattern REVOKE = Pattern.compile("REVOKE .*\\bTRIGGER\\b.* ON .*");

  /** These copy each row into the table's own online copy, on the same shard. */
  private static final String ONLINE_COPY_PREFIX = "pt_osc_";

  private record Waiter(Consumer<MysqlChannel> onOpen, Consumer<@Nullable Exception> onChecked) {}

  private final Address address;
  private final MysqlSources sources;
  private final MysqlDialer dialer;
  private final List<Waiter> waiters = new ArrayList<>();
  private @Nullable MysqlChannel channel;

  SideEffectInspector(Address address, MysqlSources sources, MysqlDialer dialer) {
    this.address = address;
    this.sources = sources;
    this.dialer = dialer;
  }

  /**
   * Calls {@code onChecked} in a later task, with null if writes to {@code table} may be placed.
   */
  void checkSideEffects(
      String table, TableDefinition definition, Consumer<@Nullable Exception> onChecked) {
    Consumer<MysqlChannel> onOpen = open -> sendCheck(open, table, definition, onChecked);
    if (channel != null && channel.isOpen()) {
      onOpen.accept(channel);
      return;
    }
    waiters.add(new Waiter(onOpen, onChecked));
    if (waiters.size() == 1) {
      dialer.connect(
          address,
          null,
          access -> new ClientLogin.Options(access.user(), access.password(), "", 0, Map.of()),
          open -> {
            channel = open;
            open.sendRequiredQuery("SET NAMES utf8mb4, autocommit = 1");
            takeWaiters().forEach(waiter -> waiter.onOpen.accept(open));
          },
          failure -> takeWaiters().forEach(waiter -> waiter.onChecked.accept(failure)));
    }
  }

  void disconnect(IOException cause) {
    if (channel != null) {
      channel.close(cause);
    }
  }

  private List<Waiter> takeWaiters() {
    List<Waiter> taken = List.copyOf(waiters);
    waiters.clear();
    return taken;
  }

  private void sendCheck(
      MysqlChannel open,
      String table,
      TableDefinition definition,
      Consumer<@Nullable Exception> onChecked) {
    Reply grants = open.sendQuery("SHOW GRANTS", _ -> {});
    open.sendQuery(
        """
        SELECT trigger_name AS name, action_statement AS body, sql_mode AS mode
        FROM information_schema.triggers
        WHERE event_object_schema = %s AND event_object_table = %s LIMIT 10000\
        """
            .formatted(formatName(sources.database()), formatName(table)),
        triggers -> {
          Exception failure =
              grants.findFailure() != null ? grants.findFailure() : triggers.findFailure();
          if (failure == null && !hasTriggerGrant(grants)) {
            // An open session does not get a new global privilege.
            open.quit();
            failure =
                createRefusal(
                    table,
                    "its triggers are not visible; GRANT TRIGGER ON *.* to " + sources.user());
          }
          failure = failure != null ? failure : findEscape(table, definition, triggers);
          if (failure != null) {
            onChecked.accept(failure);
            return;
          }
          new CascadeCheck(
                  open,
                  sources.database(),
                  sources.placement(),
                  escape -> onChecked.accept(escape == null ? null : createRefusal(table, escape)),
                  onChecked::accept)
              .checkChildren(table);
        });
    open.flush();
  }

  private static boolean hasTriggerGrant(Reply grants) {
    List<String> lines =
        grants.decodeRows().stream().flatMap(row -> row.values().stream()).toList();
    return lines.stream().anyMatch(GRANT.asMatchPredicate())
        && lines.stream().noneMatch(REVOKE.asMatchPredicate());
  }

  private @Nullable SqlException findEscape(
      String table, TableDefinition definition, Reply triggers) {
    // After a rename, only the history knows the sharding column.
    Predicate<String> mayBeKey =
        name ->
            sources.placement().findRule(table) instanceof PlacementRule.ByColumn rule
                && (name.equalsIgnoreCase(rule.column())
                    || definition.findColumn(rule.column()) == null);
    for (Map<String, String> trigger : triggers.decodeRows()) {
      String name = trigger.getOrDefault("name", "");
      String mode = trigger.getOrDefault("mode", "");
      SqlDialect dialect =
          new SqlDialect(
              mode.contains("ANSI_QUOTES"),
              mode.contains("NO_BACKSLASH_ESCAPES"),
              false,
              false,
              false,
              "utf8mb4");
      String escape;
      try {
        escape = TriggerBody.findEscape(trigger.getOrDefault("body", ""), dialect, mayBeKey);
      } catch (SqlException _) {
        escape = "is unreadable";
      }
      if (escape != null && !name.startsWith(ONLINE_COPY_PREFIX)) {
        return createRefusal(table, "its trigger " + name + " " + escape);
      }
    }
    return null;
  }

  private SqlException createRefusal(String table, String reason) {
    return new SqlException(
        SqlError.NOT_SUPPORTED,
        "Cannot place a write that uses table '%s': %s. A session that names its shard, as in '%s:0', can run it"
            .formatted(table, reason, sources.database()));
  }

  /** Returns a literal that means {@code name} in every {@code sql_mode}. */
  static String formatName(String name) {
    return "_utf8mb4 x'" + HexFormat.of().formatHex(name.getBytes(UTF_8)) + "'";
  }
}
