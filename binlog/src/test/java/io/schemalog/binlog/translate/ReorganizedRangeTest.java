package io.schemalog.binlog.translate;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** MySQL compares the old and the new bound of a range as signed numbers. */
@ExtendWith(MysqlExtension.class)
final class ReorganizedRangeTest {
  @Test
  void marksAnUnsignedRangeThatMayShrink(FollowedDatabase database) throws Exception {
    database.executeAndCheck(
        "CREATE TABLE t (n BIGINT UNSIGNED) PARTITION BY RANGE (n) (PARTITION p VALUES LESS THAN (18446744073709551615))",
        "INSERT t VALUES (1), (500)",
        "ALTER TABLE t REORGANIZE PARTITION p INTO (PARTITION q VALUES LESS THAN (100))");

    assertThat(database.unloggedCauses).singleElement().asString().contains("REORGANIZE");
  }

  @Test
  void acceptsAnUnsignedColumnOutsideTheKey(FollowedDatabase database) throws Exception {
    database.executeAndCheck(
        "CREATE TABLE t (n INT KEY, m INT UNSIGNED) PARTITION BY RANGE (n) (PARTITION p VALUES LESS THAN (9))",
        "INSERT t VALUES (1, 1)",
        "ALTER TABLE t REORGANIZE PARTITION p INTO (PARTITION q VALUES LESS THAN (5), PARTITION p VALUES LESS THAN (9))");

    assertThat(database.unloggedCauses).isEmpty();
  }

  @Test
  void acceptsAnUnsignedKeyWithSmallBounds(FollowedDatabase database) throws Exception {
    database.executeAndCheck(
        "CREATE TABLE t (n BIGINT UNSIGNED KEY) PARTITION BY RANGE (n) (PARTITION p VALUES LESS THAN (3 * 3))",
        "INSERT t VALUES (1), (8)",
        "ALTER TABLE t REORGANIZE PARTITION p INTO (PARTITION q VALUES LESS THAN (5), PARTITION p VALUES LESS THAN (9))");

    assertThat(database.unloggedCauses).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"9", "3 * 3"})
  void acceptsSmallBoundsThatAnEarlierLeaderHasSeen(String bound, FollowedDatabase database)
      throws Exception {
    database.executeAndCheck(
        "CREATE TABLE t (n BIGINT UNSIGNED KEY) PARTITION BY RANGE (n) (PARTITION p VALUES LESS THAN ("
            + bound
            + "))",
        "INSERT t VALUES (1), (8)");
    database.execute(
        "ALTER TABLE t REORGANIZE PARTITION p INTO (PARTITION q VALUES LESS THAN (5), PARTITION p VALUES LESS THAN (9))");
    database.resume();
    database.check();
    assertThat(database.unloggedCauses).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void marksAnImportedLargeBoundAfterAnyResume(int resumeIndex, FollowedDatabase database)
      throws Exception {
    String[] statements = {
      "CREATE TABLE other.t (n BIGINT UNSIGNED) PARTITION BY RANGE (n) (PARTITION p VALUES LESS THAN (18446744073709551615))",
      "CREATE TABLE t LIKE other.t",
      "INSERT t VALUES (1), (500)",
      "ALTER TABLE t REORGANIZE PARTITION p INTO (PARTITION q VALUES LESS THAN (100))"
    };
    for (int index = 0; index < statements.length; index++) {
      database.execute(statements[index]);
      if (index == resumeIndex) {
        database.follow(2);
        database.resume();
      }
    }
    database.check();

    assertThat(database.unloggedCauses).singleElement().asString().contains("REORGANIZE");
  }
}
