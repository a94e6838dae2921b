package io.schemalog.protocol.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.epoll.Epoll;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link EventLoop} of a real process: an {@link IoThread} with an identity in a cluster. */
public final class NettyEventLoop implements EventLoop, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NettyEventLoop.class);

  private final IoThread thread;
  private final ClusterDirectory directory;
  private final Credential credential;
  private final String localName;
  private final ConnectionScope scope;
  private final NettyEventLoop root;
  private final Queue<Runnable> stopListeners = new ConcurrentLinkedQueue<>();
  private final Map<Class<?>, Object> attachments = new ConcurrentHashMap<>();
  private final AddressMonitor addressMonitor = new AddressMonitor(this);
  private final ConfigTransfer configTransfer = new ConfigTransfer(this);
  private volatile Consumer<Throwable> failureHandler =
      failure -> LOG.error("event loop task failed", failure);
  private volatile boolean stopped;

  /**
   * Creates a loop on {@code thread}, which several loops may share.
   *
   * @param credential what outgoing connections authenticate with
   * @param localName the name that peers see: a node name, or a label for a reader or command
   */
  public NettyEventLoop(
      IoThread thread, ClusterDirectory directory, Credential credential, String localName) {
    this(thread, directory, credential, localName, null);
  }

  private NettyEventLoop(
      IoThread thread,
      ClusterDirectory directory,
      Credential credential,
      String localName,
      @Nullable NettyEventLoop parent) {
    this.thread = thread;
    this.directory = directory;
    this.credential = credential;
    this.localName = localName;
    this.root = parent == null ? this : parent.root;
    FrameBuffers buffers = parent == null ? new FrameBuffers() : parent.scope.buffers;
    this.scope =
        new ConnectionScope(this, buffers, this::reportFailure, credential != Credential.ADMIN);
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

  /** Returns a loop for {@code node} that shares this one's thread, and stops alone. */
  public NettyEventLoop createNodeLoop(NodeName node) {
    return new NettyEventLoop(thread, directory, credential, node.toString(), this);
  }

  /**
   * Closes this loop's sockets, and drops its tasks and timers from now on, as if its process had
   * exited. The thread goes on. Called on the loop.
   */
  public void stop() {
    assertInLoop();
    stopped = true;
    for (Runnable listener = stopListeners.poll();
        listener != null;
        listener = stopListeners.poll()) {
      listener.run();
    }
    scope.close();
  }

  /** Runs {@code listener} when this loop stops, before its connections close. Thread-safe. */
  public void addStopListener(Runnable listener) {
    stopListeners.add(listener);
  }

  /** Returns the loop from which this one was created for a node, or else this one. */
  public NettyEventLoop getRoot() {
    return root;
  }

  /** Returns this loop's one object of {@code type}, which it creates at first use. Thread-safe. */
  public <T> T getAttachment(Class<T> type, Supplier<T> factory) {
    return type.cast(attachments.computeIfAbsent(type, _ -> factory.get()));
  }

  /** Returns the name that peers see. */
  public String getLocalName() {
    return localName;
  }

  public IoThread getThread() {
    return thread;
  }

  public ClusterDirectory getDirectory() {
    return directory;
  }

  public TrafficCounters getTraffic() {
    return scope.traffic;
  }

  /**
   * Returns why the last connection to {@code node} failed, if the cause was TLS or an unknown host
   * name; the node may then be running. Thread-safe.
   */
  public @Nullable String findConnectionError(NodeName node) {
    return scope.connectionErrors.get(node.toString());
  }

  /** Sets what happens when a task or handler throws. The default logs; a server should halt. */
  public void setFailureHandler(Consumer<Throwable> handler) {
    failureHandler = handler;
  }

  /** Accepts connections at the transport address of {@code node}. Blocks; not for the loop. */
  public Channel listen(NodeName node, ServiceRegistry services) {
    HostedNode hosted = new HostedNode(directory.config().getNode(node));
    hosted.offerServices(this, services);
    return listen(hosted, new ServiceRegistry());
  }

  /**
   * Accepts connections to {@code node}, whose thread this loop must have. Blocks; not for the
   * loop.
   *
   * @param processServices may offer {@link Service#PROCESS}
   */
  public Channel listen(HostedNode node, ServiceRegistry processServices) {
    if (directory.usesTls()) {
      // Reports an invalid file here, rather than as a failure of every connection.
      directory.getServerSslContext();
    }
    return thread.listen(
        node.config.transportAddress(),
        channel -> {
          if (directory.usesTls()) {
            channel.pipeline().addLast(new TlsHandler(directory.getServerSslContext()));
          }
          channel
              .pipeline()
              .addLast(
                  new FrameDecoder(
                      this, new ServerHandshake(this, channel, node, processServices)));
        });
  }

  /** Binds a UDP socket, which closes with the thread. Blocks; not for the loop. */
  public DatagramSocket openDatagramSocket(InetSocketAddress address) {
    return Epoll.isAvailable()
        ? new EpollDatagramSocket(this, address).register()
        : new NioDatagramSocket(this, address);
  }

  @Override
  public <M> Connection<M> connect(
      NodeName node, Protocol<M> protocol, ConnectionHandler<M> handler) {
    return connect(node, scope.findGateway(node), protocol, handler);
  }

  /** Connects by a {@link Tunnel} through {@code gateway}, or directly if that is null. */
  <M> Connection<M> connect(
      NodeName node,
      @Nullable NodeName gateway,
      Protocol<M> protocol,
      ConnectionHandler<M> handler) {
    assertInLoop();
    ClusterConfig config = directory.config();
    if (!config.isRetired(node, 0)) {
      // Throws if the cluster has no such node. A connection to a retired one fails instead.
      config.getNode(node);
    }
    NettyConnection<M> connection =
        new NettyConnection<>(scope, protocol, handler, node.toString());
    connection.setRoute(node, gateway);
    Hello hello = createHello(protocol.service(), node);
    scope.addConnection(connection);
    AddressResolver.reloadConfig(directory)
        .thenComposeAsync(
            _ -> {
              NodeConfig target = directory.locateNode(node);
              addressMonitor.addConnection(target, connection);
              if (node.isServer()) {
                connection.setMoveCheck(
                    () -> !directory.locateNode(node).address().equals(target.address()));
              }
              NodeConfig firstHop = gateway == null ? target : directory.locateNode(gateway);
              return AddressResolver.resolve(directory.getRoutes().getAddress(localName, firstHop));
            },
            this)
        .thenAcceptAsync(
            address -> {
              if (scope.hasConnection(connection)) {
                dial(address, channel -> startHandshake(channel, connection, hello, node, gateway))
                    .addListener(connected -> {
                      if (!connected.isSuccess()) {
                        connection.onClosed(connected.cause());
                      }
                    });
              }
            },
            this)
        .exceptionally(failure -> {
          execute(() -> connection.onClosed(failure.getCause()));
          return null;
        });
    return connection;
  }

  /** Opens a socket to a node. {@code initializer} adds the handlers that follow TLS. */
  ChannelFuture dial(InetSocketAddress address, Consumer<Channel> initializer) {
    return thread
        .createBootstrap()
        .handler(
            IoThread.createInitializer(channel -> {
              if (directory.usesTls()) {
                channel.pipeline().addLast(new TlsHandler(directory.getClientSslContext()));
              }
              initializer.accept(channel);
            }))
        .connect(address);
  }

  private Hello createHello(Service service, NodeName node) {
    return Hello.create(directory.config().clusterId(), service, credential, localName, node);
  }

  private void startHandshake(
      Channel channel,
      NettyConnection<?> connection,
      Hello hello,
      NodeName node,
      @Nullable NodeName gateway) {
    connection.attach(channel);
    String secret = directory.getSecret(credential);
    ClientHandshake handshake =
        new ClientHandshake(channel, hello, secret, directory, node, connection, configTransfer);
    FrameReceiver receiver = handshake;
    if (gateway != null) {
      Hello gatewayHello = createHello(Service.TUNNEL, gateway);
      receiver =
          new TunnelHandshake(
              channel,
              new ClientHandshake(
                  channel, gatewayHello, secret, directory, gateway, connection, configTransfer),
              node.member(),
              handshake);
    }
    channel.pipeline().addLast(new FrameDecoder(this, receiver));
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
    assertInLoop();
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
  public void assertInLoop() {
    assert thread.getNettyLoop().inEventLoop()
        : "the loop of " + localName + " was used by thread " + Thread.currentThread().getName();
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

  /**
   * Closes the connections of {@code services}, whose owners then connect again. Called on the
   * loop.
   */
  public void closeConnections(Set<Service> services) {
    scope.closeConnections(services);
  }

  ConnectionScope getScope() {
    return scope;
  }

  /** Passes {@code failure} to the handler of {@link #setFailureHandler}. */
  public void reportFailure(Throwable failure) {
    failureHandler.accept(failure);
  }

  private void runGuarded(Runnable task) {
    try {
      if (!stopped) {
        task.run();
      }
    } catch (RuntimeException | Error e) {
      reportFailure(e);
    }
  }
}
