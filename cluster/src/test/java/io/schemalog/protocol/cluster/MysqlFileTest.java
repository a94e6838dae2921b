package io.schemalog.protocol.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class MysqlFileTest {
  private static final String VALID =
      """
      database: "shop's #1"
      user: schemalog
      password_file: mysql.secret
      shards:
        - [127.0.0.1:3310, 127.0.0.1:3311, 127.0.0.1:3312]
      """;

  @TempDir Path directory;

  @Test
  void sourcesSurviveTheClusterFile() throws IOException {
    MysqlFile.Content content = read(VALID);
    assertThat(content.password()).isEqualTo(" two words ");
    assertThat(content.sources().database()).isEqualTo("shop's #1");
    String text =
        "version: 1\ncluster_id: a\nnodes: {router0: 'a:1', shard0-a: 'b:1', shard0-b: 'c:1', shard0-c: 'd:1'}\n"
            + MysqlFile.formatSection(content.sources());
    assertThat(ClusterFile.parse("cluster.yaml", text.getBytes(UTF_8)).findMysql())
        .isEqualTo(content.sources());
  }

  @Test
  void mistakeIsNamed() {
    assertRefused(", 127.0.0.1:3312", "", "line 5: shard 0 lists 2 server(s)");
    assertRefused("3312", "3311", "line 5: 127.0.0.1:3311 appears twice");
    assertRefused(":3312", "", "line 5: '127.0.0.1' is not of the form HOST:PORT");
    assertRefused("password_file", "password", "line 3: unknown key 'password'");
    assertRefused("user: schemalog", "", "user is missing");
    assertRefused("mysql.secret", "other.secret", "cannot read the password_file");
    assertRefused("  - [", "  [", "line 5: expected a list");
  }

  private void assertRefused(String original, String replacement, String expectedMessage) {
    assertThatThrownBy(() -> read(VALID.replace(original, replacement)))
        .isInstanceOf(ClusterConfigException.class)
        .hasMessageContaining(expectedMessage);
  }

  private MysqlFile.Content read(String text) throws IOException {
    Files.writeString(directory.resolve("mysql.secret"), "\uFEFF two words \r\n");
    return MysqlFile.read(Files.writeString(directory.resolve("mysql.yaml"), text));
  }
}
