package io.schemalog.binlog.translate;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Uncommon syntax and settings, which the seeded test does not generate. */
@ExtendWith(MysqlExtension.class)
final class DdlFormsTest {
  static List<String> readScripts() throws IOException {
    try (InputStream input = DdlFormsTest.class.getResourceAsStream("/ddl-forms.sql")) {
      return new String(input.readAllBytes(), UTF_8).lines().skip(1).toList();
    }
  }

  @ParameterizedTest
  @MethodSource("readScripts")
  void historyAndMirrorEqualMysql(String script, FollowedDatabase database) throws Exception {
    database.executeAndCheck(script.split("; ", -1));
  }
}
