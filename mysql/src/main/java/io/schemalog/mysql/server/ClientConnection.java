package io.schemalog.mysql.server;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelProgressiveFuture;
import io.netty.channel.ChannelProgressiveFutureListener;
import io.netty.channel.ChannelPromise;
import io.netty.handler.stream.ChunkedStream;
import io.netty.handler.stream.ChunkedWriteHandler;
import io.netty.util.concurrent.FastThreadLocal;
import io.schemalog.catalog.Collation;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.mysql.wire.Capability;
import io.schemalog.mysql.wire.Command;
import io.schemalog.mysql.wire.Marker;
import io.schemalog.mysql.wire.PacketWriter;
import io.schemalog.mysql.wire.SocketWriter;
import io.schemalog.mysql.wire.StatusFlag;
import java.net.InetSocketAddress;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * An authenticated connection as its session sees it: who is connected, and the ways to answer the
 * current command. Each reply is one socket write. Owned by the channel's event loop.
 */
public final class ClientConnection {
  /** Longer rows take more than about a millisecond to encode. */
  private static final int MAX_INLINE_ROW_BYTES = 64 << 10;

  /** Mapping a direct buffer for a longer reply would stall the loop, so it leaves in chunks. */
  private static final int MIN_CHUNKED_BYTES = 4 << 20;

  private static final int CHUNK_BYTES = 128 << 10;

  /** A reply is built within one call, so a loop's connections share a buffer that stays cached. */
  private static final FastThreadLocal<PacketWriter> WRITERS =
      new FastThreadLocal<>() {
        @Override
        protected PacketWriter initialValue() {
          return new PacketWriter();
        }
      };

  private final Channel channel;
  private final SocketWriter replyWriter;
  private final int id;
  private final HandshakeResponse handshake;
  private final ConnectionBudget budget;
  private final Executor encodingExecutor;
  private final CommandHandler commands;

  private final TransferTimeout replyTimeout;
  private final boolean deprecateEof;
  private long unsentBytes;
  private CharacterSet statementCharacterSet;
  private CharacterSet resultCharacterSet;

  private long lastAffectedRows;
  private int firstSequence;
  private boolean binaryRows;
  private boolean replyPending;
  private boolean wasLastSuccessOk;
  private boolean hasRolledBackSinceSuccess;
  private boolean statementTranscoded;
  private boolean isPreparing;
  private boolean allowsMultiStatements;
  private @Nullable Runnable nextStatement;
  private @Nullable Runnable errorListener;
  private byte @Nullable [] encodedArguments;
  private @Nullable PreparedDescription description;

  /** Whether the client decodes every result of a statement with the types of the first. */
  private boolean cachesColumnTypes;

  ClientConnection(
      Channel channel,
      int id,
      HandshakeResponse handshake,
      MysqlServer server,
      CommandHandler commands) {
    this.budget = server.getBufferBudget();
    this.encodingExecutor = server.getEncodingExecutor();
    this.channel = channel;
    this.replyWriter = new SocketWriter(channel, server.getTlsHandlers() != null);
    this.id = id;
    this.handshake = handshake;
    this.commands = commands;
    this.replyTimeout = new TransferTimeout(channel, budget, () -> unsentBytes > 0);
    this.deprecateEof = handshake.hasCapability(Capability.DEPRECATE_EOF);
    this.allowsMultiStatements = handshake.hasCapability(Capability.MULTI_STATEMENTS);
    this.statementCharacterSet = CharacterSet.forCollationId(handshake.collationId());
    this.resultCharacterSet = statementCharacterSet;
  }

  public int getId() {
    return id;
  }

  /** Returns the client's IP address. */
  public String getHostAddress() {
    return channel.remoteAddress() instanceof InetSocketAddress address
        ? address.getAddress().getHostAddress()
        : String.valueOf(channel.remoteAddress());
  }

  /** Returns the connection attributes of the handshake. */
  public Map<String, String> getAttributes() {
    return handshake.attributes();
  }

