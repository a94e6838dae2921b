package io.schemalog.mysql.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.TooLongFrameException;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.mysql.wire.Command;
import io.schemalog.mysql.wire.PacketAssembler;
import io.schemalog.mysql.wire.PacketReader;
import io.schemalog.mysql.wire.StatusFlag;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decodes an authenticated client's commands and passes them to its session, one at a time. Reading
 * stops while input waits behind a running command or an unread reply. Owned by the channel's event
 * loop.
 */
final class CommandHandler extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(CommandHandler.class);

  /** The memory that a command needs until its reply, parsed and encoded again, per byte of it. */
  private static final int COMMAND_EXPANSION = 8;

  /** Shorter commands, such as COMMIT, are bounded by the connection limit and never shed. */
  private static final int MAX_UNCHARGED_LENGTH = 256;

  /** Such a string stands for its bytes, which a conversion of the statement would change. */
  private static final Pattern INTRODUCED_STRING =
      Pattern.compile("(?i)\\b_(binary|latin1|ucs2|utf[0-9mble]{1,4})\\s*['\"]");

  /** A buffer that is being doubled occupies three times its length. */
  private static final int ASSEMBLY_EXPANSION = 4;

  private final Channel channel;
  private final MysqlServer server;
  private final HandshakeResponse handshake;
  private final Function<ClientConnection, SessionHandler> sessionFactory;
  private final ConnectionBudget budget;
  private final int maxPacketLength;

  /** Connector/J does, except with TLS, whose unread records never count as available. */
  private final boolean discardsEarlyInput;

  private final ClientConnection connection;
  private final SessionHandler session;
  private final TransferTimeout commandTimeout;
  private final PreparedStatements statements;
  private final PacketAssembler assembler = new PacketAssembler();
  private final Queue<ByteBuf> input = new ArrayDeque<>(2);
  private long reservedBytes;
  private boolean isShortCommand;
  private boolean truncated;
  private boolean dispatching;
  private boolean closing;
  private boolean reading = true;

  CommandHandler(
      Channel channel,
      int connectionId,
      HandshakeResponse handshake,
      MysqlServer server,
      Function<ClientConnection, SessionHandler> sessionFactory) {
    this.channel = channel;
    this.server = server;
    this.handshake = handshake;
    this.sessionFactory = sessionFactory;
    this.maxPacketLength = server.getLimits().maxPacketLength();
    this.discardsEarlyInput =
        handshake.driver() == Driver.CONNECTOR_J && server.getTlsHandlers() == null;
    this.budget = server.getBufferBudget();
    this.connection = new ClientConnection(channel, connectionId, handshake, server, this);
    this.commandTimeout = new TransferTimeout(channel, budget, this::holdsPartialCommand);
    this.statements = new PreparedStatements(connection, server);
    this.session = sessionFactory.apply(connection);
  }

  PreparedStatements getStatements() {
    return statements;
  }

  SessionHandler getSession() {
    return session;
  }

  /**
   * Sends error 1053 as the reply to the next command, unless work is in progress. With {@code
   * hasTimedOut}, it aborts a transaction, and that command may not have been sent yet.
   */
  boolean trySendShutdownError(boolean hasTimedOut, int command) {
    boolean inTransaction = (session.getStatusFlags() & StatusFlag.IN_TRANSACTION) != 0;
    // A socket read can end inside a batch, which the driver would report as failed from its start.
    boolean isInsideBatch =
        connection.getDriver() == Driver.MARIADB_CONNECTOR_J && assembler.hasIncompletePacket();
    if (connection.isReplyPending()
        || !input.isEmpty()
        || isInsideBatch
        || (inTransaction && !hasTimedOut)) {
      return false;
    }
    session.rollBackTransaction(SqlError.SERVER_SHUTDOWN);
    if (hasTimedOut && discardsEarlyInput) {
      UrgentData.sendMark(channel);
    }
    connection.beginCommand(1, /* binary= */ false);
    connection.sendShutdownError(
        new SqlException(
            SqlError.SERVER_SHUTDOWN,
            "Server shutdown in progress; the statement was not executed. Connect again and repeat it, or its transaction"),
        command);
    return true;
  }

  void onReplySent() {
    releaseReservation();
    scheduleQueuedCommands();
  }

  /** Continues with pipelined commands, but never inside the call that sent a reply. */
  private void scheduleQueuedCommands() {
    if (!dispatching && !input.isEmpty()) {
      channel.eventLoop().execute(this::dispatchCommands);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    input.add((ByteBuf) message);
    dispatchCommands();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    scheduleQueuedCommands();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    endSession();
  }

  private void endSession() {
    while (!input.isEmpty()) {
      input.remove().release();
    }
    if (!connection.isReplyPending()) {
      releaseReservation();
    }
    statements.clear();
    session.close();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException)) {
      LOG.warn("Closing connection {}", connection.getId(), cause);
    }
    closeChannel();
  }

  private boolean holdsPartialCommand() {
    return reservedBytes > 0 && !connection.isReplyPending();
  }

  void closeChannel() {
    closing = true;
    channel.close();
  }

  private void dispatchCommands() {
    dispatching = true;
    try {
      while (!closing && !input.isEmpty() && !connection.isReplyPending() && channel.isWritable()) {
        PacketReader packet = assembler.readPacket(input.element(), maxPacketLength);
        if (!input.element().isReadable()) {
          input.remove().release();
        }
        if (packet != null) {
          dispatchCommand(packet);
        } else if (!truncated && !tryReserve(assembler.getBufferedLength(), ASSEMBLY_EXPANSION)) {
          assembler.truncatePacket(Math.max(MAX_UNCHARGED_LENGTH, statements.getMaxHeaderLength()));
          truncated = true;
        }
      }
    } catch (TooLongFrameException e) {
      String message =
          "Got a packet bigger than max_allowed_packet (" + maxPacketLength + " bytes)";
      connection.beginCommand(assembler.getNextSequence(), /* binary= */ false);
      connection.sendError(new SqlException(SqlError.PACKET_TOO_LARGE, message));
      closeChannel();
    } catch (RuntimeException e) {
      // The session's state is unknown, so no error reply could say what took effect.
      releaseReservation();
      channel.pipeline().fireExceptionCaught(e);
    } finally {
      dispatching = false;
    }
    commandTimeout.recordProgress();
    if (reading != input.isEmpty()) {
      reading = input.isEmpty();
      channel.config().setAutoRead(reading);
    }
  }

  private void dispatchCommand(PacketReader packet) {
    int command = packet.remaining() == 0 ? -1 : packet.readInt1();
    connection.beginCommand(assembler.getNextSequence(), command == Command.STMT_EXECUTE);
    if (command == Command.STMT_PREPARE) {
      connection.markPreparing();
    }
    boolean shed = truncated || !tryReserve(packet.remaining(), COMMAND_EXPANSION);
    truncated = false;
    try {
      if (shed) {
        shedCommand(command, packet);
      } else {
        executeCommand(command, packet);
      }
    } catch (SqlException e) {
      connection.sendError(e);
    } catch (MalformedDataException e) {
      if (connection.isReplyPending()) {
        connection.sendError(
            new SqlException(SqlError.MALFORMED_PACKET, "Malformed packet: " + e.getMessage()));
      } else {
        closeChannel();
      }
    }
  }

  /** Grows the current command's reservation, or gives all of it up if the budget is exhausted. */
  private boolean tryReserve(int length, int expansion) {
    isShortCommand = length <= ConnectionBudget.EXEMPT_LENGTH;
    if (length <= MAX_UNCHARGED_LENGTH) {
      return true;
    }
    long required = estimateCommandBytes(length, expansion);
    if (!budget.tryReserve(required - reservedBytes, isShortCommand)) {
      releaseReservation();
      return false;
    }
    reservedBytes = required;
    return true;
  }

  /** The packet's buffer and a decoded string are each up to twice as long as the command. */
  private static long estimateCommandBytes(int length, int expansion) {
    return ConnectionBudget.estimateArrayBytes(2L * length) * expansion / 2;
  }

  /** Charges the current command as if its packet had {@code length} more bytes. */
  void reserveLongData(int length) {
    isShortCommand &= length <= ConnectionBudget.EXEMPT_LENGTH;
    reserveCommandMemory(estimateCommandBytes(length, COMMAND_EXPANSION));
  }

  void reserveCommandMemory(long byteCount) {
    if (byteCount <= COMMAND_EXPANSION * MAX_UNCHARGED_LENGTH) {
      return;
    }
    if (!budget.tryReserve(byteCount, isShortCommand)) {
      throw budget.createRefusal("the parsed statement", reservedBytes + byteCount);
    }
    reservedBytes += byteCount;
  }

  long getShortCommandBytes() {
    return isShortCommand ? reservedBytes : 0;
  }

  private void releaseReservation() {
    if (reservedBytes > 0) {
      budget.release(reservedBytes);
      reservedBytes = 0;
    }
  }

  private void shedCommand(int command, PacketReader packet) {
    int length = assembler.getLastPacketLength() - 1;
    long commandBytes = estimateCommandBytes(length, COMMAND_EXPANSION);
    if (command == Command.STMT_SEND_LONG_DATA) {
      connection.skipReply();
      statements.failNextExecution(packet.readInt4(), commandBytes);
      return;
    }
    if (command == Command.STMT_EXECUTE) {
      statements.abandonExecution(packet);
    }
    throw budget.createRefusal("the statement", commandBytes);
  }

  private void executeCommand(int command, PacketReader packet) {
    switch (command) {
      case Command.QUERY -> {
        PacketReader sql = convertToUtf8(packet);
        int length = sql.remaining();
        session.execute(sql.array(), sql.skip(length), length);
      }
      case Command.STMT_EXECUTE -> statements.execute(packet, session);
      case Command.STMT_PREPARE -> {
        PacketReader sql = convertToUtf8(packet);
        int length = sql.remaining();
        session.startPrepare(
            sql.array(), sql.skip(length), length, statement -> statements.add(statement, length));
      }
      case Command.STMT_SEND_LONG_DATA -> {
        connection.skipReply();
        statements.appendLongData(packet);
      }
      case Command.STMT_CLOSE -> {
        connection.skipReply();
        statements.remove(packet.readInt4());
      }
      case Command.STMT_RESET -> {
        statements.reset(packet.readInt4());
        connection.sendOk(0, 0);
      }
      case Command.PING -> connection.sendOk(0, 0);
      case Command.INIT_DB -> {
        session.useDatabase(packet.readString(packet.remaining()));
        connection.sendOk(0, 0);
      }
      case Command.RESET_CONNECTION -> {
        statements.clear();
        connection.resetCharacterSets();
        session.reset();
        connection.sendOk(0, 0);
      }
      case Command.SET_OPTION -> {
        if (!session.forwardsStatements()) {
          // Not UNKNOWN_COMMAND, whose SQLSTATE class 08 tells pools that the connection is broken.
          throw new SqlException(
              SqlError.NOT_SUPPORTED,
              "Multi-statement requests are not supported; with Connector/J, set rewriteBatchedStatements=false");
        }
        connection.setMultiStatements(packet.readInt2() == 0);
      }
      case Command.STATISTICS -> {
        if (!session.forwardsStatements()) {
          throw createUnknownCommand(command);
        }
        connection.sendStatistics(server.getUptimeSeconds(), server.getConnectionCount());
      }
      case Command.CHANGE_USER -> {
        if (!session.forwardsStatements()) {
          throw createUnknownCommand(command);
        }
        changeUser(handshake.decodeChangeOfUser(packet));
      }
      case Command.QUIT -> closeChannel();
      default -> throw createUnknownCommand(command);
    }
  }

  private static SqlException createUnknownCommand(int command) {
    return new SqlException(SqlError.UNKNOWN_COMMAND, "Unsupported command " + command);
  }

  /** Ends the session, and lets a new handshake begin another on this channel. */
  private void changeUser(HandshakeResponse requested) {
    closing = true;
    connection.skipReply();
    endSession();
    HandshakeHandler next = new HandshakeHandler(server, connection.getId(), sessionFactory);
    channel.pipeline().replace(this, null, next);
    next.authenticateAgain(
        channel.pipeline().context(next), requested, assembler.getNextSequence());
  }

  private PacketReader convertToUtf8(PacketReader text) {
    CharacterSet characterSet = connection.getStatementCharacterSet();
    int offset = text.skip(0);
    if (session.forwardsStatements()
        || characterSet.isSameInUtf8(text.array(), offset, text.remaining())) {
      return text;
    }
    connection.markStatementTranscoded();
    String statement = characterSet.decode(text.array(), offset, text.remaining());
    if (INTRODUCED_STRING.matcher(statement).find()) {
      throw new SqlException(
          SqlError.NOT_SUPPORTED,
          "Schemalog does not support a character set introducer in a non-ASCII statement on a latin1 connection; use utf8mb4");
    }
    byte[] utf8 = statement.getBytes(UTF_8);
    return new PacketReader(utf8, utf8.length);
  }
}
