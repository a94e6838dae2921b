package io.schemalog.binlog.translate;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(MysqlExtension.class)
final class SnapshotCloseTest {
  private static final int SNAPSHOT_COUNT = 200;

  /** MySQL can send the reply of a session that is being killed to another client. */
  @Test
  void closeKillsNoWatchdog(FollowedDatabase database) throws Exception {
    database.executeAndCheck("CREATE TABLE keyless (n INT)");
    long firstCount = countKills(database);
    for (int count = 0; count < SNAPSHOT_COUNT; count++) {
      database.readSnapshot();
    }
    // Each watchdog's own statement is a KILL. MySQL's sum over ending sessions is approximate.
    assertThat(countKills(database) - firstCount).isLessThan(SNAPSHOT_COUNT * 3 / 2);
  }

  private static long countKills(FollowedDatabase database) throws SQLException {
    return Long.parseLong(
        database.session.queryRows("SHOW GLOBAL STATUS LIKE 'Com_kill'").getFirst().getLast());
  }
}