  public String getUser() {
    return handshake.user();
  }

  /** Returns whether UPDATE reports the rows it matched rather than those it changed. */
  public boolean countsFoundRows() {
    return handshake.hasCapability(Capability.FOUND_ROWS);
  }

  public boolean allowsMultiStatements() {
    return allowsMultiStatements;
  }

  /** Answers {@code COM_STATISTICS}. */
  void sendStatistics(long uptimeSeconds, int connectionCount) {
    PacketWriter writer = beginReply();
    writer
        .beginPacket()
        .writeString("Uptime: %d  Threads: %d".formatted(uptimeSeconds, connectionCount))
        .endPacket();
    finishReply(writer);
  }

  /** Answers {@code COM_SET_OPTION}. */
  void setMultiStatements(boolean isAllowed) {
    allowsMultiStatements = isAllowed;
    PacketWriter writer = beginReply();
    StatusPackets.writeEndOfRows(writer, deprecateEof, getStatusFlags());
    finishReply(writer);
  }

  /**
   * Makes the next reply, unless it is an error, one result of the command. {@code next} runs once
   * that is written, and a {@link SqlException} of it becomes the following result.
   */
  public void setNextStatement(@Nullable Runnable next) {
    nextStatement = next;
  }

  /** Closes the connection after the replies that have been sent. */
  public void close() {
    commands.closeChannel();
  }

  public CharacterSet getStatementCharacterSet() {
    return statementCharacterSet;
  }

  public void setStatementCharacterSet(CharacterSet characterSet) {
    statementCharacterSet = characterSet;
  }

  public void setResultCharacterSet(CharacterSet characterSet) {
    resultCharacterSet = characterSet;
  }

  /**
   * Returns whether converting the current statement or its arguments to UTF-8 changed any byte.
   * Its strings are then right as text, but not as binary data.
   */
  public boolean isStatementTranscoded() {
    return statementTranscoded;
  }

  public Collation getHandshakeCollation() {
    return HandshakeCollations.getCollation(handshake.collationId());
  }

  /** Returns {@code ROW_COUNT()}: the latest reply's count, or -1 if it had rows or an error. */
  public long getLastAffectedRows() {
    return lastAffectedRows;
  }

  /** Returns the memory that the current command has reserved, or 0 if it exceeds 16 KiB. */
  public long getShortCommandBytes() {
    return commands.getShortCommandBytes();
  }

  /** Charges further memory to the current command until its reply, or throws error 9004. */
  public void reserveCommandMemory(long byteCount) {
    commands.reserveCommandMemory(byteCount);
  }

  /**
   * Runs {@code continuation}, a later step of the current command. If it throws, the connection
   * closes, as it does after an exception in the first step.
   */
  public void runGuarded(Runnable continuation) {
    try {
      continuation.run();
    } catch (RuntimeException e) {
      channel.pipeline().fireExceptionCaught(e);
      skipReply();
    }
  }

  /** Answers an UPDATE. Drivers read the count that is not {@code affectedRows} from the text. */
  public void sendUpdateCounts(long affectedRows, long unchangedRows) {
    long matchedRows = countsFoundRows() ? affectedRows : affectedRows + unchangedRows;
    sendOk(
        affectedRows,
        0,
        "Rows matched: "
            + matchedRows
            + "  Changed: "
            + (matchedRows - unchangedRows)
            + "  Warnings: 0");
  }

  public void sendOk(long affectedRows, long lastInsertId) {
    sendOk(affectedRows, lastInsertId, "");
  }

  private void sendOk(long affectedRows, long lastInsertId, String info) {
    lastAffectedRows = affectedRows;
    wasLastSuccessOk = true;
    hasRolledBackSinceSuccess = false;
    PacketWriter writer = beginReply();
    StatusPackets.writeOk(writer, affectedRows, lastInsertId, getStatusFlags(), info);
    finishReply(writer);
  }

