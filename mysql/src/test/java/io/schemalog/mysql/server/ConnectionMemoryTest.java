package io.schemalog.mysql.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelProgressivePromise;
import io.netty.channel.ChannelPromise;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlError;
import io.schemalog.mysql.wire.Capability;
import io.schemalog.mysql.wire.Command;
import io.schemalog.mysql.wire.FieldType;
import io.schemalog.mysql.wire.PacketReader;
import io.schemalog.mysql.wire.PacketWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What many connections hold is bounded by the server's budgets, and not by their number. */
class ConnectionMemoryTest {
  private static final int BUDGET_BYTES = 2 << 20;

  private final MysqlServer server =
      ScriptedClient.createServer(
          new ServerLimits(1000, 1 << 20, 10, BUDGET_BYTES, 1 << 20, Duration.ofHours(1)));

  @Test
  void refusesLongHandshakesBeyondTheirBudget() {
    int length = 128 << 10;
    List<ScriptedClient> clients = connectClients(40);
    for (ScriptedClient client : clients) {
      client.readNonce();
      client.channel.writeInbound(Unpooled.buffer().writeIntLE(length).writeZero(length - 1));
    }

    assertThat(clients.stream().filter(client -> client.channel.isOpen()).count() * length)
        .isBetween((long) length, BUDGET_BYTES / 4L);
    clients.getLast().expectError(SqlError.TOO_MANY_CONNECTIONS);
    ScriptedClient.logIn(server);

    clients.forEach(client -> client.channel.close());
    ScriptedClient later = new ScriptedClient(server);
    later.channel.writeInbound(Unpooled.buffer().writeIntLE(length).writeZero(length - 1));
    assertThat(later.channel.isOpen()).isTrue();
  }

  @Test
  void limitsOnlyTheConnectionsThatHaveNotAuthenticated() {
    for (int count = 0; count < 100; count++) {
      ScriptedClient.logIn(server);
    }
    List<ScriptedClient> clients = connectClients(100);
    assertThat(clients.getFirst().channel.isOpen()).isTrue();
    assertThat(clients.getLast().channel.isOpen()).isFalse();

    clients.forEach(client -> client.channel.close());
    ScriptedClient.logIn(server);
  }

  @Test
  void retainsABoundedPartOfTheConnectionAttributes() {
    PacketWriter attributes = new PacketWriter();
    for (int index = 0; index < 100; index++) {
      writeAttribute(attributes, "key" + index, "x".repeat(1000));
    }
    writeAttribute(attributes, "_client_name", "MySQL Connector/J");
    byte[] packet =
        new PacketWriter()
            .writeInt4(Capability.CONNECT_ATTRS)
            .writeZeros(30)
            .writeLengthEncodedBytes(attributes.toByteArray())
            .toByteArray();
    HandshakeResponse response = HandshakeResponse.decode(new PacketReader(packet, packet.length));

    assertThat(response.driver()).isEqualTo(Driver.CONNECTOR_J);
    assertThat(response.attributes().toString().length()).isLessThan(4096);
  }

  @Test
  void shedsShortStatementsThatTogetherExceedTheBudget() {
    List<ScriptedClient> clients =
        Stream.generate(() -> ScriptedClient.logIn(server)).limit(50).toList();
    clients.forEach(client -> client.sendQuery(ScriptedClient.SLOW_STATEMENT + "x".repeat(16_000)));

    clients.getLast().expectError(SqlError.OVERLOADED);
    clients.getLast().sendQuery("COMMIT");
    clients.getLast().expectOk();
    clients.stream()
        .filter(client -> client.connection.isReplyPending())
        .forEach(client -> client.connection.sendOk(0, 0));
    assertThat(server.getReservedBytes()).isZero();
  }

  @Test
  void runsShortStatementsWhileLongOnesHoldTheBudget() {
    assertThat(server.getBufferBudget().tryReserve(BUDGET_BYTES)).isTrue();
    ScriptedClient client = ScriptedClient.logIn(server);
    client.sendQuery("x".repeat(16_000));

    client.expectOk();
  }

  @Test
  void chargesLongDataForItsBuffers() {
    ScriptedClient client = ScriptedClient.logIn(server);
    int id = client.prepareStatement(1000);
    for (int parameter = 0; parameter < 1000; parameter++) {
      sendLongData(client, id, parameter, 0);
    }
    long emptyBytes = server.getBufferBudget().getReservedBytes();
    assertThat(emptyBytes).isGreaterThan(32 * 1000);
    sendLongData(client, id, 0, 100_000);
    sendLongData(client, id, 0, 1);
    assertThat(server.getBufferBudget().getReservedBytes() - emptyBytes).isGreaterThan(200_000);

    client.channel.close();
    assertThat(server.getReservedBytes()).isZero();
  }

