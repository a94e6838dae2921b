package io.schemalog.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The differing shards that {@code record-drift} saved from releases. */
final class StoredDriftTest {
  @ParameterizedTest
  @ValueSource(strings = {"0.2.0", "0.4.1"})
  void distinguishesARenamedColumnFromADroppedOne(String version, @TempDir Path temporary)
      throws IOException, SQLException {
    Path release = ReleaseCompatibilityTest.RELEASES.resolve(version + "-drift");
    try (TestCluster cluster = StoredRolloutTest.startRelease(release, temporary)) {
      assertThatThrownBy(() -> cluster.execute("orders", "SELECT * FROM reused"))
          .isInstanceOfSatisfying(
              SQLException.class, error -> assertThat(error.getErrorCode()).isEqualTo(9001))
          .hasMessageMatching("(?s).*(column|is named) 'b'.*");
      for (String table : new String[] {"contracted", "dropped"}) {
        assertThat(cluster.queryRows("orders", "SELECT * FROM " + table + " ORDER BY id"))
            .containsExactly("1|7", "3|7");
      }

      cluster.execute("orders:0", "ALTER TABLE reused RENAME COLUMN a TO b, ADD a INT");
      cluster.execute("orders", "ALTER TABLE reused RENAME COLUMN a TO a, RENAME COLUMN b TO b");
      assertThat(cluster.queryRows("orders", "SELECT * FROM reused ORDER BY id"))
          .containsExactly("1|null|null", "3|30|null");
    }
  }
}