  /** Runs {@code listener} if the current command gets an error that keeps its transaction open. */
  public void setErrorListener(Runnable listener) {
    errorListener = listener;
  }

  public void sendError(SqlException error) {
    sendError(error, /* clearsReplayBuffer= */ false);
  }

  private void sendError(SqlException error, boolean clearsReplayBuffer) {
    lastAffectedRows = -1;
    nextStatement = null;
    commands.getSession().onErrorSent(error.error().number(), error.getMessage());
    if (error.error().isRetryable()) {
      commands.getSession().rollBackTransaction(error.error());
      hasRolledBackSinceSuccess = true;
    } else {
      commands.getSession().onStatementFailed();
      if (errorListener != null) {
        errorListener.run();
      }
    }
    PacketWriter writer = beginReply();
    if (clearsReplayBuffer) {
      writeEmptyResult(writer);
    }
    StatusPackets.writeError(writer, error, resultCharacterSet);
    finishReply(writer);
  }

  /** Sends the error of a commit, so that no driver replays the transaction that it has ended. */
  public void sendCommitError(SqlException error) {
    sendError(error, getDriver() == Driver.MARIADB_CONNECTOR_J);
  }

  /** Outside a transaction, this result makes MariaDB Connector/J clear its replay buffer. */
  private void writeEmptyResult(PacketWriter writer) {
    StatusPackets.writeOk(writer, 0, 0, getStatusFlags() | StatusFlag.MORE_RESULTS);
  }

  /**
   * Sends error 1053. MariaDB Connector/J takes any error for a sign of a transaction, and its
   * {@code transactionReplay} then repeats the last successful statement; see
   * journal/bugs/replay-after-shutdown-error.md.
   *
   * @param command the command that is answered, or -1 if it is not known
   */
  void sendShutdownError(SqlException error, int command) {
    boolean isReplayWrong =
        hasRolledBackSinceSuccess
            || (wasLastSuccessOk && (getStatusFlags() & StatusFlag.AUTOCOMMIT) != 0);
    if (getDriver() != Driver.MARIADB_CONNECTOR_J || !isReplayWrong) {
      sendError(error);
    } else if (command == Command.QUERY || command == Command.STMT_EXECUTE) {
      PacketWriter writer = beginReply();
      writeEmptyResult(writer);
      StatusPackets.writeError(writer, error, "HY000", resultCharacterSet);
      finishReply(writer);
    } else {
      skipReply();
    }
  }

  /**
   * Sends a result set, in the text or binary format as the command requires.
   *
   * @param rows each row as a varint length and the row, in the row codec with the layout's types
   */
  public void sendRows(ResultLayout layout, ResultTable table, int rowCount, byte[] rows) {
    SqlException mismatch =
        binaryRows && cachesColumnNames()
            ? commands.getStatements().checkColumnNames(layout.getNamesDigest(), layout::getNames)
            : null;
    if (mismatch == null && binaryRows && cachesColumnTypes) {
      mismatch = commands.getStatements().checkColumnTypes(layout, rows);
    }
    if (mismatch != null) {
      sendError(mismatch);
      return;
    }
    lastAffectedRows = -1;
    wasLastSuccessOk = false;
    hasRolledBackSinceSuccess = false;
    int status = getStatusFlags();
    // The rows and their encoding.
    long requiredBytes = 2 * ConnectionBudget.estimateArrayBytes(rows.length);
    if (rows.length <= MAX_INLINE_ROW_BYTES) {
      PacketWriter writer = beginReply();
      finishRows(writer, encodeRows(writer, layout, table, rowCount, rows, status));
    } else if (budget.tryReserve(requiredBytes)) {
      PacketWriter writer = new PacketWriter().setSequence(firstSequence);
      CompletableFuture.supplyAsync(
              () -> encodeRows(writer, layout, table, rowCount, rows, status), encodingExecutor)
          .whenCompleteAsync(
              (encodingError, failure) -> {
                // Not sooner: the encoding stays in the heap until the loop has taken it.
                budget.release(requiredBytes);
                if (failure == null) {
                  finishRows(writer, encodingError);
                }
              },
              channel.eventLoop())
          .exceptionally(failure -> {
            channel.pipeline().fireExceptionCaught(failure);
            return null;
          });
    } else {
      sendOverloadError(rows.length);
    }
  }

