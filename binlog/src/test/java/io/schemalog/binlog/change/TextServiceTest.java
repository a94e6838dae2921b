package io.schemalog.binlog.change;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.binlog.copy.PtOnlineSchemaChange;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.topology.MysqlShard;
import io.schemalog.binlog.topology.TopologyMonitor;
import io.schemalog.catalog.SqlError;
import io.schemalog.launcher.ClusterInitializer;
import io.schemalog.launcher.FreePorts;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.MysqlFile;
import io.schemalog.protocol.cluster.MysqlSources;
import io.schemalog.protocol.cluster.MysqlSslMode;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class TextServiceTest {
  /** The monitor is not started, so nothing connects to the listed servers. */
  @Test
  void requestBeforeThePrimaryIsKnownIsRetryable(@TempDir Path directory) {
    List<Address> servers =
        List.of(
            new Address("127.0.0.1", FreePorts.reservePorts(1)),
            new Address("127.0.0.1", FreePorts.reservePorts(1)));
    MysqlSources sources =
        new MysqlSources("orders", "schemalog", List.of(new MysqlSources.Shard(servers, "orders")));
    ClusterDirectory cluster =
        ClusterInitializer.create(
            directory.resolve("cluster"),
            FreePorts.createLayout(1, 1, Settings.DEFAULTS),
            new MysqlFile.Content(sources, "secret", null, MysqlSslMode.VERIFY_IDENTITY, Map.of()));
    MysqlShard shard = new MysqlShard(cluster, 0);
    TextService service =
        new TextService(
            shard, new TopologyMonitor(shard, () -> GtidSet.EMPTY), new PtOnlineSchemaChange());
    assertThat(service.handleRequest(new ControlRequest.HashTableTexts("")).join())
        .isInstanceOfSatisfying(
            ControlResponse.Failed.class,
            failed -> assertThat(failed.error().error()).isEqualTo(SqlError.NO_PRIMARY));
  }
}
