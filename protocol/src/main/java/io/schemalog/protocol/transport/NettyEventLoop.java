package io.schemalog.protocol.transport;

import io.netty.channel.Channel;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.SslContext;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link EventLoop} of a real process: an {@link IoThread} with an identity in a cluster. */
public final class NettyEventLoop implements EventLoop, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NettyEventLoop.class);

  private final IoThread thread;
  private final ClusterDirectory directory;
  private final Credential credential;
  private final String localName;
  private final TrafficCounters traffic = new TrafficCounters();
  private final FrameBuffers buffers = new FrameBuffers();
  private final AddressMonitor addressMonitor = new AddressMonitor(this);
  private volatile Consumer<Throwable> failureHandler =
      failure -> LOG.error("event loop task failed", failure);

  /**
   * Creates a loop on {@code thread}, which several loops may share.
   *
   * @param credential what outgoing connections authenticate with
   * @param localName the name that peers see: a node name, or a label for a reader or command
   */
  public NettyEventLoop(
      IoThread thread, ClusterDirectory directory, Credential credential, String localName) {
    this.thread = thread;
    this.directory = directory;
    this.credential = credential;
    this.localName = localName;
    // Reports a missing file here, rather than as a failure of every connection.
    directory.getSecret(credential);
    if (directory.usesTls()) {
      directory.getClientSslContext();
    }
  }

  /** Creates a loop on a new thread named {@code localName}. */
  public static NettyEventLoop start(
      ClusterDirectory directory, Credential credential, String localName) {
    TransportPreloader.awaitNetty();
    return new NettyEventLoop(new IoThread(localName), directory, credential, localName);
  }

  public IoThread getThread() {
    return thread;
  }

  public ClusterDirectory getDirectory() {
    return directory;
  }

  public TrafficCounters getTraffic() {
    return traffic;
  }

  /** Sets what happens when a task or handler throws. The default logs; a server should halt. */
  public void setFailureHandler(Consumer<Throwable> handler) {
    failureHandler = handler;
  }

  /** Accepts connections at the transport address of {@code node}. Blocks; not for the loop. */
  public Channel listen(NodeName node, ServiceRegistry services) {
    SslContext ssl = directory.usesTls() ? directory.getServerSslContext() : null;
    return thread.listen(
        directory.config().getNode(node).transportAddress(),
        channel -> {
          if (ssl != null) {
            channel.pipeline().addLast(ssl.newHandler(channel.alloc()));
          }
          channel
              .pipeline()
              .addLast(new FrameDecoder(this, new ServerHandshake(this, channel, node, services)));
        });
  }

  /** Binds a UDP socket, which closes with this loop's thread. Blocks; not for the loop. */
  public DatagramSocket openDatagramSocket(InetSocketAddress address) {
    return Epoll.isAvailable()
        ? new EpollDatagramSocket(this, address).register()
        : new NioDatagramSocket(this, address);
  }

  @Override
  public <M> Connection<M> connect(
      NodeName node, Protocol<M> protocol, ConnectionHandler<M> handler) {
    NodeConfig target = directory.reloadConfig().getNode(node);
    NettyConnection<M> connection = new NettyConnection<>(this, protocol, handler, node.toString());
    Hello hello =
        Hello.create(
            directory.config().clusterId(), protocol.service(), credential, localName, node);
    thread
        .createBootstrap()
        .handler(
            IoThread.createInitializer(channel -> {
              connection.attach(channel);
              addressMonitor.addConnection(channel, target, connection);
              if (directory.usesTls()) {
                channel
                    .pipeline()
                    .addLast(directory.getClientSslContext().newHandler(channel.alloc()));
              }
              channel
                  .pipeline()
                  .addLast(
                      new FrameDecoder(
                          this,
                          new ClientHandshake(
                              channel, hello, directory.getSecret(credential), connection)));
            }))
        .connect(resolve(target))
        .addListener(connected -> {
          if (!connected.isSuccess()) {
            connection.onClosed(connected.cause());
          }
        });
    return connection;
  }

  /** Drops {@code task} if the loop has been closed. */
  @Override
  public void execute(Runnable task) {
    try {
      thread.getNettyLoop().execute(() -> runGuarded(task));
    } catch (RejectedExecutionException e) {
      LOG.debug("{} is closed", localName, e);
    }
  }

  @Override
  public void executeAfterIteration(Runnable task) {
    if (!thread.getNettyLoop().isShutdown()) {
      thread.getNettyLoop().executeAfterEventLoopIteration(() -> runGuarded(task));
    }
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    Future<?> future =
        thread
            .getNettyLoop()
            .schedule(() -> runGuarded(task), delay.toNanos(), TimeUnit.NANOSECONDS);
    return () -> future.cancel(false);
  }

  @Override
  public void setPollIntervalNanos(long intervalNanos) {
    thread.setPollIntervalNanos(intervalNanos);
  }

  @Override
  public long nanoTime() {
    return System.nanoTime();
  }

  /** Closes the thread, and so every loop that shares it. */
  @Override
  public void close() {
    thread.close();
  }

  InetSocketAddress resolve(NodeConfig target) {
    return directory.getRoutes().getAddress(localName, target).resolve();
  }

  FrameBuffers getBuffers() {
    return buffers;
  }

  void reportFailure(Throwable failure) {
    failureHandler.accept(failure);
  }

  private void runGuarded(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      reportFailure(e);
    }
  }
}