  /** Writes a result set to {@code writer}, or returns the error to send instead. */
  private @Nullable SqlException encodeRows(
      PacketWriter writer,
      ResultLayout layout,
      ResultTable table,
      int rowCount,
      byte[] rows,
      int status) {
    try {

      writer.beginPacket().writeLengthEncodedInteger(layout.getTypes().size()).endPacket();
      layout.writeDefinitions(writer, resultCharacterSet, table);
      StatusPackets.writeEndOfColumns(writer, deprecateEof, status);
      new RowTranscoder(writer)
          .writeRows(layout.getTypes(), resultCharacterSet, binaryRows, rowCount, rows);
      StatusPackets.writeEndOfRows(writer, deprecateEof, status);
      return null;
    } catch (SqlException e) {
      return e;
    } catch (MalformedDataException e) {
      return new SqlException(
          SqlError.INTERNAL_ERROR, "Malformed result row: " + e.getMessage(), e);
    }
  }

  private void finishRows(PacketWriter writer, @Nullable SqlException encodingError) {
    int length = writer.size();
    long heldBytes =
        length < MIN_CHUNKED_BYTES
            ? length
            : ConnectionBudget.estimateArrayBytes(writer.getCapacity());
    if (encodingError != null) {
      sendError(encodingError);
    } else if (length <= ConnectionBudget.EXEMPT_LENGTH) {
      finishReply(writer);
    } else if (budget.tryReserve(heldBytes)) {
      finishReply(writer, createReplyPromise(heldBytes));
    } else {
      sendOverloadError(length);
    }
  }

  /** Returns the promise of a reply that holds {@code heldBytes} until it is written. */
  private ChannelPromise createReplyPromise(long heldBytes) {
    unsentBytes += heldBytes;
    replyTimeout.recordProgress();
    return channel
        .newProgressivePromise()
        .addListener(
            new ChannelProgressiveFutureListener() {
              private long writtenBytes;

              @Override
              public void operationProgressed(
                  ChannelProgressiveFuture future, long progress, long total) {
                if (progress > writtenBytes) {
                  writtenBytes = progress;
                  replyTimeout.recordProgress();
                }
              }

              @Override
              public void operationComplete(ChannelProgressiveFuture future) {
                unsentBytes -= heldBytes;
                budget.release(heldBytes);
                replyTimeout.recordProgress();
              }
            });
  }

  private void sendOverloadError(int resultBytes) {
    sendError(budget.createOverloadError("a result of " + resultBytes + " bytes"));
  }

  /** Returns what follows the iteration count of the current execution, with the types. */
  public byte @Nullable [] getEncodedArguments() {
    return encodedArguments;
  }

  void setEncodedArguments(byte @Nullable [] encoded) {
    encodedArguments = encoded;
  }

  /** Makes the reply to the current prepare declare the parameters and columns that MySQL has. */
  public void setDescription(PreparedDescription fromMysql) {
    description = fromMysql;
  }

  @Nullable PreparedDescription findDescription() {
    return description;
  }

  void sendDescription(int statementId, boolean declaresColumns) {
    PacketWriter writer = beginReply();
    requireNonNull(description)
        .writeReply(writer, statementId, declaresColumns, deprecateEof, getStatusFlags());
    description = null;
    finishReply(writer);
  }

  /** Returns the means to answer the current command with a reply of MySQL. */
  public ForwardedReply beginForwarding() {
    encodedArguments = null;
    return new ForwardedReply(this, firstSequence);
  }

  boolean deprecatesEof() {
    return deprecateEof;
  }

  void setReplySequence(int sequence) {
    firstSequence = sequence;
  }

