package io.schemalog.binlog.translate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.binlog.source.ServerFacts;
import io.schemalog.binlog.source.TextDecoder;
import io.schemalog.binlog.source.UnfollowableException;
import java.util.HexFormat;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Text that is not valid UTF-8 is kept or stops the shard, and never becomes U+FFFD. */
@ExtendWith(MysqlExtension.class)
final class TextFollowTest {
  @Test
  void keepsSurrogates(FollowedDatabase database) throws Exception {
    database.executeAndCheck(
        "CREATE TABLE s (a TEXT CHARSET ucs2)",
        "CREATE TABLE t (a TEXT CHARSET utf32, b TEXT CHARSET utf8mb4)",
        "INSERT s VALUES (x'd83dde00'), (x'd83d0041feffde00')",
        "INSERT t SELECT a, a FROM s");

    String unpaired = (char) 0xD83D + "A\uFEFF" + (char) 0xDE00;
    assertThat(database.formatRows("s")).containsExactlyInAnyOrder("[😀]", "[" + unpaired + "]");
    assertThat(database.formatRows("t"))
        .containsExactlyInAnyOrder("[😀, 😀]", "[" + unpaired + ", " + unpaired + "]");
  }

  @Test
  void decodesSupplementaryGb18030WithoutCachingAPageForEach(FollowedDatabase database)
      throws Exception {
    String text =
        new String(
            IntStream.iterate(0x10FFFF, code -> code >= 0x10000, code -> code - 1023).toArray(),
            0,
            1026);
    String hex = database.session.queryValue("SELECT HEX(CONVERT(? USING gb18030))", text);
    AtomicInteger queryCount = new AtomicInteger();
    ServerFacts server =
        new ServerFacts(() -> {
          queryCount.incrementAndGet();
          return database.mysql.connect();
        });

    byte[] utf8 =
        TextDecoder.create("gb18030", server)
            .toUtf8(HexFormat.of().parseHex(hex + "e3329a3685308130"));

    assertThat(new String(utf8, UTF_8)).isEqualTo(text + "??");
    assertThat(queryCount).hasValue(1);
  }

  @Test
  void readsBinaryLabelsInTheConnectionCharacterSet(FollowedDatabase database) throws Exception {
    database.executeAndCheck(
        "SET character_set_client = latin1, character_set_connection = latin1",
        "CREATE TABLE t (a ENUM('é') CHARSET binary)",
        "INSERT t VALUES (1)");

    assertThat(database.formatRows("t")).containsExactly("[é]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t ADD e ENUM(x'ff') CHARSET binary NOT NULL",
        "SET character_set_connection = latin1;ALTER TABLE t ADD e ENUM('é') CHARSET binary NOT NULL",
        "ALTER TABLE t ADD e ENUM(x'efbfbd') CHARSET binary;SET sql_log_bin = 0;ALTER TABLE t MODIFY e ENUM(x'ff') CHARSET binary;SET sql_log_bin = 1;UPDATE t SET e = 1"
      })
  void stopsAtALabelThatIsNotText(String script, FollowedDatabase database) throws Exception {
    database.executeAndCheck("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT t VALUES (1)");
    database.execute(script.split(";", -1));

    assertThatThrownBy(() -> database.follow(Integer.MAX_VALUE))
        .isInstanceOf(UnfollowableException.class)
        .hasMessageMatching("(?s).*label .*not valid utf8mb4.*");
  }
}
