package io.schemalog.rollout;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A leader of release 0.4.0 does not know the request for an inspection. */
class OldLeaderInspectionTest {
  private final MysqlInspection inspection =
      new MysqlInspection(
          (_, _) -> {
            throw new SqlException(SqlError.NOT_SUPPORTED, "unknown request");
          },
          0);

  @Test
  void everyTableMayHaveUnsavedDdl() {
    assertThat(inspection.findUnsavedTables(List.of("fee", "tariff")))
        .containsExactly("fee", "tariff");
  }

  @Test
  void clausesAreUnknown() {
    assertThat(inspection.findClauses("fee")).isNull();
  }
}
