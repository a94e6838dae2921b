package io.schemalog.mysql.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlError;
import io.schemalog.mysql.wire.CachingSha2Password;
import io.schemalog.mysql.wire.Capability;
import io.schemalog.mysql.wire.Command;
import io.schemalog.mysql.wire.Marker;
import io.schemalog.mysql.wire.PacketAssembler;
import io.schemalog.mysql.wire.PacketReader;
import io.schemalog.mysql.wire.PacketWriter;
import io.schemalog.mysql.wire.StatusFlag;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** A client that exchanges raw packets with a server whose session records what it is given. */
final class ScriptedClient implements SessionHandler {
  static final String PASSWORD = "correct horse";
  static final ServerLimits LIMITS =
      new ServerLimits(2, 100_000, 3, 800_000, 2_000, Duration.ofSeconds(10));

  /** The session leaves a statement that starts with this unanswered. */
  static final String SLOW_STATEMENT = "slow";

  private record ScriptedStatement(int parameterCount) implements Statement {
    @Override
    public int getParameterCount() {
      return parameterCount;
    }

    @Override
    public ResultLayout predictColumns() {
      ResultLayout layout = new ResultLayout(List.of(ResultField.of("a", ColumnType.INT)));
      predictedNames = new WeakReference<>(layout.getNames());
      return layout;
    }
  }

  static WeakReference<List<String>> predictedNames;

  final EmbeddedChannel channel;
  final List<Object> executed = new ArrayList<>();
  ClientConnection connection;
  boolean sessionClosed;
  boolean forwardsStatements;
  byte[] encodedArguments;
  int rollbackCount;
  private final PacketAssembler assembler = new PacketAssembler();
  private final ByteBuf received = Unpooled.buffer();

  ScriptedClient(MysqlServer server) {
    channel =
        new EmbeddedChannel(
            server.createHandler(opened -> {
              connection = opened;
              return this;
            }));
  }

  static MysqlServer createServer() {
    return createServer(LIMITS);
  }

  static MysqlServer createServer(ServerLimits limits) {
    return new MysqlServer(
        user -> user.equals("app") ? List.of(PASSWORD) : List.of(), null, limits, Runnable::run);
  }

  static ScriptedClient logIn() {
    return logIn(createServer());
  }

  static ScriptedClient logIn(MysqlServer server) {
    ScriptedClient client = new ScriptedClient(server);
    client.sendLogin("app", PASSWORD, CachingSha2Password.PLUGIN_NAME, 255);
    client.expectLoginSuccess();
    return client;
  }

  /** Reads the greeting, answers it and returns its nonce. */
  byte[] sendLogin(String user, String password, String plugin, int collationId) {
    byte[] nonce = readNonce();
    send(packet -> writeLogin(packet, user, password, plugin, collationId, nonce));
    return nonce;
  }

  byte[] readNonce() {
    PacketReader greeting = readPacket();
    greeting.readNulTerminatedString();
    greeting.skip(4);
    byte[] nonce = Arrays.copyOf(greeting.readRaw(8), 20);
    greeting.skip(19);
    System.arraycopy(greeting.readRaw(12), 0, nonce, 8, 12);
    return nonce;
  }

  static void writeLogin(
      PacketWriter packet,
      String user,
      String password,
      String plugin,
      int collationId,
      byte[] nonce) {
    int capabilities =
        Capability.PROTOCOL_41
            | Capability.SECURE_CONNECTION
            | Capability.PLUGIN_AUTH
            | Capability.DEPRECATE_EOF;
    packet
        .writeInt4(capabilities)
        .writeInt4(0)
        .writeInt1(collationId)
        .writeZeros(23)
        .writeNulTerminatedString(user)
        .writeLengthEncodedBytes(CachingSha2Password.computeScramble(password, nonce))
        .writeNulTerminatedString(plugin);
  }

  void expectLoginSuccess() {
    assertThat(readPacket().readRaw(2))
        .containsExactly(Marker.AUTH_MORE_DATA, CachingSha2Password.FAST_AUTH_SUCCESS);
    expectOk();
  }

  void send(Consumer<PacketWriter> payload) {
    PacketWriter writer = new PacketWriter().beginPacket();
    payload.accept(writer);
    writer.endPacket();
    ByteBuf bytes = Unpooled.wrappedBuffer(writer.toByteArray());
    while (bytes.isReadable() && channel.isOpen()) {
      channel.writeInbound(bytes.readRetainedSlice(Math.min(10_000, bytes.readableBytes())));
    }
  }

  void sendQuery(String sql) {
    send(packet -> packet.writeInt1(Command.QUERY).writeString(sql));
  }

  /** Prepares a statement and returns its id. */
  int prepareStatement(int parameterCount) {
    send(packet -> packet.writeInt1(Command.STMT_PREPARE).writeString("?".repeat(parameterCount)));
    PacketReader reply = readPacket();
    assertThat(reply.readInt1()).isEqualTo(Marker.OK);
    int id = reply.readInt4();
    int columnCount = reply.readInt2();
    assertThat(reply.readInt2()).isEqualTo(parameterCount);
    for (int index = 0; index < parameterCount + columnCount; index++) {
      assertThat(readPacket().readLengthEncodedString()).isEqualTo("def");
    }
    return id;
  }

  /** Returns the next packet, or null if the server has sent no more. */
  PacketReader readPacket() {
    channel.runPendingTasks();
    for (ByteBuf output; (output = channel.readOutbound()) != null; output.release()) {
      received.writeBytes(output);
    }
    return assembler.readPacket(received, Integer.MAX_VALUE);
  }

  void expectOk() {
    assertThat(readPacket().readInt1()).isEqualTo(Marker.OK);
  }

  void expectError(SqlError expected) {
    PacketReader reply = readPacket();
    assertThat(reply.readInt1()).isEqualTo(Marker.ERROR);
    assertThat(reply.readInt2()).isEqualTo(expected.number());
    assertThat(reply.readString(6)).isEqualTo("#" + expected.sqlState());
  }

  @Override
  public void execute(byte[] sql, int offset, int length) {
    executed.add(new String(sql, offset, length, UTF_8));
    if (!executed.getLast().toString().startsWith(SLOW_STATEMENT)) {
      connection.sendOk(0, 0);
    }
  }

  @Override
  public boolean forwardsStatements() {
    return forwardsStatements;
  }

  @Override
  public void startPrepare(byte[] sql, int offset, int length, Consumer<Statement> listener) {
    listener.accept(new ScriptedStatement(length));
  }

  @Override
  public void execute(Statement statement, Object[] arguments) {
    executed.addAll(Arrays.asList(arguments));
    encodedArguments = connection.getEncodedArguments();
    connection.sendOk(0, 0);
  }

  @Override
  public void useDatabase(String name) {}

  @Override
  public void rollBackTransaction(SqlError cause) {
    rollbackCount++;
  }

  @Override
  public void reset() {}

  @Override
  public int getStatusFlags() {
    return StatusFlag.AUTOCOMMIT;
  }

  @Override
  public void close() {
    sessionClosed = true;
  }
}
