package io.schemalog.mysql.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.row.RowCodec;
import io.schemalog.catalog.value.ValueCoercion;
import io.schemalog.codec.ByteWriter;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CachedColumnTypesTest {
  @ParameterizedTest
  @CsvSource({
    "MEDIUMINT, INT, 20000000, true",
    "MEDIUMINT, BIGINT, 5000000000, false",
    "FLOAT, DOUBLE, 19.99, true",
    "FLOAT, DOUBLE, 19.990000001, false",
    "YEAR, INT, 3000, true",
    "YEAR, INT, 70000, false",
    "INT, TEXT, 5, true",
    "INT, TEXT, 05, false",
    "INT, TEXT, a, false"
  })
  void valuePassesIfItFitsTheBufferOfTheFirstType(
      TypeKind first, TypeKind current, String value, boolean passes) {
    ColumnType type = ColumnType.of(current);
    ResultLayout layout = new ResultLayout(List.of(ResultField.of("amount", type)));
    ByteWriter rows = new ByteWriter();
    rows.writeBytes(
        RowCodec.encode(List.of(type), new Object[] {ValueCoercion.coerce(value, type, "")}));

    CachedColumnTypes cached = new CachedColumnTypes(List.of(ColumnType.of(first)));
    assertThat(cached.checkRows(layout, rows.toByteArray()) == null).isEqualTo(passes);
  }
}
