package io.schemalog.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class RowTest {
  @Test
  void keepsTheDecimalsOfAJsonValue() {
    var definition =
        TableDefinition.of(
            List.of(Column.of(1, "v", ColumnType.of(TypeKind.JSON), true)), List.of());
    String document = "[19.90, 1234567890.123456789012]";

    assertThat(Row.of(definition, Map.of("v", document)).get("v")).isEqualTo(document);
    assertThatIllegalArgumentException().isThrownBy(() -> Row.of(definition, Map.of("v", "[1")));
  }
}
