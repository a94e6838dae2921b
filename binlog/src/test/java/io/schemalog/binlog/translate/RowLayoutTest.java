package io.schemalog.binlog.translate;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.binlog.row.RowLayout;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RowLayoutTest {
  @ParameterizedTest
  @CsvSource({
    "a b c, ''",
    "A renamed, ''",
    "my_row_id a b, ''",
    "a, b",
    "a c b, b",
    "b a, a b",
    "my_row_id a, b"
  })
  void listsTheColumnsThatAReplicaMisapplies(String replicaColumns, String expected) {
    assertThat(
            String.join(" ", parseLayout("a b").listMisappliedColumns(parseLayout(replicaColumns))))
        .isEqualTo(expected);
  }

  private static RowLayout parseLayout(String names) {
    return new RowLayout(
        Stream.of(names.split(" "))
            .map(name -> new RowLayout.Field(name, "", List.of(), ""))
            .toList());
  }
}