  @Test
  void chargesAnExecutionForItsLongData() {
    ScriptedClient client = ScriptedClient.logIn(server);
    int id = client.prepareStatement(1);
    for (int count = 0; count < 50; count++) {
      sendLongData(client, id, 0, 10_000);
    }
    client.send(packet -> {
      packet.writeInt1(Command.STMT_EXECUTE).writeInt4(id).writeZeros(6);
      packet.writeInt1(1).writeInt2(FieldType.STRING);
    });

    client.expectError(SqlError.LIMIT_EXCEEDED);
    assertThat(server.getBufferBudget().getReservedBytes()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"2, 250000", "10, 100000", "104, 10000", "30, 100000"})
  void longDataThatNeverFitsIsNotRetryable(int packetCount, int packetLength) {
    executeWithLongData(packetCount, packetLength).expectError(SqlError.LIMIT_EXCEEDED);

    assertThat(server.getBufferBudget().getReservedBytes()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"10, 10000", "1, 100000"})
  void longDataThatFitsAnIdleServerIsRetryable(int packetCount, int packetLength) {
    assertThat(server.getBufferBudget().tryReserve(BUDGET_BYTES)).isTrue();

    executeWithLongData(packetCount, packetLength).expectError(SqlError.OVERLOADED);
  }

  private ScriptedClient executeWithLongData(int packetCount, int packetLength) {
    ScriptedClient client = ScriptedClient.logIn(server);
    int id = client.prepareStatement(1);
    for (int count = 0; count < packetCount; count++) {
      sendLongData(client, id, 0, packetLength);
    }
    client.send(packet -> {
      packet.writeInt1(Command.STMT_EXECUTE).writeInt4(id).writeZeros(6);
      packet.writeInt1(1).writeInt2(FieldType.STRING);
    });
    return client;
  }

  @Test
  void disconnectsAClientThatStallsWithinACommand() {
    ScriptedClient client = ScriptedClient.logIn(server);
    client.channel.writeInbound(Unpooled.buffer().writeIntLE(100_000).writeZero(50_000));
    assertClosedOnceStalled(
        client, () -> client.channel.writeInbound(Unpooled.buffer().writeZero(1)));
  }

  @Test
  void disconnectsAClientThatDoesNotReadItsResult() {
    ScriptedClient client = ScriptedClient.logIn(server);
    List<ChannelProgressivePromise> writes = new ArrayList<>();
    client
        .channel
        .pipeline()
        .addFirst(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void write(
                  ChannelHandlerContext context, Object message, ChannelPromise promise) {
                writes.add((ChannelProgressivePromise) promise);
                context.write(message, promise);
              }

              @Override
              public void flush(ChannelHandlerContext context) {}
            });
    ResultLayout layout =
        new ResultLayout(Collections.nCopies(1000, ResultField.of("a", ColumnType.INT)));
    client.sendQuery(ScriptedClient.SLOW_STATEMENT);
    client.connection.sendRows(layout, ResultTable.NONE, 0, new byte[0]);
    assertClosedOnceStalled(client, () -> writes.getFirst().tryProgress(1, -1));
  }

  @Test
  void boundsTheInputThatCanWaitBehindACommand() {
    var config = ScriptedClient.logIn(server).channel.config();
    var handle = config.getRecvByteBufAllocator().newHandle();
    for (int count = 0; count < 10; count++) {
      handle.reset(config);
      handle.attemptedBytesRead(handle.guess());
      handle.lastBytesRead(handle.guess());
      handle.readComplete();
    }
    assertThat(handle.guess() * server.getLimits().maxConnections()).isLessThan(BUDGET_BYTES);
  }

  private void assertClosedOnceStalled(ScriptedClient client, Runnable progress) {
    advanceInterval(client, /* hasRefusal= */ false);
    progress.run();
    advanceInterval(client, /* hasRefusal= */ true);
    assertThat(server.getReservedBytes()).isPositive();

    advanceInterval(client, /* hasRefusal= */ true);
    assertThat(client.channel.isOpen()).isFalse();
    assertThat(server.getReservedBytes()).isZero();
  }

  private void advanceInterval(ScriptedClient client, boolean hasRefusal) {
    if (hasRefusal) {
      assertThat(server.getBufferBudget().tryReserve(BUDGET_BYTES)).isFalse();
    }
    client.channel.advanceTimeBy(TransferTimeout.INTERVAL.toSeconds(), TimeUnit.SECONDS);
    client.channel.runPendingTasks();
  }

  private List<ScriptedClient> connectClients(int count) {
    return Stream.generate(() -> new ScriptedClient(server)).limit(count).toList();
  }

  private static void writeAttribute(PacketWriter writer, String name, String value) {
    writer
        .writeLengthEncodedBytes(name.getBytes(UTF_8))
        .writeLengthEncodedBytes(value.getBytes(UTF_8));
  }

  private static void sendLongData(ScriptedClient client, int id, int parameter, int length) {
    client.send(packet ->
        packet
            .writeInt1(Command.STMT_SEND_LONG_DATA)
            .writeInt4(id)
            .writeInt2(parameter)
            .writeZeros(length));
  }
}
