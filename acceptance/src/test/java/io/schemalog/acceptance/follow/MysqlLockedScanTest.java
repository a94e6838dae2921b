package io.schemalog.acceptance.follow;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.binlog.source.MysqlSession;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The scan for zero dates after OPTIMIZE TABLE, while that table stays locked on the primary. */
@RequiresTool(ExternalTool.MYSQL_SERVER)
final class MysqlLockedScanTest {
  @Test
  void replicaShowsOnlyValidDatesToBeUnchanged(@TempDir Path directory) throws Exception {
    try (FollowedShard shard = new FollowedShard(directory);
        MysqlSession session = new MysqlSession(shard.mysql.getPrimary())) {
      shard.execute("CREATE TABLE sale (day DATE)", "INSERT sale VALUES ('2027-02-28'), (NULL)");
      shard.startCluster();
      // A snapshot shows that a replica is known to be complete.
      FollowedShard.waitUntil(
          () -> shard.run("stream", "--from", "snapshot", "--until", "now").exitStatus() == 0);
      session.execute("LOCK TABLES shop.sale WRITE");
      session.execute("OPTIMIZE TABLE shop.sale");
      shard.waitUntilSaved();
      session.execute("UNLOCK TABLES");
      shard.run("stream", "--from", "earliest", "--until", "now").requireSuccess();

      shard.execute("SET sql_mode = 'ALLOW_INVALID_DATES'", "INSERT sale VALUES ('2027-02-31')");
      session.execute("SET old_alter_table = ON");
      session.execute("LOCK TABLES shop.sale WRITE");
      session.execute("OPTIMIZE TABLE shop.sale");
      FollowedShard.waitUntil(() ->
          !session
              .queryRows(
                  "SELECT 1 FROM information_schema.processlist WHERE info LIKE 'SELECT /*+%is_match%' AND time >= 3")
              .isEmpty());
      session.execute("UNLOCK TABLES");
      shard.waitUntilSaved();
      assertThat(shard.run("stream", "--from", "earliest", "--until", "now").errors())
          .contains("a possible table copy");
    }
  }
}
