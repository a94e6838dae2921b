package io.schemalog.protocol.transport;

import static java.util.Objects.requireNonNull;

import io.schemalog.codec.MalformedDataException;
import io.schemalog.protocol.transport.TrunkMessage.Batch;
import io.schemalog.protocol.transport.TrunkMessage.Frame;
import io.schemalog.protocol.transport.TrunkMessage.FrameType;
import io.schemalog.protocol.transport.TrunkMessage.Greeting;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One end of a socket that carries many {@link LogicalConnection}s of one service. Owned by the
 * socket's event loop.
 *
 * <p>Frames leave at the end of the loop iteration, unless the trunk is busy: it has exceeded one
 * write for each batch window, and the peer has sent nothing since it received the last. They then
 * wait for the window, or for the peer. So neither an idle client nor one that awaits each response
 * is delayed. See journal/packed-servers.md.
 */
abstract class Trunk implements ConnectionHandler<TrunkMessage> {
  /** The writes that a trunk may make in quick succession, as when several loops answer a batch. */
  private static final int BURST_WRITE_COUNT = 4;

  /** A batch of this cost gains nothing from waiting. */
  private static final int FULL_BATCH_BYTES = 32 << 10;

  final EventLoop loop;

  private final long windowNanos;
  private final boolean isAwaited;
  private final Runnable flushTask = this::flushUnlessBusy;
  private @Nullable Connection<TrunkMessage> socket;
  private List<Frame> pendingFrames = new ArrayList<>();
  private int pendingBytes;
  private boolean urgent;
  private boolean flushRequested;
  private boolean timerScheduled;
  private long sentBatchCount;
  private long acknowledgedBatchCount;
  private long receivedBatchCount;

  /** The time from which the rate limit admits the next write. */
  private long nextWriteNanos;

  /**
   * Creates an end that is not yet open.
   *
   * @param isAwaited whether the peer may be waiting for each message. If not, small messages wait
   *     for the window even when the peer has answered.
   */
  Trunk(EventLoop loop, Duration batchWindow, boolean isAwaited) {
    this.isAwaited = isAwaited;
    this.loop = loop;
    this.windowNanos = batchWindow.toNanos();
    this.nextWriteNanos = loop.nanoTime() - BURST_WRITE_COUNT * windowNanos;
  }

  abstract void receiveFrames(List<Frame> frames);

  void receiveGreeting(Greeting greeting) {
    throw new MalformedDataException("a client sent a greeting");
  }

  @Override
  public void onOpen(Connection<TrunkMessage> connection) {
    socket = connection;
  }

  @Override
  public final void onMessage(Connection<TrunkMessage> connection, TrunkMessage message) {
    if (message instanceof Batch batch) {
      receivedBatchCount++;
      acknowledgedBatchCount = batch.receivedBatchCount();
      receiveFrames(batch.frames());
      if (!pendingFrames.isEmpty()) {
        requestFlush();
      }
    } else {
      receiveGreeting((Greeting) message);
    }
  }

  /** Queues {@code frame} on the open trunk. */
  final void sendFrame(Frame frame) {
    pendingFrames.add(frame);
    pendingBytes += Frame.computeCost(frame.payload().length);
    urgent |= isAwaited ? frame.type() == FrameType.CLOSE : frame.type() != FrameType.MESSAGE;
    if (pendingBytes >= FULL_BATCH_BYTES) {
      writeBatch();
    } else if (urgent || !timerScheduled || isPeerWaiting()) {
      requestFlush();
    }
  }

  final long getReceivedBatchCount() {
    return receivedBatchCount;
  }

  final void closeSocket() {
    requireNonNull(socket).close();
  }

  private boolean isPeerWaiting() {
    return isAwaited && acknowledgedBatchCount == sentBatchCount;
  }

  private void requestFlush() {
    if (!flushRequested) {
      flushRequested = true;
      loop.executeAfterIteration(flushTask);
    }
  }

  private void flushUnlessBusy() {
    flushRequested = false;
    if (pendingFrames.isEmpty()) {
      return;
    }
    long delayNanos = nextWriteNanos - loop.nanoTime();
    if (urgent || delayNanos <= 0 || isPeerWaiting()) {
      writeBatch();
    } else if (!timerScheduled) {
      timerScheduled = true;
      loop.schedule(
          Duration.ofNanos(delayNanos),
          () -> {
            timerScheduled = false;
            requestFlush();
          });
    }
  }

  private void writeBatch() {
    long nowNanos = loop.nanoTime();
    long delayNanos =
        Math.clamp(nextWriteNanos - nowNanos, -(BURST_WRITE_COUNT - 1) * windowNanos, 0);
    nextWriteNanos = nowNanos + delayNanos + windowNanos;
    sentBatchCount++;
    requireNonNull(socket).send(new Batch(receivedBatchCount, pendingFrames));
    pendingFrames = new ArrayList<>();
    pendingBytes = 0;
    urgent = false;
  }
}
