package io.schemalog.router.session.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.mysql.server.ClientConnection;
import io.schemalog.mysql.wire.PacketWriter;
import io.schemalog.router.forwarding.ColumnAliases;
import io.schemalog.router.forwarding.TableDdl;
import io.schemalog.router.routing.QueryRouter;
import io.schemalog.router.routing.Target;
import io.schemalog.router.routing.shard.RoutingErrors;
import io.schemalog.sql.ddl.DdlResolver;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.ddl.MysqlSettings;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs one schema change of a MySQL account as an unpaced rollout. Owned by the session's loop.
 *
 * @param isDisconnected called on any thread
 */
record ForwardedDdl(
    ForwardingSession session,
    ForwardingContext context,
    ForwardingState state,
    ClientConnection connection,
    Target target,
    BooleanSupplier isDisconnected) {
  private static final List<String> VARIABLE_NAMES =
      Stream.concat(
              MysqlSettings.VARIABLE_NAMES.stream(), Stream.of(MysqlSettings.FOREIGN_KEY_CHECKS))
          .toList();

  /** Gives NULL for a variable that has the server's value, so that each shard uses its own. */
  private static final String VARIABLE_QUERY =
      VARIABLE_NAMES.stream()
          .map("NULLIF(CONCAT(@@SESSION.%1$s), CONCAT(@@GLOBAL.%1$s))"::formatted)
          .collect(joining(", ", "SELECT ", " LIMIT 1"));

  /** How a rollout stores an error of MySQL. */
  private static final Pattern MYSQL_ERROR =
      Pattern.compile("(?s)(?:shard \\d+: )?MySQL error (\\d+): (.*)");

  /** As in MySQL, it first commits the open transaction, unless it does not parse. */
  void execute(TableDdl ddl) {
    String source = ddl.findCopiedTable();
    if (source != null) {
      ColumnAliases.checkCopy(
          state.getSettings().getParser().foldName(source),
          context.getRouter().getContext().tracker().view());
    }
    boolean commits = state.isInTransaction();
    if (commits) {
      var _ = DdlResolver.parse(ddl.sql(), DdlRules.forMysql(Collation.SERVER_DEFAULT));
    }
    session.queryRow(
        VARIABLE_QUERY,
        state.getSettings(),
        (List<@Nullable String> values) ->
            state.commit(() -> {
              // After the commit, the session's access mode applies instead of the transaction's.
              state.endTransaction();
              if (state.isReadOnly()) {
                connection.sendError(
                    new SqlException(
                        SqlError.READ_ONLY_TRANSACTION,
                        "Cannot execute statement in a READ ONLY transaction."));
              } else {
                applyChange(ddl.sql(), mapVariables(values), commits);
              }
            }));
  }

  private Map<String, String> mapVariables(List<@Nullable String> values) {
    Map<String, String> variables = new HashMap<>();
    variables.put(MysqlSettings.ACCOUNT, connection.getUser());
    for (int index = 0; index < VARIABLE_NAMES.size(); index++) {
      String value = values.get(index);
      if (value != null) {
        variables.put(VARIABLE_NAMES.get(index), value);
      }
    }
    return variables;
  }

  private void applyChange(String sql, Map<String, String> variables, boolean hasCommitted) {
    QueryRouter router = context.getRouter();
    var _ =
        context
            .getSchemaChanges()
            .applyOnMysql(
                sql,
                target.isOneShard() ? List.of(target.shard()) : List.of(),
                variables,
                isDisconnected)
            .whenCompleteAsync(
                (_, failure) -> {
                  if (failure == null) {
                    // With a stale view, a lagging replica would show this client the old
                    // structure.
                    router.refreshViews(target, _ -> connection.sendOk(0, 0));
                  } else {
                    SqlException error = RoutingErrors.toSqlException(failure);
                    sendError(hasCommitted ? RoutingErrors.createFailureAfterCommit(error) : error);
                  }
                },
                router.getContext().loop());
  }

  /** Frameworks tell MySQL's errors apart by their numbers. */
  private void sendError(SqlException error) {
    Matcher mysqlError = MYSQL_ERROR.matcher(error.getMessage());
    if (!mysqlError.matches()) {
      connection.sendError(error);
      return;
    }
    int number = Integer.parseInt(mysqlError.group(1));
    String sqlState =
        Arrays.stream(SqlError.values())
            .filter(known -> known.number() == number)
            .map(SqlError::sqlState)
            .findFirst()
            .orElse("HY000");
    PacketWriter packet = new PacketWriter().setSequence(1);
    packet
        .beginPacket()
        .writeBytes(new byte[] {(byte) 0xFF, (byte) number, (byte) (number >> 8)})
        .writeBytes(("#" + sqlState + mysqlError.group(2)).getBytes(UTF_8))
        .endPacket();
    connection.runGuarded(() -> connection.beginForwarding().sendLastChunk(packet.toByteArray()));
  }
}
