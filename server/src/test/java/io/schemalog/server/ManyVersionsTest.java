package io.schemalog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.control.ChangeOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows written under hundreds of versions equal rows that are rewritten after every change. */
class ManyVersionsTest {
  private static final int CHANGE_COUNT = 400;
  private static final List<String> TYPES =
      List.of("DECIMAL(12,3)", "DECIMAL(12,1)", "DECIMAL(14,4)", "VARCHAR(30)", "DECIMAL(12,2)");
  private static final String COLUMNS = " (id INT PRIMARY KEY, revision INT, price DECIMAL(12,4))";

  private final ServerFixture server =
      ServerFixture.startPrimary("CREATE TABLE lazy" + COLUMNS, "CREATE TABLE eager" + COLUMNS);
  private final RouterFixture router = new RouterFixture(server);
  private final List<String> addedColumns = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void convertsRowsOfEveryVersion(long seed) {
    Random random = new Random(seed);
    for (int version = 0; version < CHANGE_COUNT; version++) {
      String clause = generateClause(random, version);
      String write = generateWrite(random, version);
      for (String table : List.of("lazy", "eager")) {
        assertThat(server.applyDdl("ALTER TABLE " + table + " " + clause))
            .isNotInstanceOf(ChangeOutcome.Rejected.class);
        router.write(write.formatted(table));
      }
      router.write("UPDATE eager SET revision = revision + 1", "UPDATE eager SET revision = 0");
      if (version % 7 == 0) {
        assertThat(router.queryRows("SELECT * FROM lazy"))
            .as("version " + version)
            .isEqualTo(router.queryRows("SELECT * FROM eager"));
      }
    }
  }

  private String generateClause(Random random, int version) {
    return switch (random.nextInt(5)) {
      case 0 -> "MODIFY price " + TYPES.get(random.nextInt(TYPES.size()));
      case 1 -> "COMMENT 'version " + version + "'";
      default -> {
        if (addedColumns.size() > random.nextInt(8)) {
          yield "DROP " + addedColumns.remove(random.nextInt(addedColumns.size()));
        }
        addedColumns.add("added" + version);
        yield "ADD added%1$d INT DEFAULT %1$d%2$s"
            .formatted(version, random.nextBoolean() ? " FIRST" : "");
      }
    };
  }

  /** Some versions get no row, and now and then all older formats lose theirs. */
  private static String generateWrite(Random random, int version) {
    return random.nextInt(4) == 0
        ? "DELETE FROM %s WHERE id " + (random.nextInt(40) == 0 ? ">= 0" : "= " + version / 2)
        : "INSERT INTO %s (id, revision, price) VALUES ("
            + version
            + ", 0, "
            + random.nextInt(1000)
            + ".4449)";
  }
}
