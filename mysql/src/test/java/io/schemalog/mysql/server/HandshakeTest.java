package io.schemalog.mysql.server;

import static io.schemalog.mysql.server.ScriptedClient.PASSWORD;
import static io.schemalog.mysql.wire.CachingSha2Password.PLUGIN_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.schemalog.catalog.SqlError;
import io.schemalog.mysql.wire.CachingSha2Password;
import io.schemalog.mysql.wire.Command;
import io.schemalog.mysql.wire.Marker;
import io.schemalog.mysql.wire.PacketReader;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class HandshakeTest {
  private final MysqlServer server = ScriptedClient.createServer();
  private final ScriptedClient client = new ScriptedClient(server);

  @Test
  void aWrongPasswordIsRefused() {
    client.sendLogin("app", "wrong", PLUGIN_NAME, 255);
    expectRefusal(SqlError.ACCESS_DENIED);
  }

  @Test
  void anUnknownUserIsRefusedWithAnEmptyPassword() {
    client.sendLogin("root", "", PLUGIN_NAME, 255);
    expectRefusal(SqlError.ACCESS_DENIED);
  }

  @Test
  void aClientWithAnotherPluginIsSwitched() {
    byte[] nonce = client.sendLogin("app", "unused", "mysql_native_password", 255);
    PacketReader request = client.readPacket();
    assertThat(request.readInt1()).isEqualTo(Marker.AUTH_SWITCH);
    assertThat(request.readNulTerminatedString()).isEqualTo(PLUGIN_NAME);
    client.send(packet -> packet.writeBytes(CachingSha2Password.computeScramble(PASSWORD, nonce)));
    client.expectLoginSuccess();
  }

  @Test
  void aCommandInTheTlsRecordOfTheLoginIsDecryptedOnce() {
    AtomicInteger decryptionCount = new AtomicInteger();
    ChannelHandler tls =
        new ChannelInboundHandlerAdapter() {
          @Override
          public void channelRead(ChannelHandlerContext context, Object message) {
            decryptionCount.incrementAndGet();
            context.fireChannelRead(message);
          }
        };
    ScriptedClient tlsClient =
        new ScriptedClient(
            new MysqlServer(
                _ -> List.of(PASSWORD), () -> tls, ScriptedClient.LIMITS, Runnable::run));
    byte[] nonce = tlsClient.readNonce();
    tlsClient.send(packet -> packet.writeZeros(HandshakeResponse.SSL_REQUEST_LENGTH));
    tlsClient.channel.releaseOutbound();

    tlsClient.send(packet -> {
      ScriptedClient.writeLogin(packet, "app", PASSWORD, PLUGIN_NAME, 255, nonce);
      packet.endPacket();
      packet.setSequence(0).beginPacket().writeInt1(Command.QUERY).writeString("pipelined");
    });

    assertThat(tlsClient.executed).containsExactly("pipelined");
    assertThat(decryptionCount).hasValue(1);
  }

  @Test
  void anUnsupportedCharacterSetIsRefused() {
    int shiftJisCollationId = 13;
    client.sendLogin("app", PASSWORD, PLUGIN_NAME, shiftJisCollationId);
    expectRefusal(SqlError.UNKNOWN_CHARACTER_SET);
  }

  @Test
  void connectionsBeyondTheLimitAreRefusedUntilOneCloses() {
    new ScriptedClient(server);
    PacketReader refusal = new ScriptedClient(server).readPacket();
    assertThat(refusal.readInt1()).isEqualTo(Marker.ERROR);
    assertThat(refusal.readInt2()).isEqualTo(SqlError.TOO_MANY_CONNECTIONS.number());
    assertThat(refusal.readString(refusal.remaining())).startsWith("Too many connections");
    client.channel.close();
    assertThat(new ScriptedClient(server).channel.isOpen()).isTrue();
  }

  @Test
  void onlyAnUnauthenticatedConnectionTimesOut() {
    ScriptedClient authenticated = ScriptedClient.logIn();
    for (ScriptedClient each : List.of(client, authenticated)) {
      each.channel.advanceTimeBy(11, TimeUnit.SECONDS);
      each.channel.runScheduledPendingTasks();
    }
    assertThat(client.channel.isOpen()).isFalse();
    assertThat(authenticated.channel.isOpen()).isTrue();
  }

  @Property
  void anArbitraryResponseGetsAnErrorOrASwitchButNoSession(
      @ForAll byte[] head, @ForAll byte[] tail) {
    ScriptedClient fuzzed = new ScriptedClient(ScriptedClient.createServer());
    fuzzed.readPacket();
    fuzzed.send(packet -> packet.writeBytes(Arrays.copyOf(head, 32)).writeBytes(tail));
    assertThat(fuzzed.readPacket().readInt1()).isIn(Marker.ERROR, Marker.AUTH_SWITCH);
    assertThat(fuzzed.connection).isNull();
  }

  private void expectRefusal(SqlError expected) {
    client.expectError(expected);
    assertThat(client.channel.isOpen()).isFalse();
    assertThat(client.connection).isNull();
  }
}