  /** Returns an error if the client would mislabel or truncate the values of {@code columns}. */
  @Nullable SqlException checkColumns(ColumnPackets columns) {
    PreparedStatements statements = commands.getStatements();
    SqlException mismatch =
        binaryRows && cachesColumnNames()
            ? statements.checkColumnNames(columns.digestNames(), columns::listNames)
            : null;
    return mismatch == null && binaryRows && cachesColumnTypes
        ? statements.checkColumnTypes(columns)
        : mismatch;
  }

  /** Charges a chunk until {@link #writeChunk} has written it, or returns error 9004. */
  @Nullable SqlException tryReserveChunk(int length) {
    return budget.tryReserve(length) ? null : budget.createOverloadError("a result");
  }

  void releaseChunk(int length) {
    budget.release(length);
  }

  /** Writes the content of {@code writer}, and then {@code chunk} from {@code offset} on. */
  void writeChunk(PacketWriter writer, byte[] chunk, int offset, Runnable onWritten) {
    ByteBuf buffer = writer.drain(channel.alloc()).writeBytes(chunk, offset, chunk.length - offset);
    replyWriter.writeBuffer(
        buffer, createReplyPromise(chunk.length).addListener(_ -> onWritten.run()));
  }

  /** Writes the end of a result that another follows. The next chunk's credit bounds these. */
  void writeResult(PacketWriter writer) {
    replyWriter.writePackets(writer);
  }

  /** Reports MySQL's error, whose {@code message} is in the results' character set. */
  void onErrorForwarded(int number, byte[] message) {
    nextStatement = null;
    commands
        .getSession()
        .onErrorSent(number, resultCharacterSet.decodeLeniently(message, 0, message.length));
  }

  /** Ends a forwarded reply, whose last packet begins with {@code marker}. */
  void finishForwarding(PacketWriter writer, int marker, long affectedRows) {
    lastAffectedRows = marker == Marker.OK ? affectedRows : -1;
    if (marker == Marker.ERROR) {
      commands.getSession().onStatementFailed();
    } else {
      wasLastSuccessOk = marker == Marker.OK;
      hasRolledBackSinceSuccess = false;
    }
    int length = writer.size();
    boolean isCharged = length > ConnectionBudget.EXEMPT_LENGTH && budget.tryReserve(length);
    finishReply(writer, isCharged ? createReplyPromise(length) : channel.voidPromise());
  }

  /** Closes the connection, since the protocol has no way to end the reply. */
  void abortReply() {
    commands.closeChannel();
    skipReply();
  }

  void reserveLongData(int length) {
    commands.reserveLongData(length);
  }

  /**
   * Records that the client has set {@code character_set_server}. DBD::MariaDB does when it
   * connects, and its connection attributes name only its C library.
   */
  public void onServerCharacterSetAssigned() {
    cachesColumnTypes = getDriver().hasTrait(Driver.Trait.C_LIBRARY);
  }

  public boolean cachesColumnNames() {
    return handshake.cachesColumnNames();
  }

  /**
   * Returns whether the client may label the current text result with the names of an earlier one.
   */
  public boolean cachesTextColumnNames() {
    return !binaryRows && getDriver().hasTrait(Driver.Trait.CACHES_TEXT_COLUMN_NAMES);
  }

  /** Sends {@code error} as the connection's last reply. */
  public void closeWithError(SqlException error) {
    sendError(error, /* clearsReplayBuffer= */ getDriver() == Driver.MARIADB_CONNECTOR_J);
    commands.closeChannel();
  }

  public Driver getDriver() {
    return handshake.driver();
  }

