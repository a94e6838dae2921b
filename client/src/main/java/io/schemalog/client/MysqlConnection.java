package io.schemalog.client;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslContext;
import io.schemalog.mysql.wire.ClientLogin;
import io.schemalog.mysql.wire.Command;
import io.schemalog.mysql.wire.ConnectionAttribute;
import io.schemalog.mysql.wire.Marker;
import io.schemalog.mysql.wire.PacketAssembler;
import io.schemalog.mysql.wire.PacketReader;
import io.schemalog.mysql.wire.PacketWriter;
import io.schemalog.mysql.wire.SocketWriter;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.transport.AddressResolver;
import io.schemalog.protocol.transport.IoThread;
import java.io.IOException;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One session, which runs one statement at a time. Its {@link IoThread} owns all its state. */
public final class MysqlConnection extends ChannelInboundHandlerAdapter {
  private static final int MAX_PAYLOAD_LENGTH = 64 << 20;
  private static final int LOGIN_TIMEOUT_SECONDS = 10;

  private enum State {
    LOGIN,
    IDLE,
    PREPARE_REPLY,
    PREPARE_DEFINITIONS,
    RESULT_HEADER,
    RESULT_COLUMNS,
    RESULT_COLUMNS_EOF,
    RESULT_ROWS
  }

  private final MysqlEndpoint endpoint;
  private final ClientLogin login;
  private final CompletableFuture<MysqlConnection> loginFuture = new CompletableFuture<>();
  private final PacketAssembler assembler = new PacketAssembler();
  private final PacketWriter writer = new PacketWriter();
  private final ResultRow row = new ResultRow();
  private final IdentityHashMap<SqlTemplate, Integer> statementIds = new IdentityHashMap<>();
  private State state = State.LOGIN;
  private @Nullable Channel channel;
  private @Nullable SocketWriter socketWriter;
  private @Nullable ResponseHandler handler;
  private @Nullable SqlTemplate preparingTemplate;
  private long[] preparingParameters = {};
  private @Nullable Throwable closeCause;
  private boolean binaryResult;
  private int unreadDefinitionCount;

  private MysqlConnection(MysqlEndpoint endpoint, String database) {
    this.endpoint = endpoint;
    SslContext tls = endpoint.tls();
    Address address = endpoint.address();
    this.login =
        new ClientLogin(
            new ClientLogin.Options(
                endpoint.user(),
                endpoint.password(),
                database,
                0,
                Map.of(ConnectionAttribute.READS_RESULT_METADATA, "1")),
            tls == null
                ? null
                : tls.newHandler(ByteBufAllocator.DEFAULT, address.host(), address.port()));
  }

  /** Connects and logs in. */
  public static CompletableFuture<MysqlConnection> open(
      IoThread loop, MysqlEndpoint endpoint, String database) {
    MysqlConnection connection = new MysqlConnection(endpoint, database);
    AddressResolver.resolve(endpoint.address())
        .thenAccept(address ->
            loop.createBootstrap()
                .handler(connection)
                .connect(address)
                .addListener(result -> {
                  if (!result.isSuccess()) {
                    connection.loginFuture.completeExceptionally(result.cause());
                  }
                }))
        .exceptionally(failure -> {
          connection.loginFuture.completeExceptionally(failure.getCause());
          return null;
        });
    return connection.loginFuture;
  }

  public void sendText(String sql, ResponseHandler handler) {
    beginCommand(Command.QUERY).writeString(sql);
    sendCommand(State.RESULT_HEADER, false, handler);
  }

  public void sendText(SqlTemplate template, long[] parameters, ResponseHandler handler) {
    template.writeText(beginCommand(Command.QUERY), parameters);
    sendCommand(State.RESULT_HEADER, false, handler);
  }

  /** Prepares {@code template} on its first use. It stays prepared until the connection closes. */
  public void sendPrepared(SqlTemplate template, long[] parameters, ResponseHandler handler) {
    Integer statementId = statementIds.get(template);
    if (statementId == null) {
      preparingTemplate = template;
      preparingParameters = parameters.clone();
      beginCommand(Command.STMT_PREPARE).writeString(template.toString());
      sendCommand(State.PREPARE_REPLY, false, handler);
      return;
    }
    beginCommand(Command.STMT_EXECUTE).writeInt4(statementId).writeInt1(0).writeInt4(1);
    template.writeBinaryParameters(writer, parameters);
    sendCommand(State.RESULT_HEADER, true, handler);
  }

  public boolean isOpen() {
    return requireNonNull(channel).isActive();
  }

