package io.schemalog.mysql.server;

import static io.schemalog.mysql.wire.CachingSha2Password.NONCE_LENGTH;
import static io.schemalog.mysql.wire.CachingSha2Password.PLUGIN_NAME;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.TooLongFrameException;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.mysql.wire.CachingSha2Password;
import io.schemalog.mysql.wire.Capability;
import io.schemalog.mysql.wire.Marker;
import io.schemalog.mysql.wire.PacketAssembler;
import io.schemalog.mysql.wire.PacketReader;
import io.schemalog.mysql.wire.PacketWriter;
import io.schemalog.mysql.wire.StatusFlag;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Greets and authenticates one client, then replaces itself with a {@link CommandHandler}. Owned by
 * the channel's event loop.
 *
 * <p>The server knows every password, so the challenge-response of {@code caching_sha2_password}
 * always decides: no client has to fetch an RSA key or send its password.
 */
final class HandshakeHandler extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(HandshakeHandler.class);
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int PROTOCOL_VERSION = 10;
  private static final int DEFAULT_COLLATION_ID = 255;
  private static final int MAX_PACKET_LENGTH = 128 * 1024;

  /** Drivers send less, so their handshakes succeed while long ones hold the budget. */
  private static final int MAX_UNCHARGED_LENGTH = 2048;

  /** A packet's buffer and its decoded strings are each up to twice as long as the packet. */
  private static final int PACKET_EXPANSION = 2;

  /** The response to the greeting is retained while the one to a switch of plugin arrives. */
  static final int MAX_RESERVED_BYTES = 2 * PACKET_EXPANSION * MAX_PACKET_LENGTH;

  private static final String TOO_MANY_HANDSHAKES =
      "Too many connections are authenticating; retry, or raise router_heap";

  private static final int REQUIRED_CAPABILITIES =
      Capability.PROTOCOL_41 | Capability.SECURE_CONNECTION | Capability.PLUGIN_AUTH;

  /** Leaves out every capability that lets a client skip or cache result metadata. */
  private static final int CAPABILITIES =
      REQUIRED_CAPABILITIES
          | Capability.LONG_PASSWORD
          | Capability.FOUND_ROWS
          | Capability.LONG_FLAG
          | Capability.CONNECT_WITH_DB
          | Capability.TRANSACTIONS
          | Capability.MULTI_STATEMENTS
          | Capability.MULTI_RESULTS
          | Capability.PS_MULTI_RESULTS
          | Capability.CONNECT_ATTRS
          | Capability.PLUGIN_AUTH_LENENC_CLIENT_DATA
          | Capability.DEPRECATE_EOF;

  private final MysqlServer server;
  private final int connectionId;
  private final Function<ClientConnection, SessionHandler> sessionFactory;
  private final PacketAssembler assembler = new PacketAssembler();
  private final PacketWriter writer = new PacketWriter();
  private final byte[] nonce = new byte[NONCE_LENGTH];
  private @Nullable Future<?> timeout;
  private @Nullable HandshakeResponse responseBeforeSwitch;
  private int completedLength;
  private long reservedBytes;
  private boolean encrypted;
  private boolean refused;

  HandshakeHandler(
      MysqlServer server,
      int connectionId,
      Function<ClientConnection, SessionHandler> sessionFactory) {
    this.server = server;
    this.connectionId = connectionId;
    this.sessionFactory = sessionFactory;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    context.channel().config().setRecvByteBufAllocator(server.getInputAllocator());
    boolean admitted = server.addConnection();
    context.channel().closeFuture().addListener(_ -> server.removeConnection());
    ServerLimits limits = server.getLimits();
    if (!admitted || !server.getHandshakePermits().tryAcquire()) {
      String message =
          admitted
              ? TOO_MANY_HANDSHAKES
              : "Too many connections: the limit is " + limits.maxConnections();
      StatusPackets.writeErrorBeforeGreeting(
          writer, new SqlException(SqlError.TOO_MANY_CONNECTIONS, message));
      flushAndClose(context);
      return;
    }
    startTimeout(context);
    writeGreeting();
    context.writeAndFlush(writer.drain(context.alloc()));
  }

  /** Answers {@code COM_CHANGE_USER} with a new challenge, on a channel that is established. */
  void authenticateAgain(ChannelHandlerContext context, HandshakeResponse requested, int sequence) {
    encrypted = server.getTlsHandlers() != null;
    writer.setSequence(sequence);
    if (!server.getHandshakePermits().tryAcquire()) {
      refuse(context, new SqlException(SqlError.TOO_MANY_CONNECTIONS, TOO_MANY_HANDSHAKES));
      return;
    }
    startTimeout(context);
    generateNonce();
    switchPlugin(context, requested);
  }

  private void startTimeout(ChannelHandlerContext context) {
    long timeoutNanos = server.getLimits().handshakeTimeout().toNanos();
    timeout =
        context.executor().schedule(() -> context.close(), timeoutNanos, TimeUnit.NANOSECONDS);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    if (timeout != null) {
      timeout.cancel(false);
      server.getHandshakePermits().release();
      server.getHandshakeBudget().release(reservedBytes);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    try {
      PacketReader packet = refused ? null : assembler.readPacket(input, MAX_PACKET_LENGTH);
      completedLength += packet == null ? 0 : packet.remaining();
      reserveMemory(completedLength + assembler.getBufferedLength());
      if (packet != null) {
        writer.setSequence(assembler.getNextSequence());
        boolean decrypted = encrypted;
        handlePacket(context, packet);
        if (input.isReadable()) {
          // The rest may be for a handler added just now, but must not be decrypted twice.
          ChannelPipeline pipeline = context.pipeline();
          (decrypted ? pipeline.firstContext() : pipeline).fireChannelRead(input.retain());
        }
      }
    } catch (SqlException e) {
      refuse(context, e);
    } catch (MalformedDataException | TooLongFrameException e) {
      writer.setSequence(assembler.getNextSequence());
      refuse(context, createHandshakeError(String.valueOf(e.getMessage())));
    } finally {
      input.release();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.info("Handshake with {} failed: {}", context.channel().remoteAddress(), cause.toString());
    context.close();
  }

  /** Charges the {@code receivedLength} bytes of this handshake, or throws error 1040. */
  private void reserveMemory(int receivedLength) {
    if (refused || receivedLength <= MAX_UNCHARGED_LENGTH) {
      return;
    }
    long requiredBytes = (long) PACKET_EXPANSION * receivedLength;
    if (!server.getHandshakeBudget().tryReserve(requiredBytes - reservedBytes)) {
      throw new SqlException(SqlError.TOO_MANY_CONNECTIONS, TOO_MANY_HANDSHAKES);
    }
    reservedBytes = requiredBytes;
  }

  private void generateNonce() {
    for (int index = 0; index < NONCE_LENGTH; index++) {
      // Clients read the nonce as NUL-terminated ASCII.
      nonce[index] = (byte) RANDOM.nextInt('%', 127);
    }
  }

  private void writeGreeting() {
    generateNonce();
    int capabilities = CAPABILITIES | (server.getTlsHandlers() == null ? 0 : Capability.SSL);
    writer.beginPacket().writeInt1(PROTOCOL_VERSION).writeNulTerminatedString(MysqlServer.VERSION);
    writer.writeInt4(connectionId).writeBytes(nonce, 0, 8).writeInt1(0);
    writer.writeInt2(capabilities).writeInt1(DEFAULT_COLLATION_ID);
    writer.writeInt2(StatusFlag.AUTOCOMMIT).writeInt2(capabilities >>> 16);
    writer.writeInt1(NONCE_LENGTH + 1).writeZeros(10);
    writer.writeBytes(nonce, 8, NONCE_LENGTH - 8).writeInt1(0);
    writer.writeNulTerminatedString(PLUGIN_NAME).endPacket();
  }

  private void handlePacket(ChannelHandlerContext context, PacketReader packet) {
    if (responseBeforeSwitch != null) {
      authenticate(context, responseBeforeSwitch, packet.readRaw(packet.remaining()));
      return;
    }
    Supplier<ChannelHandler> tlsHandlers = server.getTlsHandlers();
    if (tlsHandlers != null && !encrypted) {
      if (packet.remaining() != HandshakeResponse.SSL_REQUEST_LENGTH) {
        throw new SqlException(
            SqlError.SECURE_TRANSPORT_REQUIRED, "This server accepts only connections over TLS");
      }
      encrypted = true;
      context.pipeline().addFirst(tlsHandlers.get());
      return;
    }
    HandshakeResponse response = HandshakeResponse.decode(packet);
    if (!response.hasCapability(REQUIRED_CAPABILITIES)) {
      throw createHandshakeError("the client must support protocol 4.1 and " + PLUGIN_NAME);
    }
    if (response.pluginName().equals(PLUGIN_NAME)) {
      authenticate(context, response, response.scramble());
      return;
    }
    switchPlugin(context, response);
  }

  private void switchPlugin(ChannelHandlerContext context, HandshakeResponse response) {
    responseBeforeSwitch = response;
    writer.beginPacket().writeInt1(Marker.AUTH_SWITCH).writeNulTerminatedString(PLUGIN_NAME);
    writer.writeBytes(nonce).writeInt1(0).endPacket();
    context.writeAndFlush(writer.drain(context.alloc()));
  }

  private void authenticate(
      ChannelHandlerContext context, HandshakeResponse response, byte[] scramble) {
    if (server.listPasswords(response.user()).stream()
        .noneMatch(password ->
            MessageDigest.isEqual(
                CachingSha2Password.computeScramble(password, nonce), scramble))) {
      throw new SqlException(
          SqlError.ACCESS_DENIED,
          "Access denied for user '%s' (using password: %s)"
              .formatted(response.user(), scramble.length > 1 ? "YES" : "NO"));
    }
    CommandHandler commands =
        new CommandHandler(context.channel(), connectionId, response, server, sessionFactory);
    if (!response.database().isEmpty()) {
      commands.getSession().useDatabase(response.database());
    }
    writer.beginPacket().writeInt1(Marker.AUTH_MORE_DATA);
    writer.writeInt1(CachingSha2Password.FAST_AUTH_SUCCESS).endPacket();
    StatusPackets.writeOk(writer, 0, 0, commands.getSession().getStatusFlags());
    context.writeAndFlush(writer.drain(context.alloc()));
    context.pipeline().replace(this, null, commands);
  }

  private void refuse(ChannelHandlerContext context, SqlException error) {
    StatusPackets.writeError(writer, error, CharacterSet.UTF8MB4);
    flushAndClose(context);
  }

  private void flushAndClose(ChannelHandlerContext context) {
    refused = true;
    context.writeAndFlush(writer.drain(context.alloc())).addListener(ChannelFutureListener.CLOSE);
  }

  private static SqlException createHandshakeError(String reason) {
    return new SqlException(SqlError.HANDSHAKE_ERROR, "Bad handshake: " + reason);
  }
}
