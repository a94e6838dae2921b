package io.schemalog.mysql.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.mysql.wire.Command;
import io.schemalog.mysql.wire.FieldType;
import io.schemalog.mysql.wire.Marker;
import io.schemalog.mysql.wire.PacketReader;
import io.schemalog.mysql.wire.PacketWriter;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.Arrays;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommandTest {
  private static final int UNSIGNED = 0x8000;

  private final ScriptedClient client = ScriptedClient.logIn();

  @Test
  void pipelinedCommandsWaitWithReadingStopped() {
    client.sendQuery(ScriptedClient.SLOW_STATEMENT);
    client.sendQuery("second");
    assertThat(client.executed).containsExactly(ScriptedClient.SLOW_STATEMENT);
    assertThat(client.channel.config().isAutoRead()).isFalse();

    client.connection.sendOk(0, 0);
    client.expectOk();
    client.expectOk();
    assertThat(client.executed).endsWith("second");
    assertThat(client.channel.config().isAutoRead()).isTrue();
  }

  @Test
  void anExceptionInALaterStepClosesTheConnectionAndReleasesItsMemory() {
    MysqlServer server = ScriptedClient.createServer();
    ScriptedClient failing = ScriptedClient.logIn(server);
    failing.sendQuery(ScriptedClient.SLOW_STATEMENT + "x".repeat(50_000));
    failing.connection.runGuarded(() -> {
      throw new IllegalStateException("injected failure");
    });

    assertThat(failing.channel.isOpen()).isFalse();
    assertThat(server.getReservedBytes()).isZero();
  }

  @Test
  void anOversizedPacketEndsTheSessionWithAnError() {
    client.sendQuery("x".repeat(ScriptedClient.LIMITS.maxPacketLength()));
    client.expectError(SqlError.PACKET_TOO_LARGE);
    assertThat(client.executed).isEmpty();
    assertThat(client.sessionClosed).isTrue();
  }

  @Test
  void anOversizedPacketIsNotExecutedWhileTheCloseIsPending() {
    // Defers the close, as the TLS handler does while its close alert is unflushed.
    client
        .channel
        .pipeline()
        .addFirst(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void close(ChannelHandlerContext context, ChannelPromise promise) {}
            });
    client.sendQuery("x".repeat(ScriptedClient.LIMITS.maxPacketLength()));
    client.expectError(SqlError.PACKET_TOO_LARGE);
    assertThat(client.executed).isEmpty();
    assertThat(client.readPacket()).isNull();
  }

  @Test
  void anErrorMessageIsInTheCharacterSetOfResults() {
    client.connection.setResultCharacterSet(CharacterSet.LATIN1);
    client.sendQuery(ScriptedClient.SLOW_STATEMENT);
    client.connection.sendError(new SqlException(SqlError.SYNTAX_ERROR, "é日"));
    PacketReader reply = client.readPacket();
    reply.skip(9);
    assertThat(reply.readRaw(reply.remaining())).isEqualTo("é\\65E5".getBytes(ISO_8859_1));
  }

  @ParameterizedTest
  @ValueSource(ints = {50_000, 99_000})
  void aLargeCommandIsShedWhileOthersHoldTheMemory(int runningLength) {
    MysqlServer server = ScriptedClient.createServer();
    ScriptedClient running = ScriptedClient.logIn(server);
    ScriptedClient shed = ScriptedClient.logIn(server);
    running.sendQuery(ScriptedClient.SLOW_STATEMENT + "x".repeat(runningLength));
    shed.sendQuery("x".repeat(60_000));
    shed.expectError(SqlError.OVERLOADED);
    assertThat(shed.rollbackCount).isOne();
    shed.sendQuery("small");
    shed.expectOk();

    running.connection.sendOk(0, 0);
    shed.sendQuery("x".repeat(99_999));
    shed.expectOk();
    assertThat(shed.executed).containsExactly("small", "x".repeat(99_999));
  }

  @ParameterizedTest
  @ValueSource(ints = {3_000, 9_000})
  void theRetryOfAShedExecutionNeedNotRepeatItsTypes(int parameterCount) {
    MysqlServer server =
        ScriptedClient.createServer(
            new ServerLimits(2, 100_000, 3, 800_000, 100_000, Duration.ofSeconds(10)));
    ScriptedClient running = ScriptedClient.logIn(server);
    ScriptedClient shed = ScriptedClient.logIn(server);
    int id = shed.prepareStatement(parameterCount);
    running.sendQuery(ScriptedClient.SLOW_STATEMENT + "x".repeat(99_000));
    shed.send(packet -> {
      packet.writeInt1(Command.STMT_EXECUTE).writeInt4(id).writeZeros(5 + parameterCount / 8);
      packet.writeInt1(1);
      for (int index = 0; index < parameterCount; index++) {
        packet.writeInt2(FieldType.LONGLONG);
      }
      packet.writeZeros(Long.BYTES * parameterCount);
    });
    shed.expectError(SqlError.OVERLOADED);

    running.connection.sendOk(0, 0);
    shed.send(packet -> {
      packet.writeInt1(Command.STMT_EXECUTE).writeInt4(id).writeZeros(5 + parameterCount / 8);
      packet.writeInt1(0).writeZeros(Long.BYTES * parameterCount);
    });
    shed.expectOk();
    assertThat(shed.executed).hasSize(parameterCount).containsOnly(0L);
    assertThat(server.getBufferBudget().getReservedBytes()).isZero();
  }

  @Test
  void aClosedConnectionReturnsTheMemoryOfItsPreparedStatements() {
    MysqlServer server = ScriptedClient.createServer();
    ScriptedClient first = ScriptedClient.logIn(server);
    ScriptedClient second = ScriptedClient.logIn(server);
    first.prepareStatement(300);
    second.send(packet -> packet.writeInt1(Command.STMT_PREPARE).writeZeros(300));
    second.expectError(SqlError.TOO_MANY_PREPARED_STATEMENTS);
    first.channel.close();
    second.prepareStatement(300);
  }

  @Test
  void aPreparedStatementDoesNotRetainItsColumns() {
    client.prepareStatement(1);
    System.gc();

    assertThat(ScriptedClient.predictedNames.get()).isNull();
  }

  @Test
  void aSharedStatementIsChargedUntilItsLastConnectionClosesAndKeepsEachOnesTypes() {
    MysqlServer server = ScriptedClient.createServer();
    ScriptedClient first = ScriptedClient.logIn(server);
    ScriptedClient second = ScriptedClient.logIn(server);
    int firstId = first.prepareStatement(1);
    int secondId = second.prepareStatement(1);
    first.send(packet -> beginExecute(packet, firstId, 0, FieldType.TINY).writeInt1(-1));
    second.send(
        packet -> beginExecute(packet, secondId, 0, FieldType.TINY | UNSIGNED).writeInt1(-1));
    first.send(packet ->
        packet.writeInt1(Command.STMT_EXECUTE).writeInt4(firstId).writeZeros(7).writeInt1(-2));
    assertThat(first.executed).containsExactly(-1L, -2L);
    assertThat(second.executed).containsExactly(255L);

    first.channel.close();
    assertThat(server.getSharedStatements()).hasSize(1);
    second.channel.close();
    assertThat(server.getSharedStatements()).isEmpty();
    assertThat(server.getPreparedBudget().tryReserve(ScriptedClient.LIMITS.maxPreparedBytes()))
        .isTrue();
  }

  @Test
  void parametersAreDecodedWithTheirSignsAndFractions() {
    int[] types = {
      FieldType.TINY,
      FieldType.LONGLONG | UNSIGNED,
      FieldType.LONG,
      FieldType.TIME,
      FieldType.DATETIME,
      FieldType.VAR_STRING,
      FieldType.VAR_STRING
    };
    int id = client.prepareStatement(types.length);
    client.send(packet -> {
      beginExecute(packet, id, 0b100, types).writeInt1(-2).writeInt8(-1);
      packet.writeInt1(8).writeInt1(1).writeInt4(2).writeBytes(new byte[] {3, 4, 5});
      packet.writeInt1(11).writeInt2(2027).writeBytes(new byte[] {1, 2, 3, 4, 5}).writeInt4(6);
      packet
          .writeLengthEncodedBytes("é\uFFFD".getBytes(UTF_8))
          .writeLengthEncodedBytes(new byte[] {-1, 0});
    });
    client.expectOk();
    assertThat(client.executed)
        .containsExactly(
            -2L,
            new BigDecimal("18446744073709551615"),
            null,
            Duration.parse("-PT51H4M5S"),
            LocalDateTime.parse("2027-01-02T03:04:05.000006"),
            "é\uFFFD",
            new byte[] {-1, 0});
  }

  @Test
  void nullParametersNeedNoTypes() {
    int id = client.prepareStatement(1);
    client.send(packet ->
        packet
            .writeInt1(Command.STMT_EXECUTE)
            .writeInt4(id)
            .writeZeros(5)
            .writeInt1(1)
            .writeInt1(0));
    client.expectOk();
    assertThat(client.executed).singleElement().isNull();
  }

  @Test
  void longDataIsJoinedUsedOnceAndBounded() {
    int id = client.prepareStatement(1);
    sendLongData(id, "ab");
    sendLongData(id, "cd");
    client.send(packet -> beginExecute(packet, id, 0, FieldType.STRING));
    client.expectOk();

    sendLongData(id, "x".repeat(60_000));
    sendLongData(id, "x".repeat(60_000));
    client.send(packet -> beginExecute(packet, id, 0, FieldType.STRING));
    client.expectError(SqlError.LIMIT_EXCEEDED);

    client.send(packet ->
        beginExecute(packet, id, 0, FieldType.STRING).writeLengthEncodedBytes(new byte[] {'e'}));
    client.expectOk();
    assertThat(client.executed).containsExactly("abcd", "e");
  }

  @Test
  void preparedStatementsAreLimitedUntilOneIsClosed() {
    int first = client.prepareStatement(0);
    client.prepareStatement(0);
    client.prepareStatement(0);
    client.send(packet -> packet.writeInt1(Command.STMT_PREPARE));
    client.expectError(SqlError.TOO_MANY_PREPARED_STATEMENTS);

    client.send(packet -> packet.writeInt1(Command.STMT_CLOSE).writeInt4(first));
    assertThat(client.prepareStatement(0)).isNotEqualTo(first);
    client.send(packet -> beginExecute(packet, first, 0));
    client.expectError(SqlError.UNKNOWN_STATEMENT_HANDLER);
  }

  @Test
  void latin1IsConvertedInBothDirectionsAndNeverSubstituted() {
    client.connection.setStatementCharacterSet(CharacterSet.LATIN1);
    client.send(packet -> packet.writeInt1(Command.QUERY).writeInt1(0x80).writeInt1(0x81));
    assertThat(client.executed).containsExactly("€\u0081");
    assertThat(CharacterSet.LATIN1.encode("€\u0081")).containsExactly(0x80, 0x81);
    assertThatThrownBy(() -> CharacterSet.LATIN1.encode("日")).hasMessageContaining("U+65E5");
  }

  @Property(tries = 5000)
  void arbitraryParametersGetExactlyOneReply(
      @ForAll @IntRange(max = 18) int typeOffset, @ForAll boolean highType, @ForAll byte[] values) {
    ScriptedClient fuzzed = ScriptedClient.logIn();
    int id = fuzzed.prepareStatement(1);
    int type = highType ? 255 - typeOffset : typeOffset;
    fuzzed.send(packet -> beginExecute(packet, id, 0, type).writeBytes(values));
    assertThat(fuzzed.readPacket().readInt1()).isIn(Marker.OK, Marker.ERROR);
    assertThat(fuzzed.readPacket()).isNull();
    assertThat(fuzzed.channel.isOpen()).isTrue();
  }

  @Property(tries = 3000)
  void anArbitraryCommandLeavesTheConnectionUsable(
      @ForAll @IntRange(min = 2, max = 40) int command, @ForAll byte[] payload) {
    ScriptedClient fuzzed = ScriptedClient.logIn();
    fuzzed.send(packet -> packet.writeInt1(command).writeBytes(payload));
    boolean truncatedWithoutReply =
        (command == Command.STMT_CLOSE && payload.length < 4)
            || (command == Command.STMT_SEND_LONG_DATA && payload.length < 6);
    assertThat(fuzzed.channel.isOpen()).isEqualTo(!truncatedWithoutReply);
    if (!truncatedWithoutReply) {
      fuzzed.sendQuery("next");
      assertThat(fuzzed.executed).endsWith("next");
    }
    fuzzed.channel.finishAndReleaseAll();
  }

  private void sendLongData(int id, String data) {
    client.send(packet ->
        packet.writeInt1(Command.STMT_SEND_LONG_DATA).writeInt4(id).writeInt2(0).writeString(data));
  }

  private static PacketWriter beginExecute(
      PacketWriter packet, int id, int nullBitmap, int... types) {
    packet.writeInt1(Command.STMT_EXECUTE).writeInt4(id).writeInt1(0).writeInt4(1);
    packet.writeInt1(nullBitmap).writeInt1(1);
    Arrays.stream(types).forEach(packet::writeInt2);
    return packet;
  }
}
