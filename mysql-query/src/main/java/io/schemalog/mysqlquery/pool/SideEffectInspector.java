package io.schemalog.mysqlquery.pool;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toCollection;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.placement.Placement;
import io.schemalog.catalog.placement.PlacementRule;
import io.schemalog.mysql.wire.ClientLogin;
import io.schemalog.mysql.wire.FieldType;
import io.schemalog.mysql.wire.PacketWriter;
import io.schemalog.mysqlquery.connection.MysqlChannel;
import io.schemalog.mysqlquery.connection.MysqlDialer;
import io.schemalog.mysqlquery.connection.Reply;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.ConfigRevision;
import io.schemalog.protocol.cluster.MysqlSources;
import io.schemalog.protocol.transport.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a table's triggers and cascades keep to the placement. It uses the cluster's own
 * account, since MySQL hides triggers from an application's. Owned by the event loop.
 */
final class SideEffectInspector {
  private static final Pattern GRANT = Pattern.compile("GRANT (.*) ON \\*\\.\\* TO .*");
  private static final Pattern REVOKE = Pattern.compile("REVOKE (.*?) ON .*");

  /** Most tables have neither, and a walk would take MySQL over a millisecond to find that out. */
  private static final String PRESENCE_QUERY =
      """
      SELECT 1 FROM information_schema.triggers
      WHERE event_object_schema = ? AND event_object_table IN (%1$s)
      UNION ALL SELECT 1 FROM information_schema.referential_constraints
      WHERE unique_constraint_schema = ? AND referenced_table_name IN (%1$s) LIMIT 1\
      """
          .formatted("?" + ", ?".repeat(PinWarmer.BATCH_SIZE - 1));

  /** A follower's history can trail the view with which the statement was routed. */
  private static final Duration HISTORY_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration HISTORY_POLL_INTERVAL = Duration.ofMillis(50);

  private record Check(
      ShardDatabase database,
      String table,
      long deadlineNanos,
      Consumer<SideEffects> onChecked,
      Consumer<Exception> onFailure) {}

  private record Request(Consumer<MysqlChannel> onOpen, Consumer<Exception> onFailure) {}

  private final Address address;
  private final MysqlSources sources;
  private final EventLoop loop;
  private final MysqlDialer dialer;
  private final List<Request> waitingRequests = new ArrayList<>();

  /** Those of one loop iteration share a query, whose cost hardly depends on their number. */
  private final List<Check> waitingChecks = new ArrayList<>();

  private @Nullable MysqlChannel channel;
  private @Nullable Integer presenceStatementId;
  private List<String> grantLines = List.of();
  private Set<String> granted = Set.of();

  SideEffectInspector(Address address, MysqlSources sources, EventLoop loop, MysqlDialer dialer) {
    this.address = address;
    this.sources = sources;
    this.loop = loop;
    this.dialer = dialer;
  }

  /**
   * Calls {@code onChecked} with what a write to {@code table} can reach. Either call is a later
   * task.
   */
  void checkSideEffects(
      ShardDatabase database,
      String table,
      Consumer<SideEffects> onChecked,
      Consumer<Exception> onFailure) {
    start(
        new Check(
            database, table, loop.nanoTime() + HISTORY_TIMEOUT.toNanos(), onChecked, onFailure));
  }

  /** As {@link #checkSideEffects}, for a write whose shard the session has named. */
  void readTriggers(
      ShardDatabase database,
      String table,
      Consumer<SideEffects> onRead,
      Consumer<Exception> onFailure) {
    readObjects(
        SideEffectWalk.formatTriggerQuery(database.name, table),
        triggers -> onRead.accept(SideEffectWalk.summarizeTriggers(triggers)),
        onFailure);
  }

  /** Returns a number that changes with the cluster's placement rules. */
  int getRuleVersion() {
    ConfigRevision revision = dialer.getConfig().revision();
    return 2 * revision.ruleEpoch() + (revision.transition() == null ? 1 : 0);
  }

  void disconnect(IOException cause) {
    if (channel != null) {
      channel.close(cause);
    }
  }

  SqlException createRefusal(String table, String reason) {
    return createRefusal(sources, table, reason);
  }

  static SqlException createRefusal(MysqlSources sources, String table, String reason) {
    return new SqlException(
        SqlError.NOT_SUPPORTED,
        "Cannot place a write that uses table '%s': %s. A session that names its shard, as in '%s:0', can run it"
            .formatted(table, reason, sources.database()));
  }

  /**
   * Runs {@code query} on stored objects with the cluster's own account. Fails with error 1235 if
   * MySQL hides them from that.
   */
  void readObjects(
      String query, Consumer<List<Map<String, String>>> onRows, Consumer<Exception> onFailure) {
    submitRequest(
        new Request(
            open -> {
              Reply grants = open.sendQuery("SHOW GRANTS", _ -> {});
              open.sendQuery(
                  query,
                  reply -> {
                    IOException failure =
                        (grants.findFailure() != null ? grants : reply).findFailure();
                    if (failure != null) {
                      onFailure.accept(failure);
                    } else if (hasGrants(grants, "TRIGGER", "SHOW VIEW", "SHOW_ROUTINE")) {
                      onRows.accept(reply.decodeRows());
                    } else {
                      // An open session does not get a new global privilege.
                      open.quit();
                      onFailure.accept(
                          new SqlException(
                              SqlError.NOT_SUPPORTED,
                              "The triggers, views and routines that the statement may run are not visible; GRANT SHOW VIEW, TRIGGER, SHOW_ROUTINE ON *.* to "
                                  + sources.user()));
                    }
                  });
              open.flush();
            },
            onFailure));
  }

  private void start(Check check) {
    waitingChecks.add(check);
    if (waitingChecks.size() == 1) {
      loop.execute(this::sendWaitingChecks);
    }
  }

