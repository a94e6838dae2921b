package io.schemalog.mysql.server;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Ends one connection of a stopping server between two commands, outside a transaction. The client
 * reads error 1053 as the reply to its next command, which is never executed. So no write has an
 * unknown outcome, as it would after a plain close. Owned by the channel's event loop.
 */
public final class ConnectionDrainer extends ChannelInboundHandlerAdapter {
  private static final long POLL_INTERVAL_MILLIS = 20;
  private static final int COMMAND_OFFSET = 4;

  /** Closing with unread input would reset the connection, and could discard the error. */
  private static final long CLOSE_DELAY_MILLIS = 300;

  private final Channel channel;
  private final long transactionDeadlineNanos;
  private boolean installed;
  private boolean ended;

  private ConnectionDrainer(Channel channel, Duration transactionTimeout) {
    this.channel = channel;
    this.transactionDeadlineNanos = System.nanoTime() + transactionTimeout.toNanos();
  }

  /**
   * Starts to end {@code channel}; an idle one or a transaction ends after the timeout.
   * Thread-safe.
   */
  public static void drainConnection(Channel channel, Duration transactionTimeout) {
    channel.eventLoop().execute(new ConnectionDrainer(channel, transactionTimeout)::pollConnection);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    if (tryEndConnection(
        input.readableBytes() > COMMAND_OFFSET
            ? input.getUnsignedByte(input.readerIndex() + COMMAND_OFFSET)
            : -1)) {
      ReferenceCountUtil.release(message);
    } else {
      context.fireChannelRead(message);
    }
  }

  private void pollConnection() {
    ChannelHandlerContext commands = channel.pipeline().context(CommandHandler.class);
    if (commands != null && !installed) {
      installed = true;
      channel.pipeline().addBefore(commands.name(), null, this);
    }
    // Connector/J discards input that precedes its command, so an early error is the last resort.
    if (channel.isOpen() && !ended && !(hasTimedOut() && tryEndConnection(-1))) {
      scheduleTask(this::pollConnection, POLL_INTERVAL_MILLIS);
    }
  }

  private boolean tryEndConnection(int command) {
    CommandHandler commands = channel.pipeline().get(CommandHandler.class);
    if (!ended && commands != null && commands.trySendShutdownError(hasTimedOut(), command)) {
      ended = true;
      scheduleTask(channel::close, CLOSE_DELAY_MILLIS);
    }
    return ended;
  }

  private boolean hasTimedOut() {
    return System.nanoTime() - transactionDeadlineNanos >= 0;
  }

  private void scheduleTask(Runnable task, long delayMillis) {
    var _ = channel.eventLoop().schedule(task, delayMillis, TimeUnit.MILLISECONDS);
  }
}
