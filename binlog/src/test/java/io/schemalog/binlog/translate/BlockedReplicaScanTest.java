package io.schemalog.binlog.translate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(MysqlExtension.class)
final class BlockedReplicaScanTest {
  /** The same server stands for a replica, on which the table is therefore locked too. */
  @Test
  void scanAlternatesWhileAllServersAreBlocked(FollowedDatabase database) throws Exception {
    database.executeAndCheck("CREATE TABLE t (d DATE)", "INSERT t VALUES ('2027-02-28')");
    AtomicInteger attemptCount = new AtomicInteger();
    database.replicas.add(() -> {
      if (attemptCount.incrementAndGet() == 2) {
        database.execute("UNLOCK TABLES");
      }
      return database.mysql.connect();
    });
    database.execute("LOCK TABLES t WRITE", "OPTIMIZE TABLE t");
    database.follow(Integer.MAX_VALUE);
    assertThat(database.unloggedCauses).isEmpty();
  }
}