  private void submitRequest(Request request) {
    if (channel != null && channel.isOpen()) {
      request.onOpen.accept(channel);
      return;
    }
    waitingRequests.add(request);
    if (waitingRequests.size() == 1) {
      dialer.connect(
          address,
          null,
          access -> new ClientLogin.Options(access.user(), access.password(), "", 0, Map.of()),
          open -> {
            open.sendRequiredQuery("SET NAMES utf8mb4, autocommit = 1");
            open.sendPrepare(
                PRESENCE_QUERY.getBytes(UTF_8),
                reply -> {
                  channel = open;
                  presenceStatementId = reply.findFailure() == null ? reply.getStatementId() : null;
                  takeWaitingRequests().forEach(waiting -> waiting.onOpen.accept(open));
                });
            open.flush();
          },
          failure -> takeWaitingRequests().forEach(waiting -> waiting.onFailure.accept(failure)));
    }
  }

  private List<Request> takeWaitingRequests() {
    List<Request> taken = List.copyOf(waitingRequests);
    waitingRequests.clear();
    return taken;
  }

  private void sendWaitingChecks() {
    List<Check> checks = List.copyOf(waitingChecks);
    waitingChecks.clear();
    submitRequest(
        new Request(
            open -> {
              for (List<Check> group :
                  checks.stream().collect(groupingBy(Check::database)).values()) {
                group.stream()
                    .gather(Gatherers.windowFixed(PinWarmer.BATCH_SIZE))
                    .forEach(batch -> send(open, batch));
              }
            },
            failure -> checks.forEach(check -> check.onFailure.accept(failure))));
  }

  /** All {@code checks} are for one database. */
  private void send(MysqlChannel open, List<Check> checks) {
    Reply grants = open.sendQuery("SHOW GRANTS", _ -> {});
    Consumer<Boolean> onPresence =
        mayHaveEffects -> {
          for (Check check : checks) {
            if (!mayHaveEffects) {
              check.onChecked.accept(SideEffects.NONE);
            } else if (checks.size() > 1) {
              send(open, List.of(check));
            } else {
              startWalk(open, check, grants);
            }
          }
        };
    Placement placement = dialer.getConfig().getPlacement();
    if (presenceStatementId == null
        || checks.stream()
            .anyMatch(
                check -> placement.findRule(check.table) instanceof PlacementRule.Reference)) {
      onPresence.accept(true);
      return;
    }
    open.sendExecute(
        presenceStatementId,
        encodePresenceArguments(checks),
        presence ->
            onPresence.accept(
                presence.findFailure() != null
                    || presence.hasRows()
                    || grants.findFailure() != null
                    || !hasGrants(grants, "TRIGGER")));
    open.flush();
  }

  private static byte[] encodePresenceArguments(List<Check> checks) {
    List<String> names = new ArrayList<>(List.of(checks.getFirst().database.name));
    for (int index = 0; index < PinWarmer.BATCH_SIZE; index++) {
      names.add(checks.get(index % checks.size()).table);
    }
    names.addAll(List.copyOf(names));
    // No argument is NULL, and their types follow.
    PacketWriter arguments =
        new PacketWriter().writeBytes(new byte[Math.ceilDiv(names.size(), 8)]).writeInt1(1);
    names.forEach(_ -> arguments.writeInt2(FieldType.VAR_STRING));
    names.forEach(name -> arguments.writeLengthEncodedBytes(name.getBytes(UTF_8)));
    return arguments.toByteArray();
  }

  private void startWalk(MysqlChannel open, Check check, Reply grants) {
    startWalk(open, check, grants, dialer.getConfig().listPlacements().reversed());
  }

  /** During a transition, the side effects must keep to both {@code placements}. */
  private void startWalk(MysqlChannel open, Check check, Reply grants, List<Placement> placements) {
    new SideEffectWalk(
            sources.withPlacement(placements.getFirst()),
            check.database.name,
            check.database.history)
        .start(
            open,
            check.table,
            effects -> {
              if (grants.findFailure() != null) {
                check.onFailure.accept(grants.findFailure());
              } else if (placements.size() > 1 && effects.escape() == null) {
                startWalk(open, check, grants, placements.subList(1, placements.size()));
              } else if (hasGrants(grants, "TRIGGER")) {
                check.onChecked.accept(effects);
              } else {
                // An open session does not get a new global privilege.
                open.quit();
                check.onFailure.accept(
                    createRefusal(
                        check.table,
                        "its triggers are not visible; GRANT TRIGGER ON *.* to " + sources.user()));
              }
            },
            failure -> {
              if (failure instanceof SqlException error
                  && error.error().isRetryable()
                  && loop.nanoTime() - check.deadlineNanos < 0) {
                loop.schedule(HISTORY_POLL_INTERVAL, () -> start(check));
              } else {
                check.onFailure.accept(failure);
              }
            });
  }

  /** Returns whether the account has each of {@code privileges} in every database. */
  private boolean hasGrants(Reply grants, String... privileges) {
    List<String> lines =
        grants.decodeRows().stream().flatMap(row -> row.values().stream()).toList();
    if (!lines.equals(grantLines)) {
      grantLines = lines;
      granted = listPrivileges(lines, GRANT);
      if (granted.contains("SELECT")) {
        granted.add("SHOW_ROUTINE");
      }
      granted.removeAll(listPrivileges(lines, REVOKE));
    }
    return granted.containsAll(List.of(privileges));
  }

  private static Set<String> listPrivileges(List<String> lines, Pattern statement) {
    return lines.stream()
        .map(statement::matcher)
        .filter(Matcher::matches)
        .flatMap(line -> Stream.of(line.group(1).split(", ?", -1)))
        .collect(toCollection(HashSet::new));
  }
}
