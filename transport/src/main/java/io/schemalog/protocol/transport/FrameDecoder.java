package io.schemalog.protocol.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.protocol.cluster.Durations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Splits a channel's bytes into frames. Until the peer is authenticated, size and time are short.
 */
final class FrameDecoder extends ByteToMessageDecoder {
  private static final int MAX_HANDSHAKE_FRAME_BYTES = 2048;
  private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(10);

  static final int PREFIX_BYTES = 32;

  private final NettyEventLoop loop;
  private FrameReceiver receiver;
  private @Nullable Throwable failure;
  private EventLoop.@Nullable Timer handshakeTimer;

  /** The bytes of a refused frame that are yet to arrive. */
  private int bytesToSkip;

  /** A frame that is too large to cumulate in a direct buffer, while it arrives. */
  private @Nullable ByteBuffer largeFrame;

  FrameDecoder(NettyEventLoop loop, FrameReceiver handshake) {
    this.loop = loop;
    this.receiver = handshake;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    handshakeTimer =
        loop.schedule(
            HANDSHAKE_TIMEOUT,
            () ->
                exceptionCaught(
                    context,
                    new IOException("no handshake within " + Durations.format(HANDSHAKE_TIMEOUT))));
    receiver.onConnected();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    if (largeFrame != null) {
      fillLargeFrame(largeFrame, input);
    }
    skipRefusedBytes(input);
    while (failure == null && input.readableBytes() >= Integer.BYTES) {
      int length = input.getInt(input.readerIndex());
      int limit = handshakeTimer == null ? Protocol.MAX_MESSAGE_BYTES : MAX_HANDSHAKE_FRAME_BYTES;
      if (length < 0 || length > limit) {
        throw new MalformedDataException("frame length " + length + " is outside 0.." + limit);
      }
      if (length > ConnectionHandler.LARGE_MESSAGE_BYTES && isRefused(input, length)) {
        bytesToSkip = Integer.BYTES + length;
        skipRefusedBytes(input);
        continue;
      }
      if (input.readableBytes() - Integer.BYTES < length) {
        if (length >= ChunkedFrames.MIN_FRAME_BYTES
            && input.readableBytes() >= Integer.BYTES + PREFIX_BYTES) {
          input.skipBytes(Integer.BYTES);
          largeFrame = ByteBuffer.allocate(length);
          input.readBytes(largeFrame.limit(input.readableBytes()));
        }
        return;
      }
      input.skipBytes(Integer.BYTES);
      FrameReceiver next = receiver.onFrame(loop.getScope().buffers.readFrame(input, length));
      if (!next.equals(receiver)) {
        receiver = next;
        cancelHandshakeTimer();
      }
    }
    if (failure != null) {
      input.skipBytes(input.readableBytes());
    }
  }

  /**
   * The superclass requests another read whenever {@link #decode} has put nothing in its list,
   * which here is always. That would override {@link Connection#setReading}.
   */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    discardSomeReadBytes();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    receiver.onWritabilityChanged();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (failure == null) {
      failure =
          cause instanceof DecoderException && cause.getCause() != null ? cause.getCause() : cause;
    }
    context.close();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    try {
      super.channelInactive(context);
    } finally {
      cancelHandshakeTimer();
      receiver.onClosed(failure);
    }
  }

  /**
   * Takes the frame's next bytes, unless its receiver refuses it now, and delivers it when whole.
   */
  private void fillLargeFrame(ByteBuffer frame, ByteBuf input) {
    int missingBytes = frame.capacity() - frame.position();
    ByteReader prefix = new ByteReader(frame.array(), frame.arrayOffset(), PREFIX_BYTES);
    if (failure != null || !receiver.admitLargeFrame(frame.capacity(), prefix)) {
      largeFrame = null;
      bytesToSkip = missingBytes;
      return;
    }
    input.readBytes(frame.limit(frame.position() + Math.min(missingBytes, input.readableBytes())));
    if (frame.position() == frame.capacity()) {
      largeFrame = null;
      receiver =
          receiver.onFrame(new ByteReader(frame.array(), frame.arrayOffset(), frame.capacity()));
    }
  }

  private boolean isRefused(ByteBuf input, int length) {
    if (input.readableBytes() < Integer.BYTES + PREFIX_BYTES) {
      return false;
    }
    byte[] prefix = ByteBufUtil.getBytes(input, input.readerIndex() + Integer.BYTES, PREFIX_BYTES);
    return !receiver.admitLargeFrame(length, new ByteReader(prefix));
  }

  private void skipRefusedBytes(ByteBuf input) {
    int byteCount = Math.min(bytesToSkip, input.readableBytes());
    input.skipBytes(byteCount);
    bytesToSkip -= byteCount;
  }

  private void cancelHandshakeTimer() {
    if (handshakeTimer != null) {
      handshakeTimer.cancel();
      handshakeTimer = null;
    }
  }
}
