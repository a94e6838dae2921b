package io.schemalog.mysqlquery.connection;

import static io.schemalog.mysqlquery.connection.Reply.HEADER_LENGTH;
import static io.schemalog.mysqlquery.connection.Reply.MAX_FRAME_PAYLOAD;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.schemalog.mysql.wire.ClientLogin;
import io.schemalog.mysql.wire.Command;
import io.schemalog.mysql.wire.Marker;
import io.schemalog.mysql.wire.PacketReader;
import io.schemalog.mysql.wire.PacketWriter;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One connection to MySQL. Commands are pipelined until {@link #flush}, and each gets exactly one
 * {@link Reply}, in order and never during the call that sends it. Owned by its event loop.
 */
public final class MysqlChannel extends ByteToMessageDecoder {
  private final ClientLogin login;
  private final CompletableFuture<MysqlChannel> loginFuture = new CompletableFuture<>();
  private final Queue<Reply> replies = new ArrayDeque<>();
  private final PacketWriter writer = new PacketWriter();
  private @Nullable Channel channel;
  private @Nullable IOException closeCause;
  private Runnable closeListener = () -> {};
  private @Nullable DatabaseAlias alias;

  /** The bytes of the current frame of a row that have not arrived. */
  private int unreadFrameLength;

  private boolean continuesPacket;
  private int lastStatementId;
  private boolean hasFlushed;
  private boolean defersFlush;
  private long observationNanos = System.nanoTime();
  private long silenceNanos = observationNanos;

  MysqlChannel(ClientLogin login) {
    this.login = login;
  }

  CompletableFuture<MysqlChannel> getLoginFuture() {
    return loginFuture;
  }

  public long getConnectionId() {
    return login.getConnectionId();
  }

  public boolean isOpen() {
    return closeCause == null;
  }

  /** Calls {@code listener} once the connection has closed, before its replies fail. */
  public void setCloseListener(Runnable listener) {
    closeListener = listener;
  }

  /** Applies {@code newAlias} to the replies of later commands. */
  public void setAlias(@Nullable DatabaseAlias newAlias) {
    alias = newAlias;
  }

  public Reply sendQuery(String sql, Consumer<Reply> onReply) {
    return sendQuery(sql.getBytes(UTF_8), onReply);
  }

  public Reply sendQuery(byte[] sql, Consumer<Reply> onReply) {
    beginCommand(Command.QUERY).writeBytes(sql).endPacket();
    return expectReply(false, onReply);
  }

  /** Sends a statement whose failure leaves the session in an unknown state, and so closes it. */
  public void sendRequiredQuery(String sql) {
    sendRequiredQuery(sql.getBytes(UTF_8), sql);
  }

  /** {@code description} stands for {@code sql} in the cause of the connection's end. */
  public void sendRequiredQuery(byte[] sql, String description) {
    sendQuery(
        sql,
        reply -> {
          if (reply.findFailure() != null) {
            close(new IOException(description + " failed: " + reply.findFailure().getMessage()));
          }
        });
  }

  public Reply sendPrepare(byte[] sql, Consumer<Reply> onReply) {
    beginCommand(Command.STMT_PREPARE).writeBytes(sql).endPacket();
    return expectReply(true, onReply);
  }

  /** {@code arguments} is what follows the iteration count of {@code COM_STMT_EXECUTE}. */
  public Reply sendExecute(int statementId, byte[] arguments, Consumer<Reply> onReply) {
    beginCommand(Command.STMT_EXECUTE)
        .writeInt4(statementId)
        .writeInt1(0)
        .writeInt4(1)
        .writeBytes(arguments)
        .endPacket();
    return expectReply(false, onReply);
  }

  /**
   * Returns the id that the one unanswered prepare will get, unless MySQL has prepared a statement
   * again since the latest reply. No other open statement has that id.
   */
  public int predictStatementId() {
    return lastStatementId + 1;
  }

  public void sendCloseStatement(int statementId) {
    beginCommand(Command.STMT_CLOSE).writeInt4(statementId).endPacket();
  }

  /**
   * Restarts MySQL's {@code wait_timeout}, if the periodic calls have seen no other command for
   * {@code interval}. No statement has the id 0, and nothing is answered.
   */
  public void sendHeartbeatIfSilent(long nowNanos, Duration interval) {
    if (hasFlushed) {
      // The command may have come right after the previous call.
      silenceNanos = observationNanos;
      hasFlushed = false;
    }
    observationNanos = nowNanos;
    if (nowNanos - silenceNanos >= interval.toNanos()) {
      sendCloseStatement(0);
      flush();
    }
  }

  public void flush() {
    Channel target = requireNonNull(channel);
    if (!isOpen()) {
      writer.clear();
    } else if (writer.size() > 0 && !defersFlush) {
      hasFlushed = true;
      // A failed write closes the channel, which fails the replies in a later task.
      target.writeAndFlush(writer.drain(target.alloc()), target.voidPromise());
    }
  }

  /** Runs {@code sender}, and sends all that it has flushed in one packet. */
  public void runWithOneFlush(Runnable sender) {
    defersFlush = true;
    try {
      sender.run();
    } finally {
      defersFlush = false;
    }
    flush();
  }

  /** Runs {@code task} on this connection's event loop after {@code delay}. */
  public void scheduleTask(Duration delay, Runnable task) {
    var _ = requireNonNull(channel).eventLoop().schedule(task, delay.toNanos(), NANOSECONDS);
  }

  /** Stops or resumes reading, so that MySQL waits for a slow client. */
  public void setReading(boolean isReading) {
    requireNonNull(channel).config().setAutoRead(isReading);
  }

  /** Closes the connection. Its unanswered commands fail with {@code cause} in a later task. */
  public void close(IOException cause) {
    if (closeCause == null) {
      closeCause = cause;
      Channel target = requireNonNull(channel);
      target.close();
      target
          .eventLoop()
          .execute(() -> {
            loginFuture.completeExceptionally(cause);
            closeListener.run();
            failReplies();
          });
    }
  }

  /** Ends the session in order, which MySQL does not count as an aborted connection. */
  public void quit() {
    beginCommand(Command.QUIT).endPacket();
    flush();
    close(new IOException("the connection was closed"));
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    channel = context.channel();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    close(new IOException("MySQL closed the connection"));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    close(
        cause.getCause() instanceof IOException wrapped
            ? wrapped
            : new IOException(cause.toString(), cause));
  }

  /** Unlike the superclass, does not read on while reading is stopped. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    discardSomeReadBytes();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused)
      throws IOException {
    while (isOpen() && readFrame(input)) {
      // Each step consumes input.
    }
    if (!isOpen()) {
      input.skipBytes(input.readableBytes());
    } else if (!replies.isEmpty()) {
      replies.element().reportProgress();
    }
  }

  /** Consumes a frame or a part of one, and returns false if more input is needed. */
  private boolean readFrame(ByteBuf input) throws IOException {
    if (unreadFrameLength > 0) {
      int length = Math.min(unreadFrameLength, input.readableBytes());
      replies.element().appendBytes(input, length);
      unreadFrameLength -= length;
      return unreadFrameLength == 0;
    }
    if (input.readableBytes() < HEADER_LENGTH + (continuesPacket ? 0 : 1)) {
      return false;
    }
    int length = input.getUnsignedMediumLE(input.readerIndex());
    Reply reply = replies.peek();
    if (continuesPacket
        || (reply != null
            && !reply.isControlPacket(
                input.getUnsignedByte(input.readerIndex() + HEADER_LENGTH), length))) {
      unreadFrameLength = HEADER_LENGTH + length;
      continuesPacket = length == MAX_FRAME_PAYLOAD;
      addFollowingRows(input, requireNonNull(reply));
      return true;
    }
    if (input.readableBytes() < HEADER_LENGTH + length) {
      return false;
    }
    if (reply == null) {
      readLoginPacket(input, length);
    } else if (reply.readControlPacket(input, length)) {
      if (reply.hasError(MysqlException.IDLE_TIMEOUT)) {
        // MySQL has sent it before the command arrived.
        close(requireNonNull(reply.findFailure()));
      } else {
        lastStatementId = reply.getStatementId() == 0 ? lastStatementId : reply.getStatementId();
        replies.remove().complete();
      }
    }
    return true;
  }

  /** Extends the frame by the rows whose headers have arrived, so that all are copied at once. */
  private void addFollowingRows(ByteBuf input, Reply reply) {
    while (!continuesPacket && input.readableBytes() > unreadFrameLength + HEADER_LENGTH) {
      int offset = input.readerIndex() + unreadFrameLength;
      int length = input.getUnsignedMediumLE(offset);
      if (reply.isControlPacket(input.getUnsignedByte(offset + HEADER_LENGTH), length)) {
        return;
      }
      unreadFrameLength += HEADER_LENGTH + length;
      continuesPacket = length == MAX_FRAME_PAYLOAD;
    }
  }

  private void readLoginPacket(ByteBuf input, int length) throws IOException {
    int nextSequence = (input.readIntLE() >>> 24) + 1;
    byte[] payload = new byte[length];
    input.readBytes(payload);
    PacketReader packet = new PacketReader(payload, length);
    if (packet.peekInt1() == Marker.ERROR) {
      close(MysqlException.decode(payload));
    } else if (loginFuture.isDone()) {
      throw new IOException("MySQL sent a packet while no command was running");
    } else if (login.handlePacket(requireNonNull(channel), packet, nextSequence)) {
      loginFuture.complete(this);
    }
  }

  private PacketWriter beginCommand(int command) {
    return writer.setSequence(0).beginPacket().writeInt1(command);
  }

  private Reply expectReply(boolean isForPrepare, Consumer<Reply> onReply) {
    Reply reply = new Reply(isForPrepare, alias, onReply);
    replies.add(reply);
    if (!isOpen()) {
      requireNonNull(channel).eventLoop().execute(this::failReplies);
    }
    return reply;
  }

  private void failReplies() {
    // Not the cause itself, which may be an error that MySQL did not send for these commands.
    IOException failure = new IOException(requireNonNull(closeCause).getMessage(), closeCause);
    while (!replies.isEmpty()) {
      replies.remove().fail(failure);
    }
  }
}
