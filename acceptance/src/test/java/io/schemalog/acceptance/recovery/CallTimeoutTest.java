package io.schemalog.acceptance.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.Codec;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.rpc.RpcClient;
import io.schemalog.protocol.rpc.RpcProtocol;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.protocol.transport.Service;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

/** What counts toward the timeout of a remote call, in simulated time. */
final class CallTimeoutTest {
  private static final NodeName SERVER = NodeName.server(0, 0);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Codec<byte[]> BYTES =
      new Codec<>() {
        @Override
        public void encode(byte[] value, ByteWriter writer) {
          writer.writeBytes(value);
        }

        @Override
        public byte[] decode(ByteReader reader) {
          return reader.readBytes();
        }
      };
  private static final RpcProtocol<byte[], byte[]> ECHO =
      new RpcProtocol<>(Service.CONTROL, BYTES, BYTES);

  @Test
  void responseThatKeepsArrivingDoesNotTimeOut() {
    SlowLinkLoop loop = new SlowLinkLoop(_ -> new EchoHandler());
    var response = new RpcClient<>(loop, ECHO).call(SERVER, new byte[1_500_000], TIMEOUT);

    loop.runFor(Duration.ofSeconds(4));

    assertThat(response).isCompleted();
  }

  @Test
  void pauseOfTheCallerDoesNotMakeANodeAbsent() throws InterruptedException {
    CountDownLatch submitted = new CountDownLatch(1);
    SlowLinkLoop loop =
        new SlowLinkLoop(_ -> new EchoHandler()) {
          @Override
          public void execute(Runnable task) {
            super.execute(task);
            submitted.countDown();
          }
        };
    var responses =
        CompletableFuture.supplyAsync(
            () -> new RpcClient<>(loop, ECHO).callAll(List.of(SERVER), new byte[100_000], TIMEOUT));
    submitted.await();

    loop.runFor(Duration.ZERO);
    loop.advanceClock(Duration.ofSeconds(10));
    loop.runFor(Duration.ofSeconds(10));

    assertThat(responses.join()).containsOnlyKeys(SERVER);
  }

  private static final class EchoHandler implements ConnectionHandler<Object> {
    @Override
    public void onMessage(Connection<Object> connection, Object frame) {
      connection.send(frame);
    }

    @Override
    public void onClose(Connection<Object> connection, Throwable cause) {}
  }
}
