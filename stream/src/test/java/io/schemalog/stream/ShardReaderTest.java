package io.schemalog.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.codec.ByteReader;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.protocol.transport.Protocol;
import io.schemalog.protocol.transport.SteppedLoop;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.LinkedBlockingDeque;
import org.junit.jupiter.api.Test;

final class ShardReaderTest extends SteppedLoop {
  private ConnectionHandler<?> reader;
  private int closeCount;

  @Test
  void keepsItsServerOnlyWhileALargeMessageKeepsArriving() {
    ReaderOptions.Subscription options =
        new ReaderOptions("test")
            .resolveSubscription(
                new Checkpoint("cluster", new TreeMap<>(Map.of(0, StartPoint.EARLIEST)), Map.of()));
    ShardReaderGroup group =
        new ShardReaderGroup(this, options, new EventDecoder(options.filter()), List.of());
    group.addShard(0, StartPoint.now(), new DeliveryQueue(new LinkedBlockingDeque<>()));
    group.start();

    for (int second = 0; second < 20; second++) {
      runFor(Duration.ofSeconds(1));
      assertThat(reader.admitLargeMessage(1 << 20, new ByteReader(new byte[32]))).isTrue();
    }
    assertThat(closeCount).isZero();

    runFor(Duration.ofSeconds(4));
    assertThat(closeCount).isOne();
  }

  @Override
  public <M> Connection<M> connect(
      NodeName node, Protocol<M> protocol, ConnectionHandler<M> handler) {
    reader = handler;
    return new Connection<>() {
      @Override
      public void send(M message) {}

      @Override
      public boolean isWritable() {
        return true;
      }

      @Override
      public void setReading(boolean reading) {}

      @Override
      public void close() {
        closeCount++;
      }

      @Override
      public String getPeerName() {
        return node.toString();
      }
    };
  }
}
