package io.schemalog.router.session.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.schemalog.mysql.server.ResultPackets;
import io.schemalog.router.forwarding.ForwardedSql;
import io.schemalog.router.forwarding.StateUse;
import io.schemalog.router.forwarding.StatefulSql;
import io.schemalog.router.routing.Target;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Asks MySQL about the names that no history explains: views, and routines' temporary tables. */
final class TableLookup {
  private static final byte[] NO_OPERATION = "DO 0".getBytes(UTF_8);

  private final ForwardingSession session;
  private final ForwardedSql sql;
  private final Target target;
  private final Consumer<@Nullable String> continuation;

  /** {@code continuation} gets the name of a view that {@code sql} uses, or null. */
  TableLookup(
      ForwardingSession session,
      ForwardedSql sql,
      Target target,
      Consumer<@Nullable String> continuation) {
    this.session = session;
    this.sql = sql;
    this.target = target;
    this.continuation = continuation;
  }

  void start() {
    List<String> names = new ArrayList<>(sql.getTables());
    if (sql.findDescribedTable() != null) {
      names.add(sql.findDescribedTable());
    }
    findHiddenTables(session, target, names, this::findView);
  }

  /** Continues once the session knows which of {@code tables} its routines have hidden. */
  static void findHiddenTables(
      ForwardingSession session, Target target, List<String> tables, Runnable continuation) {
    ReservedState reserved = session.getState().reserved;
    int shard =
        reserved.hasRunRoutineOn(target.shard()) ? target.shard() : reserved.getRoutineShard();
    List<String> names =
        tables.stream().filter(name -> reserved.mayHaveHiddenTable(shard, name)).toList();
    if (names.isEmpty()) {
      continuation.run();
      return;
    }
    StatefulSql probe =
        new StatefulSql(
            StatefulSql.Kind.EXPRESSIONS,
            ForwardedSql.ofInternalRead(),
            NO_OPERATION,
            StateUse.NONE,
            List.of(),
            names);
    new StatefulRun(
            ForwardedExecution.createStep(
                session, new Target(shard, false), _ -> continuation.run()),
            probe,
            _ -> {})
        .start(null, null);
  }

  private void findView() {
    List<String> names = listUnknownNames();
    String known = findKnownView(names);
    if (known != null || names.isEmpty()) {
      continuation.accept(known);
      return;
    }
    String query =
        names.stream()
            .map(name ->
                "(SELECT COUNT(*) FROM information_schema.TABLES WHERE TABLE_SCHEMA = DATABASE() AND TABLE_TYPE = 'VIEW' AND TABLE_NAME = _utf8mb4 X'%s')"
                    .formatted(HexFormat.of().formatHex(name.getBytes(UTF_8))))
            .collect(joining(", ", "SELECT ", " LIMIT 1"));
    ForwardedExecution.createStep(
            session,
            target,
            reply -> {
              int index = ResultPackets.readFirstRow(reply).indexOf("1");
              if (index >= 0) {
                session.context.addView(target.shard(), names.get(index));
              }
              continuation.accept(index < 0 ? null : names.get(index));
            })
        .start(ForwardedSql.ofInternalRead(), query.getBytes(UTF_8), target, null, false);
  }

  private @Nullable String findKnownView(List<String> names) {
    return names.stream()
        .filter(name -> session.context.isView(target.shard(), name))
        .findFirst()
        .orElse(null);
  }

  private List<String> listUnknownNames() {
    return sql.getTables().stream()
        .filter(table ->
            !session.context.hasTable(table)
                && !session.getState().reserved.temporaryTables.containsKey(table))
        .toList();
  }
}
