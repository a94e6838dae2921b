package io.schemalog.binlog.translate;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(MysqlExtension.class)
final class SnapshotNumberTest {
  @Test
  void snapshotHasEveryDigitOfADouble(FollowedDatabase database) throws Exception {
    database.executeAndCheck(
        "CREATE TABLE t (d DOUBLE, f FLOAT, s DOUBLE(8,2), z DOUBLE ZEROFILL)",
        "INSERT t VALUES (0.3e0 - 0.1e0 - 0.2e0, -1.17549435e-38, 19.99, 0.1), (-1.7976931348623157e308, -3.4028234e38, -0.01, 1e100), (-4.9e-324, NULL, NULL, NULL), (-1.2345678901234567e-5, 0, 0, 0)");
  }

  @Test
  void bufferedResultsCutNoDecimal(FollowedDatabase database) throws Exception {
    database.execute("SET GLOBAL sql_buffer_result = ON");
    try {
      database.executeAndCheck(
          "CREATE TABLE t (n DECIMAL(18,18))", "INSERT t VALUES (-0.123456789012345678), (0)");
    } finally {
      database.execute("SET GLOBAL sql_buffer_result = OFF");
    }
  }
}
