package io.schemalog.acceptance.checked;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import org.junit.jupiter.api.Test;

/** {@code demo --mysql}, as a user runs it. */
@RequiresTool(ExternalTool.MYSQL_SERVER)
final class MysqlDemoTest {
  @Test
  void demoLosesAPendingChangeAndFindsNoViolation() {
    CommandResult result = CommandResult.runSchemalog("demo", "--mysql", "--duration", "12s");
    assertThat(result.requireSuccess())
        .containsPattern("answers checked +[1-9]\\d{3}")
        .containsPattern("changes compared with MySQL's binary log +38\n")
        .containsPattern("faults: MYSQL_LOSSY_FAILOVER +1\n")
        .containsPattern("row events checked +[1-9]\\d{3}")
        .containsPattern("violations +0\n");
    assertThat(result.errors()).containsPattern("lost: [-0-9a-f]{36}:\\d+");
  }
}
