package io.schemalog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.agent.log.LogRecord;
import io.schemalog.catalog.LogPosition;
import io.schemalog.codec.Codec;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.SystemRecord;
import io.schemalog.protocol.query.QueryMessage;
import io.schemalog.replication.LogEntry;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.util.Arrays;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** Damages valid encodings: decoding must succeed or report malformed data, and nothing else. */
class FormatFuzzTest {
  private static final ServerFixture SERVER = createPopulatedServer();

  @Test
  void checkpointRestoresEveryPartOfState() throws IOException {
    ServerFixture restored =
        ServerFixture.restoreReplica(SERVER.writeCheckpoint(), SERVER.state.getAppliedPosition());
    assertThat(restored.writeCheckpoint()).isEqualTo(SERVER.writeCheckpoint());
    assertThat(new RouterFixture(restored).queryRows("SELECT * FROM item WHERE name = 'n2'"))
        .containsExactly("5|2|n2");
    assertThat(restored.state.getFences().getEpoch("r1")).isEqualTo(3);
    assertThat(restored.state.getSystemRecords().find("key").value()).containsExactly(1);
    assertThat(restored.log.prunedThroughIndex).isEqualTo(1);
  }

  @Property(tries = 2_000)
  void checkpoint(@ForAll long seed) throws IOException {
    byte[] damaged = damage(SERVER.writeCheckpoint(), new Random(seed));
    try {
      assertThat(SERVER.machine.readCheckpoint(9, 1, new ByteArrayInputStream(damaged)))
          .isNotNull();
    } catch (MalformedDataException | EOFException _) {
      // The expected report.
    }
  }

  @Property(tries = 3_000)
  void logRecordsAndMessages(@ForAll long seed) {
    Random random = new Random(seed);
    LogEntry entry = SERVER.log.entries.get(1 + random.nextInt(SERVER.log.entries.size() - 1));
    decodeDamaged(LogRecord.CODEC, LogRecord.decode(entry.payload()), random);
    decodeDamaged(
        QueryMessage.CODEC,
        new RouterFixture(SERVER).plan("DELETE FROM item WHERE id = 1"),
        random);
    decodeDamaged(
        ControlRequest.CODEC,
        new ControlRequest.GetDefinition("item", SERVER.state.getPruneFloor()),
        random);
    decodeDamaged(
        ControlResponse.CODEC,
        SERVER.call(
            random.nextBoolean()
                ? new ControlRequest.ListTables()
                : new ControlRequest.GetStatus()),
        random);
  }

  private static <T> void decodeDamaged(Codec<T> codec, T value, Random random) {
    try {
      assertThat(codec.fromBytes(damage(codec.toBytes(value), random))).isNotNull();
    } catch (MalformedDataException _) {
      // The expected report.
    }
  }

  private static byte[] damage(byte[] bytes, Random random) {
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(random.nextBoolean() ? 16 : 256);
    }
    return random.nextInt(8) == 0 ? Arrays.copyOf(bytes, random.nextInt(bytes.length)) : bytes;
  }

  private static ServerFixture createPopulatedServer() {
    ServerFixture server =
        ServerFixture.startPrimary(
            "CREATE TABLE item (id INT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(9), UNIQUE (name))");
    new RouterFixture(server).insertRows("item", 5, "%1$d, 'n%1$d'");
    server.applyDdl("ALTER TABLE item ADD tax INT DEFAULT 5 FIRST");
    server.call(new ControlRequest.FenceRollout("r1", 3));
    server.call(new ControlRequest.WriteRecord("key", SystemRecord.ABSENT, new byte[] {1}));
    server.call(new ControlRequest.Prune(new LogPosition(0, 1, 2)));
    return server;
  }
}
