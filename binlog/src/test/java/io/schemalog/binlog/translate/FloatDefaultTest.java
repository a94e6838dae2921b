package io.schemalog.binlog.translate;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.ColumnDefault;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** SHOW CREATE TABLE rounds the default of a FLOAT to six digits. */
@ExtendWith(MysqlExtension.class)
final class FloatDefaultTest {
  @ParameterizedTest
  @ValueSource(strings = {"NULL)", "NOT NULL); INSERT t VALUES ()"})
  void firstDefinitionsHaveTheExactDefault(String suffix, FollowedDatabase database)
      throws Exception {
    database.execute(("CREATE TABLE t (c FLOAT DEFAULT 122.41942 " + suffix).split("; ", -1));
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
        .isEqualTo(new ColumnDefault.Literal(122.41942f));
  }
}
