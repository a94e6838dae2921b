package io.schemalog.binlog.translate;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.binlog.schema.TableInspector;
import io.schemalog.catalog.ColumnDefault;
import io.schemalog.protocol.control.InspectedTable;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** SHOW CREATE TABLE rounds the default of a FLOAT to six digits. */
@ExtendWith(MysqlExtension.class)
final class FloatDefaultTest {
  @ParameterizedTest
  @ValueSource(strings = {"NULL)", "NOT NULL)", "NOT NULL); INSERT t VALUES ()"})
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

  @ParameterizedTest
  @ValueSource(floats = {122.419f, 122.41942f})
  void inspectionFindsARoundedDefault(float recorded, FollowedDatabase database) throws Exception {
    database.executeAndCheck("CREATE TABLE t (c FLOAT DEFAULT " + recorded + ")");
    database.execute("ALTER TABLE t ALTER c SET DEFAULT 122.41942");

    InspectedTable table =
        new TableInspector(database.session, database.mysql, "orders")
            .inspectTable("t", database.history.catalog().find("t"));

    assertThat(table.differingParts().contains("column c")).isEqualTo(recorded == 122.419f);
  }
}
