package io.schemalog.protocol.transport;

import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.epoll.LinuxSocket;
import io.netty.channel.unix.Buffer;
import io.netty.channel.unix.DatagramSocketAddress;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link DatagramSocket} of a real process on Linux. It calls the kernel from two fixed
 * buffers, since a channel's pipeline and allocator are mostly cache misses in a process that was
 * asleep. See journal/cold-path.md.
 */
final class EpollDatagramSocket implements DatagramSocket, EpollIoHandle {
  private static final Logger LOG = LoggerFactory.getLogger(EpollDatagramSocket.class);

  /** Bounds the delay of the loop's other sockets; epoll reports the rest again. */
  private static final int MAX_REQUESTS_PER_POLL = 64;

  /**
   * A socket at an ephemeral port receives responses. If a poll left some, a busy loop would start
   * requests faster than it finishes them, and they would queue or be dropped in the socket.
   */
  private static final int MAX_RESPONSES_PER_POLL = 4096;

  private final NettyEventLoop loop;
  private final Socket socket = LinuxSocket.newSocketDgram();
  private final ByteBuffer nativeInput = ByteBuffer.allocateDirect(MAX_BYTES);
  private final ByteBuffer nativeOutput = ByteBuffer.allocateDirect(MAX_BYTES);
  private final long inputAddress = Buffer.memoryAddress(nativeInput);
  private final long outputAddress = Buffer.memoryAddress(nativeOutput);
  private final ByteBuffer input = ByteBuffer.allocate(MAX_BYTES);
  private volatile Receiver receiver = (_, _) -> {};
  private volatile @Nullable IoRegistration registration;
  private final int maxDatagramsPerPoll;
  private boolean reportsSenders;

  /** Binds {@code address}. Blocks; not for the loop. */
  EpollDatagramSocket(NettyEventLoop loop, InetSocketAddress address) {
    this.loop = loop;
    this.maxDatagramsPerPoll =
        address.getPort() == 0 ? MAX_RESPONSES_PER_POLL : MAX_REQUESTS_PER_POLL;
    try {
      socket.setReceiveBufferSize(RECEIVE_BUFFER_BYTES);
      socket.bind(address);
    } catch (IOException e) {
      close();
      throw new UncheckedIOException("cannot receive datagrams on " + address + ": " + e, e);
    }
  }

  /** Hands the socket to the loop, which closes it with its thread. Blocks; not for the loop. */
  EpollDatagramSocket register() {
    IoEventLoop thread = (IoEventLoop) loop.getThread().getNettyLoop();
    IoRegistration registered = thread.register(this).syncUninterruptibly().getNow();
    registration = registered;
    thread.submit(() -> registered.submit(EpollIoOps.EPOLLIN)).syncUninterruptibly();
    return this;
  }

  @Override
  public void setReceiver(Receiver newReceiver) {
    receiver = newReceiver;
  }

  @Override
  public void setReportsSenders(boolean newReportsSenders) {
    reportsSenders = newReportsSenders;
  }

  @Override
  public void send(SocketAddress recipient, ByteBuffer content) {
    InetSocketAddress target = (InetSocketAddress) recipient;
    if (!socket.isOpen()) {
      return;
    }
    int length = content.remaining();

    nativeOutput.put(0, content, content.position(), length);
    try {
      socket.sendToAddress(outputAddress, 0, length, target.getAddress(), target.getPort());
    } catch (IOException e) {
      // A packet filter or a missing route fails a send, which is a lost datagram like any other.
      LOG.debug("a datagram to {} was lost", recipient, e);
    }
  }

  @Override
  public FileDescriptor fd() {
    return socket;
  }

  @Override
  public void handle(IoRegistration source, IoEvent event) {
    try {
      int count = 0;
      while (count < maxDatagramsPerPoll && socket.isOpen() && receiveDatagram()) {
        count++;
      }
    } catch (IOException e) {
      LOG.debug("a datagram was lost", e);
    } catch (RuntimeException | Error e) {
      loop.reportFailure(e);
    }
  }

  @Override
  public void close() {
    IoRegistration registered = registration;
    if (registered != null) {
      registered.cancel();
    }
    try {
      socket.close();
    } catch (IOException e) {
      LOG.debug("cannot close the datagram socket", e);
    }
  }

  /** Returns false if the socket had no datagram. */
  private boolean receiveDatagram() throws IOException {
    if (reportsSenders) {
      DatagramSocketAddress sender = socket.recvFromAddress(inputAddress, 0, MAX_BYTES);
      return sender != null && deliverDatagram(sender, sender.receivedAmount());
    }
    int length = socket.recvAddress(inputAddress, 0, MAX_BYTES);
    return length > 0 && deliverDatagram(null, length);
  }

  private boolean deliverDatagram(@Nullable SocketAddress sender, int length) {

    nativeInput.get(0, input.array(), 0, length);
    receiver.onDatagram(sender, input.clear().limit(length));
    return true;
  }
}
