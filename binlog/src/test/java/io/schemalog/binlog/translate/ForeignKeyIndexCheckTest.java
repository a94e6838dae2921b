package io.schemalog.binlog.translate;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.sql.ddl.DdlResolver;
import io.schemalog.sql.ddl.DdlRules;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** The first definitions do not say whether MySQL created an index for a foreign key. */
@ExtendWith(MysqlExtension.class)
final class ForeignKeyIndexCheckTest {
  @Test
  void acceptsAnIndexThatCoversOneOfUnknownOrigin(FollowedDatabase database) throws Exception {
    database.execute(
        "CREATE TABLE p (id INT KEY)",
        "CREATE TABLE t (a INT, b INT, FOREIGN KEY (a) REFERENCES p (id))");
    database.attach();
    DdlResolver resolver = DdlResolver.parse("ALTER TABLE t ADD INDEX i (a, b)", DdlRules.OFFLINE);

    assertThat(
            resolver.resolve(
                database.history.getVersionsAt(database.history.knownIndex()), Instant.EPOCH))
        .hasSize(1);
  }
}
