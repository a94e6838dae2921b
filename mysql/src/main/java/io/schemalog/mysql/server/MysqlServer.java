package io.schemalog.mysql.server;

import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelHandler;
import io.netty.channel.RecvByteBufAllocator;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The accounts, limits and connection count that a server's event loops share. Thread-safe. */
public final class MysqlServer {
  /** Drivers choose their behaviour by the number. */
  public static final String VERSION = "8.4.0-schemalog";

  /** Estimates what a connection holds in its handshake, with a partial TLS record. */
  private static final int HANDSHAKE_OVERHEAD_BYTES = 32 << 10;

  private final Function<String, List<String>> passwordsByUser;
  private final @Nullable Supplier<ChannelHandler> tlsHandlers;
  private final ServerLimits limits;
  private final ConnectionBudget bufferBudget;
  private final ConnectionBudget preparedBudget;
  private final ConnectionBudget handshakeBudget;
  private final Semaphore handshakePermits;
  private final RecvByteBufAllocator inputAllocator;
  private final Executor encodingExecutor;
  private final Map<SessionHandler.Statement, SharedStatement> sharedStatements =
      new ConcurrentHashMap<>();
  private final long startNanos = System.nanoTime();
  private final AtomicInteger connectionCount = new AtomicInteger();

  /** Starts at random, since a load balancer may pass a KILL QUERY to another router. */
  private final AtomicInteger lastConnectionId =
      new AtomicInteger(ThreadLocalRandom.current().nextInt(1 << 30));

  /**
   * Creates a server.
   *
   * @param passwordsByUser returns the valid passwords, and none for an unknown user
   * @param tlsHandlers if present, every client must use TLS
   * @param encodingExecutor encodes large results, which would stall an event loop
   */
  public MysqlServer(
      Function<String, List<String>> passwordsByUser,
      @Nullable Supplier<ChannelHandler> tlsHandlers,
      ServerLimits limits,
      Executor encodingExecutor) {
    this.encodingExecutor = encodingExecutor;
    this.passwordsByUser = passwordsByUser;
    this.tlsHandlers = tlsHandlers;
    this.limits = limits;
    int maxReadBytes =
        Math.clamp(limits.maxBufferedBytes() / 4 / limits.maxConnections(), 1 << 10, 64 << 10);
    this.inputAllocator =
        new AdaptiveRecvByteBufAllocator(64, 1 << 10, maxReadBytes).maxMessagesPerRead(16);
    this.bufferBudget = new ConnectionBudget(limits.maxBufferedBytes());
    this.preparedBudget = new ConnectionBudget(limits.maxPreparedBytes());
    this.handshakeBudget =
        new ConnectionBudget(
            Math.max(limits.maxBufferedBytes() / 16, HandshakeHandler.MAX_RESERVED_BYTES));
    this.handshakePermits =
        new Semaphore(
            Math.clamp(
                limits.maxBufferedBytes() / HANDSHAKE_OVERHEAD_BYTES, 1, limits.maxConnections()));
  }

  /**
   * Returns the handler for one accepted channel.
   *
   * @param sessionFactory called on the channel's event loop once the client is authenticated
   */
  public ChannelHandler createHandler(Function<ClientConnection, SessionHandler> sessionFactory) {
    return new HandshakeHandler(this, lastConnectionId.incrementAndGet(), sessionFactory);
  }

  public int getConnectionCount() {
    return connectionCount.get();
  }

  long getUptimeSeconds() {
    return Duration.ofNanos(System.nanoTime() - startNanos).toSeconds();
  }

  ServerLimits getLimits() {
    return limits;
  }

  /** Returns the budget of large commands and results, which sessions charge too. */
  public ConnectionBudget getBufferBudget() {
    return bufferBudget;
  }

  /** Each connection can retain one receive buffer of pipelined commands, outside any budget. */
  RecvByteBufAllocator getInputAllocator() {
    return inputAllocator;
  }

  Executor getEncodingExecutor() {
    return encodingExecutor;
  }

  Map<SessionHandler.Statement, SharedStatement> getSharedStatements() {
    return sharedStatements;
  }

  /** Returns the memory that long statements, large results and prepared statements hold. */
  public long getReservedBytes() {
    return bufferBudget.getReservedBytes() + preparedBudget.getReservedBytes();
  }

  ConnectionBudget getPreparedBudget() {
    return preparedBudget;
  }

  /** Returns the budget of long handshake packets, which take nothing from other clients. */
  ConnectionBudget getHandshakeBudget() {
    return handshakeBudget;
  }

  /** Returns the permits of which each connection holds one until it has authenticated. */
  Semaphore getHandshakePermits() {
    return handshakePermits;
  }

  List<String> listPasswords(String user) {
    return passwordsByUser.apply(user);
  }

  @Nullable Supplier<ChannelHandler> getTlsHandlers() {
    return tlsHandlers;
  }

  /** Counts a new connection, and returns whether it is within the limit. */
  boolean addConnection() {
    return connectionCount.incrementAndGet() <= limits.maxConnections();
  }

  void removeConnection() {
    connectionCount.decrementAndGet();
  }
}
