package io.schemalog.binlog.translate;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnDefault;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Defaults that SHOW CREATE TABLE gives in hexadecimal. */
@ExtendWith(MysqlExtension.class)
final class ShownDefaultTest {
  @ParameterizedTest
  @ValueSource(strings = {"ENUM('👍', '👎')", "SET('👍', '👎')", "ENUM('?', '👎')"})
  void defaultDoesNotReplaceAnAmbiguousLabel(String type, FollowedDatabase database)
      throws Exception {
    database.execute("CREATE TABLE t (c " + type + " DEFAULT '👎')");
    database.attach();

    Column column =
        database
            .history
            .getVersionsAt(database.history.knownIndex())
            .values()
            .iterator()
            .next()
            .definition()
            .columns()
            .getFirst();
    assertThat(column.type().labels()).containsExactly("?", "?");
    assertThat(column.defaultValue()).isEqualTo(new ColumnDefault.Literal("👎"));
  }
}