  /** Runs {@code action} once the connection has closed, for any reason. */
  public void addCloseListener(Runnable action) {
    requireNonNull(channel).closeFuture().addListener(_ -> action.run());
  }

  /**
   * Closes the connection. A statement in progress ends with {@link ResponseHandler#onDisconnect}.
   */
  public void close() {
    requireNonNull(channel).close();
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    channel = context.channel();
    socketWriter = new SocketWriter(channel, /* isEncrypted= */ endpoint.tls() != null);
    Runnable enforceLoginTimeout =
        () -> {
          if (state == State.LOGIN) {
            context.close();
          }
        };
    context.executor().schedule(enforceLoginTimeout, LOGIN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws IOException {
    ByteBuf input = (ByteBuf) message;
    try {
      for (PacketReader packet;
          (packet = assembler.readPacket(input, MAX_PAYLOAD_LENGTH)) != null; ) {
        handlePacket(packet);
      }
    } finally {
      input.release();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closeCause = cause;
    context.close();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    Throwable cause =
        closeCause != null ? closeCause : new IOException("connection to " + endpoint + " closed");
    loginFuture.completeExceptionally(cause);
    if (handler != null) {
      takeHandler().onDisconnect(cause);
    }
  }

  private PacketWriter beginCommand(int command) {
    return writer.setSequence(0).beginPacket().writeInt1(command);
  }

  private void sendCommand(State nextState, boolean binaryResult, ResponseHandler handler) {
    this.state = nextState;
    this.binaryResult = binaryResult;
    this.handler = handler;
    writer.endPacket();
    requireNonNull(socketWriter).writePackets(writer);
  }

  private void handlePacket(PacketReader packet) throws IOException {
    if (handler != null && packet.peekInt1() == Marker.ERROR) {
      ServerError error = ServerError.decode(packet);
      takeHandler().onError(error);
      return;
    }
    switch (state) {
      case LOGIN -> {
        if (packet.peekInt1() == Marker.ERROR) {
          throw new IOException(endpoint + " refused the login: " + ServerError.decode(packet));
        }
        if (login.handlePacket(requireNonNull(channel), packet, assembler.getNextSequence())) {
          state = State.IDLE;
          loginFuture.complete(this);
        }
      }
      case IDLE ->
          throw new IOException(endpoint + " sent a packet while no statement was running");
      case PREPARE_REPLY -> {
        packet.skip(1);
        statementIds.put(requireNonNull(preparingTemplate), packet.readInt4());
        unreadDefinitionCount = countPackets(packet.readInt2()) + countPackets(packet.readInt2());
        state = State.PREPARE_DEFINITIONS;
        executeOncePrepared();
      }
      case PREPARE_DEFINITIONS -> {
        unreadDefinitionCount--;
        executeOncePrepared();
      }
      case RESULT_HEADER -> handleResultHeader(packet);
      case RESULT_COLUMNS -> {
        row.decodeColumn(row.getColumnCount() - unreadDefinitionCount, packet);
        if (--unreadDefinitionCount == 0) {
          state = login.sendsEofPackets() ? State.RESULT_COLUMNS_EOF : State.RESULT_ROWS;
        }
      }
      case RESULT_COLUMNS_EOF -> state = State.RESULT_ROWS;
      case RESULT_ROWS -> {
        if (packet.peekInt1() == Marker.EOF) {
          takeHandler().onSuccess(0);
        } else {
          row.decodeValues(packet);
          requireNonNull(handler).onRow(row);
        }
      }
    }
  }

  private void handleResultHeader(PacketReader packet) {
    long columnCount = packet.readLengthEncodedInteger();
    if (columnCount == Marker.OK) {
      long affectedRowCount = packet.readLengthEncodedInteger();
      takeHandler().onSuccess(affectedRowCount);
      return;
    }
    row.beginResult(columnCount, binaryResult);
    unreadDefinitionCount = row.getColumnCount();
    state = State.RESULT_COLUMNS;
  }

  private int countPackets(int definitionCount) {
    return definitionCount + (definitionCount > 0 && login.sendsEofPackets() ? 1 : 0);
  }

  private void executeOncePrepared() {
    if (unreadDefinitionCount == 0) {
      sendPrepared(requireNonNull(preparingTemplate), preparingParameters, takeHandler());
    }
  }

  private ResponseHandler takeHandler() {
    ResponseHandler taken = requireNonNull(handler);
    handler = null;
    state = State.IDLE;
    return taken;
  }
}
