package io.schemalog.acceptance.follow;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.acceptance.kafka.FakeWorker;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.source.SourceRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The Kafka Connect connector's task on a MySQL shard. */
@RequiresTool(ExternalTool.MYSQL_SERVER)
class MysqlConnectorTest {
  @Test
  void recordsHaveTheDatabaseNameAndGtid(@TempDir Path directory) throws Exception {
    try (FollowedShard shard = new FollowedShard(directory)) {
      shard.execute(
          "ALTER TABLE item ADD due DATE",
          "SET sql_mode = ''",
          "INSERT INTO item VALUES (1, 'a', '0000-00-00'), (2, 'b', NULL)");
      shard.mysql.waitForReplicas();
      shard.startCluster();
      FakeWorker worker = new FakeWorker(shard.cluster, "shop");
      List<SourceRecord> snapshot = worker.readUntil("item", "snapshot", "r2"::equals);
      assertThat(FakeWorker.describe(snapshot)).containsExactly("r1", "r2");
      assertThat(((Struct) snapshot.getFirst().value()).getStruct("after").get("due")).isNull();

      String gtid = shard.execute("DELETE FROM item WHERE id = 1");
      shard.waitUntilSaved();
      List<SourceRecord> repeated = worker.readUntil("item", "snapshot", "r2"::equals);
      assertThat(FakeWorker.describe(repeated)).containsExactly("d1", "t1", "r2");
      assertThat(((Struct) repeated.getFirst().value()).getStruct("source").get("gtid"))
          .isEqualTo(gtid);
    }
  }
}
