package io.schemalog.mysqlquery;

import io.schemalog.mysql.server.ResultPackets;
import io.schemalog.mysqlquery.connection.MysqlChannel;
import io.schemalog.mysqlquery.connection.MysqlException;
import io.schemalog.mysqlquery.connection.Reply;
import io.schemalog.mysqlquery.pool.PooledConnection;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Executes a sentinel in the round trip that prepares it, under its predicted id. */
final class EarlySentinel implements PooledConnection.PinSuffix {
  private final MysqlChannel channel;
  private final Runnable sender;
  private int predictedId;
  private @Nullable Reply preparation;
  private @Nullable Reply execution;

  /** {@code sender} sends the commands between the pin and the sentinel, and prepares nothing. */
  EarlySentinel(MysqlChannel channel, Runnable sender) {
    this.channel = channel;
    this.sender = sender;
  }

  @Override
  public void sendCommands(Reply sentPreparation, Consumer<@Nullable Exception> onAnswered) {
    preparation = sentPreparation;
    predictedId = channel.predictStatementId();
    sender.run();
    execution =
        channel.sendExecute(
            predictedId,
            ResultPackets.NO_BYTES,
            // Any other error, such as a deadlock, may have ended the transaction.
            reply ->
                onAnswered.accept(
                    reply.hasError(MysqlException.UNKNOWN_STATEMENT) || TableGuard.isStale(reply)
                        ? null
                        : reply.findFailure()));
  }

  boolean isPreparedAs(int statementId) {
    return preparation != null && preparation.getStatementId() == statementId;
  }

  /** Returns null unless it has executed the sentinel {@code statementId}. */
  @Nullable Reply findReply(int statementId) {
    return isPreparedAs(statementId) && predictedId == statementId ? execution : null;
  }
}