  void sendPrepared(
      int statementId, SessionHandler.Statement statement, @Nullable ResultLayout columns) {
    int parameterCount = statement.getParameterCount();
    BitSet integerParameters = new BitSet();
    if (getDriver().hasTrait(Driver.Trait.NEEDS_INTEGER_PARAMETERS)) {
      integerParameters.set(0, parameterCount);
      integerParameters.andNot(statement.findFractionalParameters());
    }
    PacketWriter writer = beginReply();
    writer.beginPacket().writeInt1(Marker.OK).writeInt4(statementId);
    writer.writeInt2(columns == null ? 0 : columns.getTypes().size());
    writer.writeInt2(parameterCount).writeZeros(3).endPacket();
    if (parameterCount > 0) {
      ResultLayout.writeParameters(writer, parameterCount, integerParameters);
      StatusPackets.writeEndOfColumns(writer, deprecateEof, getStatusFlags());
    }
    if (columns != null) {
      columns.writeDefinitions(writer, resultCharacterSet, ResultTable.NONE);
      StatusPackets.writeEndOfColumns(writer, deprecateEof, getStatusFlags());
    }
    finishReply(writer);
  }

  void beginCommand(int replySequence, boolean binary) {
    firstSequence = replySequence;
    binaryRows = binary;
    replyPending = true;
    errorListener = null;
    nextStatement = null;
    encodedArguments = null;
    description = null;
    statementTranscoded = false;
    isPreparing = false;
  }

  void markPreparing() {
    isPreparing = true;
  }

  /** The JDBC drivers discard the error of a prepare, and prepare the statement on the client. */
  public boolean mayDiscardError() {
    return isPreparing && getDriver().hasTrait(Driver.Trait.DISCARDS_PREPARE_ERRORS);
  }

  /** Ends a command to which the protocol defines no reply. */
  void skipReply() {
    replyPending = false;
    commands.onReplySent();
  }

  boolean isReplyPending() {
    return replyPending;
  }

  void markStatementTranscoded() {
    statementTranscoded = true;
  }

  void resetCharacterSets() {
    statementCharacterSet = CharacterSet.forCollationId(handshake.collationId());
    resultCharacterSet = statementCharacterSet;
  }

  int getStatusFlags() {
    return commands.getSession().getStatusFlags()
        | (nextStatement == null ? 0 : StatusFlag.MORE_RESULTS);
  }

  PacketWriter beginReply() {
    if (!replyPending) {
      throw new IllegalStateException("connection " + id + " has no command awaiting a reply");
    }
    PacketWriter writer = WRITERS.get();
    writer.clear();
    return writer.setSequence(firstSequence);
  }

  private void finishReply(PacketWriter writer) {
    finishReply(writer, channel.voidPromise());
  }

  private void finishReply(PacketWriter writer, ChannelPromise promise) {
    commands.getSession().onReplySent();
    Runnable next = nextStatement;
    ChannelPromise written = promise;
    nextStatement = null;
    replyPending = next != null;
    if (next != null) {
      firstSequence = writer.getSequence();
      written = promise.unvoid();
      written.addListener(_ -> channel.eventLoop().execute(() -> runNextStatement(next)));
    }
    if (!channel.isActive()) {
      written.trySuccess();
    } else if (writer.size() < MIN_CHUNKED_BYTES && written.isVoid()) {
      replyWriter.writePackets(writer);
    } else if (writer.size() < MIN_CHUNKED_BYTES) {
      replyWriter.writeBuffer(writer.drain(channel.alloc()), written);
    } else {
      replyWriter.disableDirectWrites();
      ChannelPipeline pipeline = channel.pipeline();
      if (pipeline.get(ChunkedWriteHandler.class) == null) {
        pipeline.addBefore(pipeline.context(commands).name(), null, new ChunkedWriteHandler());
      }
      channel.writeAndFlush(
          new ChunkedStream(writer.drainToStream(), CHUNK_BYTES), written.unvoid());
    }
    if (next == null) {
      commands.onReplySent();
    }
  }

  private void runNextStatement(Runnable next) {
    if (!channel.isActive()) {
      skipReply();
      return;
    }
    runGuarded(() -> {
      try {
        next.run();
      } catch (SqlException e) {
        sendError(e);
      }
    });
  }
}
