package io.schemalog.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.row.RowConverter;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowFormatsTest {
  @ParameterizedTest
  @CsvSource({
    "10, 100000, false",
    "5000, 100000000, true",
    "220, 1000, true",
    "220, 1000000, false"
  })
  void oneChangeExceedsTheLimitOnlyIfItsDefinitionsAreLarge(
      int labelCount, long rowBytes, boolean expected) {
    List<String> labels = IntStream.range(0, labelCount).mapToObj(Integer::toString).toList();
    Column category =
        Column.of(1, "category", ColumnType.of(TypeKind.ENUM).withLabels(labels), true);
    RowConverter change =
        RowConverter.between(
            TableDefinition.of(List.of(category), List.of()),
            TableDefinition.of(
                List.of(category, Column.of(2, "note", ColumnType.INT, true)), List.of()),
            List.of());
    RowFormats formats = new RowFormats();
    formats.countRow(formats.encode(new byte[0]), 1);

    RowFormats evolved = formats.evolve(change, new ConverterCache(0));
    assertThat(evolved.exceedsConverterLimit(0, rowBytes)).isEqualTo(expected);
    assertThat(evolved.exceedsConverterLimit(4096, rowBytes)).isEqualTo(expected);
    assertThat(evolved.exceedsConverterLimit(16 << 20, rowBytes)).isFalse();
  }
}
