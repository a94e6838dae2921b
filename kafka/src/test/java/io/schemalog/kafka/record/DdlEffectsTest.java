package io.schemalog.kafka.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnDefault;
import io.schemalog.catalog.ColumnLineage;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.kafka.shard.TopicState;
import io.schemalog.stream.ChangeEvent;
import java.util.List;
import org.junit.jupiter.api.Test;

final class DdlEffectsTest {
  private static final Column ID = Column.of(1, "id", ColumnType.INT, false);
  private static final Column AMOUNT = Column.of(2, "amount", ColumnType.INT, true);
  private static final Column STATUS =
      Column.of(3, "status", ColumnType.varchar(9), false)
          .withDefault(new ColumnDefault.Literal("paid"));
  private static final TableDefinition TABLE = createTable(ID, AMOUNT);

  private final RecordFactory factory =
      new RecordFactory(
          new RecordOptions(
              "market", "orders", true, false, _ -> true, _ -> false, _ -> false, _ -> false));
  private TopicState state = TopicState.EMPTY;
  private long index;

  @Test
  void defaultThatChangesAfterItsColumnIsAddedSendsTheRowsAgain() {
    assertThat(applyChange("t", TABLE, createTable(ID, AMOUNT, STATUS))).isEmpty();
    assertThat(
            applyChange(
                "t",
                createTable(ID, AMOUNT, STATUS),
                createTable(ID, AMOUNT, STATUS.withDefault(ColumnDefault.NONE))))
        .containsExactly("t");
  }

  @Test
  void defaultWithABackslashSendsTheRowsAgain() {
    assertThat(
            applyChange(
                "t",
                TABLE,
                createTable(ID, AMOUNT, STATUS.withDefault(new ColumnDefault.Literal("a\\b")))))
        .containsExactly("t");
  }

  @Test
  void cutOverSendsTheRowsAgainOnlyIfItCanChangeThem() {
    assertThat(applyChange("_t_gho", TABLE, createTable(ID, AMOUNT, STATUS))).isEmpty();
    assertThat(applyChange("_t_gho", TABLE, createTable(ID, AMOUNT.withNullable(false))))
        .containsExactly("t");
    state = TopicState.EMPTY;
    assertThat(
            applyChange(
                "_t_new", TABLE, createTable(ID, renameColumn(AMOUNT, "net"), AMOUNT.withId(3))))
        .containsExactly("t");
  }

  @Test
  void cutOverThatCanDropRowsOrReplacesTheKeyFails() {
    TableDefinition unique =
        TableDefinition.of(
            TABLE.columns(),
            List.of(
                IndexDefinition.primaryKey(1),
                IndexDefinition.of("u", IndexDefinition.Kind.UNIQUE, 2)));
    assertThatThrownBy(() -> applyChange("_t_gho", TABLE, unique))
        .hasMessageContaining("replaces the rows");
    TableDefinition rekeyed =
        createTable(renameColumn(AMOUNT.withNullable(false), "id"), renameColumn(ID, "old_id"));
    assertThatThrownBy(() -> applyChange("_t_gho", TABLE, rekeyed))
        .hasMessageContaining("changes the record keys");
  }

  @Test
  void acceptedReplacementSendsItsRows() {
    var accepting =
        new RecordFactory(
            new RecordOptions(
                "market", "orders", true, false, _ -> true, _ -> false, _ -> true, _ -> false));
    var table = new ChangeEvent.ChangedTable("t", TABLE, TABLE, "spare");
    var change =
        new ChangeEvent.SchemaChanged(
            new LogPosition(0, 1, 1), 5, "c", "DDL", null, List.of(table), List.of());
    assertThat(accepting.applyChange(change, state).staleGlobs()).containsExactly("t");
  }

  /** Returns the stale globs after table t has got the rows of {@code rowSource}. */
  private List<String> applyChange(
      String rowSource, TableDefinition before, TableDefinition after) {
    var table = new ChangeEvent.ChangedTable("t", before, after, rowSource);
    state =
        factory.applyChange(
            new ChangeEvent.SchemaChanged(
                new LogPosition(0, 1, ++index), 5, "c", "DDL", null, List.of(table), List.of()),
            state);
    return state.staleGlobs();
  }

  private static Column renameColumn(Column column, String name) {
    return column
        .withName(name)
        .withLineage(new ColumnLineage(0, List.of(new ColumnLineage.Name(column.name(), 0)), 0));
  }

  private static TableDefinition createTable(Column... columns) {
    return TableDefinition.of(
        List.of(columns), List.of(IndexDefinition.primaryKey(columns[0].id())));
  }
}
