package io.schemalog.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Mirrors built from the change stream equal the server's tables, through seeded writes, DDL,
 * elections, pruning, reader restarts and snapshots. {@code -Dmirror.seeds=N} sets the seed count.
 */
class MirrorModelTest {
  private static final int SEED_COUNT = Integer.getInteger("mirror.seeds", 200);

  /** Each removes from the JSON lines something that a mirror needs. */
  @SuppressWarnings("ImmutableEnumChecker")
  enum PlantedFault {
    NULL_FILL_VALUES(line -> line.replaceAll("\"fillValue\":\"[^\"]*\"", "\"fillValue\":null")),
    NO_RESTART_MARKERS(line -> line.contains("\"restarted\":true") ? "" : line),
    NO_DEFINITIONS(line -> line.startsWith("{\"snapshot\":\"definition\"") ? "" : line),
    RENAME_DROPS_ROWS(line ->
        line.startsWith("{\"ddl\":\"RENAME")
            ? line.replaceAll("\"rowSource\":\"\\w+\"", "\"rowSource\":null")
            : line),
    STALE_SCALE(line -> line.replace("\"decimal(12,1)\"", "\"decimal(12,2)\""));

    private final UnaryOperator<String> lineFilter;

    PlantedFault(UnaryOperator<String> lineFilter) {
      this.lineFilter = lineFilter;
    }
  }

  @Test
  void mirrorsEqualTheTables() throws Exception {
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      try {
        new MirrorSimulation(seed, UnaryOperator.identity()).run();
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void detectsPlantedFault(PlantedFault fault) {
    assertThat(LongStream.range(0, 200).anyMatch(seed -> findsDifference(seed, fault))).isTrue();
  }

  private static boolean findsDifference(long seed, PlantedFault fault) {
    try {
      new MirrorSimulation(seed, fault.lineFilter).run();
      return false;
    } catch (AssertionError e) {
      return e.getMessage().contains("JSON mirror");
    } catch (Exception e) {
      throw new IllegalStateException("seed " + seed, e);
    }
  }
}
