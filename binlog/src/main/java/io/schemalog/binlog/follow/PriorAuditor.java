package io.schemalog.binlog.follow;

import io.schemalog.binlog.follow.TailerProgress.VerifiedSource;
import io.schemalog.binlog.row.RowLayout;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.source.UnfollowableException;
import io.schemalog.binlog.topology.ServerRecord;
import io.schemalog.binlog.topology.ServerRecords;
import io.schemalog.binlog.topology.ServerState;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.sql.ddl.syntax.StoredExpression;
import io.schemalog.sql.parser.Token;
import java.io.IOException;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Resolves one server's {@link ServerRecord#prior} transactions and rearranged tables. Runs on a
 * thread of its own, since that can take long, and saving waits for the comparisons of {@link
 * ServerAuditor}.
 */
final class PriorAuditor {
  private static final Logger LOG = LoggerFactory.getLogger(PriorAuditor.class);

  /**
   * For each originating server. Bounds the delay of the first snapshot if no filter is evident.
   */
  private static final long MAX_TRANSACTION_COUNT = 1_000_000;

  @FunctionalInterface
  private interface Search {
    GtidSet findDivergent(
        ReplicaComparison comparison, GtidSet selected, BooleanSupplier isCancelled)
        throws IOException, SQLException, UnfollowableException;
  }

  private final TailerContext context;
  private final ServerRecords records;
  private final int server;

  PriorAuditor(TailerContext context, int server) {
    this.context = context;
    this.records = context.monitor().getRecords();
    this.server = server;
  }

  void auditUntilInterrupted() {
    ServerAuditor.repeatAudit(context, server, this::resolveUncompared);
  }

  private void resolveUncompared() throws IOException, SQLException {
    VerifiedSource source = context.progress().getVerifiedSource();
    ServerState state = context.monitor().getTopology().findState(server);
    if (source == null || state == null || context.applied().get().state() == null) {
      return;
    }
    GtidSet uncompared = records.getRecord(state.uuid()).prior();
    if (!uncompared.isEmpty()) {
      // These can be compared only once the primary has their GTIDs.
      GtidSet errant =
          uncompared
              .intersect(state.getOwnTransactions())
              .subtract(context.applied().get().getSavedSet());
      GtidSet divergent =
          server == source.server()
              ? GtidSet.EMPTY
              : findDivergent(state.uuid(), uncompared, source, ReplicaComparison::findDivergent);
      records.updateRecord(
          state.uuid(),
          record -> record.withPrior(GtidSet.EMPTY).addDivergent(divergent).addUnverified(errant));
    }
    resolveRearranged(state.uuid(), source);
  }

  /**
   * Waits until the server applies new rows of its rearranged tables correctly, and then checks the
   * earlier ones.
   */
  private void resolveRearranged(String uuid, VerifiedSource source)
      throws IOException, SQLException {
    List<ServerRecords.RearrangedTable> tables = records.listRearrangedTables(uuid);
    if (!tables.isEmpty() && server != source.server()) {
      Map<String, Set<String>> storedColumns = new HashMap<>();
      GtidSet executed;
      try (MysqlSession replica = context.openSession(server);
          MysqlSession primary = context.openSession(source.server())) {
        for (ServerRecords.RearrangedTable rearranged : tables) {
          String table = rearranged.table();
          List<List<String>> columns = queryColumns(primary, table);
          if (!toLayout(columns)
              .listMisappliedColumns(toLayout(queryColumns(replica, table)))
              .isEmpty()) {
            throw new IOException("its table `" + table + "` has other columns than the primary's");
          }
          storedColumns.put(
              table,
              columns.stream()
                  .filter(row -> row.getLast().isEmpty())
                  .map(List::getFirst)
                  .collect(Collectors.toSet()));
        }
        executed = primary.queryExecutedSet();
        if (!replica
            .queryValue("SELECT WAIT_FOR_EXECUTED_GTID_SET(?, 2)", executed.toString())
            .equals("0")) {
          throw new IOException("it lags behind");
        }
      }
      GtidSet divergent =
          findDivergent(
              uuid,
              executed,
              source,
              (comparison, selected, isCancelled) ->
                  comparison.findMisapplied(selected, storedColumns, isCancelled));
      records.updateRecord(uuid, record -> record.addDivergent(divergent));
    }
    records.removeRearrangedTables(tables);
  }

  /** Returns the name, the labels and the generation expression of each column. */
  private List<List<String>> queryColumns(MysqlSession session, String table) throws SQLException {
    return session.queryRows(
        "SELECT column_name, IF(data_type IN ('enum', 'set'), column_type, ''), generation_expression FROM information_schema.columns WHERE table_schema = ? AND table_name = ? ORDER BY ordinal_position",
        context.shard().getDatabase(),
        table);
  }

  private static RowLayout toLayout(List<List<String>> columns) {
    return new RowLayout(
        columns.stream()
            .map(row ->
                new RowLayout.Field(
                    row.getFirst(),
                    StoredExpression.parse(row.get(1)).tokens().stream()
                        .filter(token -> token.kind() == Token.Kind.STRING)
                        .map(Token::value)
                        .toList()))
            .toList());
  }

  /** Returns those of {@code uncompared} because of which the server has other rows. */
  private GtidSet findDivergent(
      String uuid, GtidSet uncompared, VerifiedSource source, Search search)
      throws IOException, SQLException {
    GtidSet selected = selectComparable(uncompared, source);
    if (selected.isEmpty()) {
      return selected;
    }
    try {
      return search.findDivergent(
          new ReplicaComparison(context, server, uuid, source.server()),
          selected,
          () -> Thread.currentThread().isInterrupted() || !context.isFollowed(source));
    } catch (UnfollowableException | MalformedDataException failure) {
      if (!selectComparable(uncompared, source).equals(selected)) {
        throw new IOException("a binary log was purged during the comparison", failure);
      }
      // These files may predate the required settings, such as gtid_mode.
      LOG.warn(
          "cannot compare the transactions {} of {}: {}",
          selected,
          context.shard().getAddress(server),
          failure.getMessage());
      return GtidSet.EMPTY;
    }
  }

  private GtidSet selectComparable(GtidSet uncompared, VerifiedSource source) throws SQLException {
    try (MysqlSession replica = context.openSession(server);
        MysqlSession primary = context.openSession(source.server())) {
      GtidSet retained = uncompared;
      for (MysqlSession session : List.of(replica, primary)) {
        retained =
            retained.intersect(session.queryExecutedSet()).subtract(session.queryPurgedSet());
      }
      return replica.queryStatus("Com_change_repl_filter") > 0
          ? retained
          : retained.selectLatest(MAX_TRANSACTION_COUNT);
    }
  }
}
