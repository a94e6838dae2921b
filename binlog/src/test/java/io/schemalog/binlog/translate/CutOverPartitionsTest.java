package io.schemalog.binlog.translate;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.FillValue;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@ExtendWith(MysqlExtension.class)
final class CutOverPartitionsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          LIKE t | PARTITION BY RANGE (n) (PARTITION p VALUES LESS THAN (5)) | false | true
          LIKE t | ADD m INT PARTITION BY LIST (n) (PARTITION p VALUES IN (1)) | false | true
          LIKE t | DROP PARTITION q | false | true
          (n INT KEY) PARTITION BY LIST (n) (PARTITION p VALUES IN (1)) | ADD m INT | false | true
          LIKE t | PARTITION BY RANGE (n) (PARTITION p VALUES LESS THAN (5)) | true | true
          LIKE t | PARTITION BY RANGE (n) (PARTITION p VALUES LESS THAN MAXVALUE) | false | false
          LIKE t | PARTITION BY HASH (n) | true | false
          LIKE t | ADD m INT | false | false
          | ADD m INT | false | false
          """)
  void marksACopyThatMayLackAPartition(
      String body, String clause, boolean isPruned, boolean expected, FollowedDatabase database)
      throws Exception {
    database.executeAndCheck(
        "CREATE TABLE t (n INT KEY) PARTITION BY RANGE (n) (PARTITION p VALUES LESS THAN (5), PARTITION q VALUES LESS THAN (9))");
    String shown = database.session.queryRows("SHOW CREATE TABLE t").getFirst().get(1);
    database.executeAndCheck(
        body == null ? shown.replace("`t`", "_t_new") : "CREATE TABLE _t_new " + body,
        "ALTER TABLE _t_new " + clause);
    if (isPruned) {
      database.history = database.history.pruneThrough(database.history.knownIndex());
    }
    database.executeAndCheck("RENAME TABLE t TO _t_old, _t_new TO t");

    var rename = database.history.findChange(database.history.schemaPosition().index());
    assertThat(
            rename.tables().stream()
                .anyMatch(table -> table.fillValues().contains(FillValue.NARROWED_PARTITIONS)))
        .isEqualTo(expected);
  }
}
