package io.schemalog.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TableDefinitionTest {
  @Test
  void decodesToTheSameInstance() {
    TableDefinition definition = TestTables.createComplexDefinition();
    ByteWriter writer = new ByteWriter();
    definition.encode(writer);
    assertThat(TableDefinition.decode(new ByteReader(writer.toByteArray()))).isSameAs(definition);
  }

  /**
   * Logs, checkpoints and consumers store fingerprints, so the canonical encoding must not drift.
   */
  @Test
  void keepsItsFingerprintAcrossReleases() {
    TableDefinition definition = TestTables.createComplexDefinition();
    TableDefinition legacy =
        definition.withColumns(
            definition.columns().stream()
                .map(column -> column.withLineage(ColumnLineage.ofLegacyColumn(column.id())))
                .toList());
    assertThat(legacy.fingerprint()).hasToString("e5b36a7d9ffb0a79075cb91e4645dc82");
  }

  @Test
  void encodesEachKindOfLineage() {
    Column column = Column.of(2, "sender", ColumnType.INT, true);
    List<TableDefinition> definitions =
        Stream.of(
                ColumnLineage.NEW,
                ColumnLineage.ofLegacyColumn(2),
                ColumnLineage.ofLegacyColumn(7),
                new ColumnLineage(0, List.of(), 1),
                new ColumnLineage(0, List.of(new ColumnLineage.Name("origin", 3)), 0))
            .map(lineage -> TestTables.createDefinition(column.withLineage(lineage)))
            .toList();
    assertThat(definitions).doesNotHaveDuplicates();
    for (TableDefinition definition : definitions) {
      ByteWriter writer = new ByteWriter();
      definition.encode(writer);
      assertThat(TableDefinition.decode(new ByteReader(writer.toByteArray()))).isSameAs(definition);
    }
  }

  @Test
  void distinguishesOrderIdsAndDefaults() {
    Column first = Column.of(2, "sender", ColumnType.INT, true);
    Column second = Column.of(3, "receiver", ColumnType.INT, true);
    assertThat(
            List.of(
                TestTables.createDefinition(first, second),
                TestTables.createDefinition(second, first),
                TestTables.createDefinition(first, Column.of(4, "receiver", ColumnType.INT, true)),
                TestTables.createDefinition(
                    first, second.withDefault(new ColumnDefault.Literal(0L)))))
        .extracting(TableDefinition::fingerprint)
        .doesNotHaveDuplicates();
  }

  @Test
  void doesNotRetainAnUnusedDefinition() {
    WeakReference<TableDefinition> reference = new WeakReference<>(TestTables.createShape(987_654));
    for (int attempt = 0; attempt < 20 && !reference.refersTo(null); attempt++) {
      System.gc();
    }
    assertThat(reference.get()).isNull();
  }

  @Test
  void parsesPositionsAndNamesTheExpectedForm() {
    assertThat(LogPosition.parse("17:3:902")).isEqualTo(new LogPosition(17, 3, 902));
    for (String text : List.of("17:3", "17:3:x", "", "1:2:3:4")) {
      assertThatThrownBy(() -> LogPosition.parse(text)).hasMessageContaining("SHARD:TERM:INDEX");
    }
  }

  @Test
  void assignsEachErrorNumberOnce() {
    assertThat(SqlError.values()).extracting(SqlError::number).doesNotHaveDuplicates();
  }
}
