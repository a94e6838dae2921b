package io.schemalog.binlog.translate;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.ColumnDefault;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Defaults in a character set that only MySQL can decode. */
@ExtendWith(MysqlExtension.class)
final class EncodedDefaultTest {
  @ParameterizedTest
  @ValueSource(strings = {"VARCHAR(4)", "ENUM('a', '👍')", "SET('a', '👍')"})
  void attachesToAHexadecimalDefault(String type, FollowedDatabase database) throws Exception {
    database.execute("CREATE TABLE t (c " + type + " CHARSET gb18030 DEFAULT '👍')");
    database.attach();

    assertThat(
            database
                .history
                .getVersionsAt(database.history.knownIndex())
                .values()
                .iterator()
                .next()
                .definition()
                .columns()
                .getFirst()
                .defaultValue())
        .isEqualTo(new ColumnDefault.Literal("👍"));
  }
}
