package io.schemalog.kafka.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnDefault;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.kafka.shard.ShardComparison;
import io.schemalog.kafka.shard.ShardOffset;
import io.schemalog.kafka.shard.TableSelection;
import io.schemalog.kafka.shard.TopicState;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.Checkpoint;
import io.schemalog.stream.Row;
import io.schemalog.stream.StartPoint;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SinkTypesTest {
  private static final Column ID = Column.of(1, "id", ColumnType.INT, false);
  private static final List<IndexDefinition> KEY = List.of(IndexDefinition.primaryKey(1));
  private static final TableDefinition ONLY_KEY = TableDefinition.of(List.of(ID), KEY);
  private static final TableDefinition SCALE_2 = createDecimalTable(2);
  private static final TableDefinition SCALE_4 = createDecimalTable(4);

  private final Shard first = new Shard();
  private final Shard second = new Shard();
  private boolean acceptsTypeChange;

  @Test
  void columnOrTableThatAnotherShardHasCreatedWithAnotherScaleFails() {
    first.applyChanges(ONLY_KEY, SCALE_2);
    first.sendRows(new BigDecimal("1.23"));

    for (TableDefinition before : Arrays.asList(ONLY_KEY, null)) {
      second.state = TopicState.EMPTY;
      second.applyChanges(before, SCALE_4);
      assertThatThrownBy(() -> second.sendRows(new BigDecimal("1.2345")))
          .hasMessageContaining("as DECIMAL of scale 4 and as DECIMAL of scale 2");
    }
  }

  @Test
  void shardsAtDifferentPointsOfOneHistoryDoNotConflict() {
    first.applyChanges(ONLY_KEY, SCALE_4, SCALE_2, ONLY_KEY, SCALE_2);
    second.applyChanges(ONLY_KEY, SCALE_4);

    assertThat(first.reconcileTypes()).isEqualTo(first.state);
    assertThat(second.reconcileTypes()).isEqualTo(second.state);
  }

  @Test
  void labelsConflictOnlyIfASinkWouldReplaceOne() {
    first.applyChanges(ONLY_KEY, createEnumTable("a", "b c"));
    second.applyChanges(ONLY_KEY, createEnumTable("a", "b c", "d"));
    first.sendRows("a");
    second.sendRows("d");
    Shard third = new Shard();
    third.applyChanges(ONLY_KEY, createEnumTable("a", "b c", "1"));

    assertThatThrownBy(() -> third.sendRows("1"))
        .hasMessageContaining("as ENUM('a','b c','1') and as ENUM('a','b c'");
  }

  @Test
  void concurrentConflictFailsLaterAndItsAcceptanceSendsTheRoundedRowsOnce() {
    first.applyChanges(ONLY_KEY, SCALE_2);
    first.sendRows(new BigDecimal("1.23"));
    TopicState uncommitted = first.state;
    first.state = TopicState.EMPTY;
    second.applyChanges(ONLY_KEY, SCALE_4);
    second.sendRows(new BigDecimal("1.2345"));
    first.state = uncommitted;
    assertThatThrownBy(second::reconcileTypes).hasMessageContaining("accept.type.changes");

    acceptsTypeChange = true;
    assertThat(first.reconcileTypes().selection().staleTables()).isEmpty();
    assertThat(second.reconcileTypes().selection().staleTables()).containsExactly("t");

    second.state = second.reconcileTypes().withSelection(TableSelection.EMPTY);
    acceptsTypeChange = false;
    assertThat(first.reconcileTypes().selection().staleTables()).isEmpty();
    assertThat(second.reconcileTypes()).isEqualTo(second.state);
  }

  @Test
  void columnThatOnlyOneShardHasAtTheStartIsComparedWithALaterOne() {
    var check = new ShardTypeCheck(createOptions());
    check.checkVersions(
        "t", new ShardComparison.Version(0, SCALE_2), new ShardComparison.Version(1, ONLY_KEY));
    first.state = check.addUnsharedTypes(0, first.state);
    second.applyChanges(ONLY_KEY, SCALE_4);

    assertThatThrownBy(() -> second.sendRows(new BigDecimal("1.2345")))
        .hasMessageContaining("accept.type.changes");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ab ", "a   ", "ab\n", "😀😀\t "})
  void widenedTextFailsOnlyAtAValueThatASinkWouldCut(String value) {
    first.applyChanges(createTextTable(2), createTextTable(9));

    first.sendRows("ab", "a ", "😀 ");
    assertThatThrownBy(() -> first.sendRows(value)).hasMessageContaining("VARCHAR(2) would cut");
  }

  @Test
  void refusedValueOrAcceptanceProvesThatTheSinksAreWidened() {
    first.applyChanges(createTextTable(2), createTextTable(5));
    first.sendRows("abc");
    first.sendRows("ab  ");

    first.applyChanges(createTextTable(5), createTextTable(9));
    assertThatThrownBy(() -> first.sendRows("abcde ")).hasMessageContaining("VARCHAR(5)");
    acceptsTypeChange = true;
    first.sendRows("abcde ");
    acceptsTypeChange = false;
    first.sendRows("abcde ");
  }

  @Test
  void lengthOfADroppedColumnOrOfAnotherShardApplies() {
    first.applyChanges(
        createTextTable(ColumnType.of(TypeKind.CHAR, 9, 0)), ONLY_KEY, createTextTable(9));
    assertThatThrownBy(() -> first.sendRows("a ")).hasMessageContaining("as CHAR(9)");

    first.state = TopicState.EMPTY;
    first.applyChanges(ONLY_KEY, createTextTable(2));
    second.applyChanges(ONLY_KEY, createTextTable(9));
    assertThatThrownBy(() -> second.sendRows("ab ")).hasMessageContaining("as VARCHAR(2)");
  }

  @Test
  void charThatLosesItsDefaultBeforeItBecomesVarcharApplies() {
    ColumnType padded = ColumnType.of(TypeKind.CHAR, 9, 0);
    first.applyChanges(
        createTextTable(padded),
        TableDefinition.of(List.of(ID, Column.of(2, "v", padded, true)), KEY),
        createTextTable(9));

    assertThatThrownBy(() -> first.sendRows("a ")).hasMessageContaining("as CHAR(9)");
  }

  @Test
  void columnThatIsNarrowedBeforeItsFirstRowConflictsOnlyWithLaterFinerRows() {
    first.applyChanges(ONLY_KEY, SCALE_4, SCALE_2);
    second.applyChanges(ONLY_KEY, SCALE_4);
    first.sendRows(new BigDecimal("1.23"));
    assertThat(second.reconcileTypes()).isEqualTo(second.state);

    assertThatThrownBy(() -> second.sendRows(new BigDecimal("1.2345")))
        .hasMessageContaining("as DECIMAL of scale 4 and as DECIMAL of scale 2");
    acceptsTypeChange = true;
    second.sendRows(new BigDecimal("1.2345"));
    assertThat(second.state.selection().staleTables()).containsExactly("t");
  }

  @Test
  void columnThatIsNarrowedAfterItsFirstRowDoesNotConflict() {
    first.applyChanges(ONLY_KEY, SCALE_4, SCALE_2);
    second.applyChanges(ONLY_KEY, SCALE_4);
    second.sendRows(new BigDecimal("1.2345"));
    first.sendRows(new BigDecimal("1.23"));
    second.sendRows(new BigDecimal("1.2345"));

    assertThat(second.state.selection().staleTables()).isEmpty();
  }

  @Test
  void labelThatIsAppendedToALongEnumDoesNotConflictInAnyOrderOfRows() {
    String[] labels =
        IntStream.range(0, 100).mapToObj(index -> "label" + index).toArray(String[]::new);
    TableDefinition before = createEnumTable(Arrays.copyOf(labels, 99));
    for (List<Shard> order : List.of(List.of(first, second), List.of(second, first))) {
      first.state = TopicState.EMPTY;
      second.state = TopicState.EMPTY;
      first.applyChanges(ONLY_KEY, before, createEnumTable(labels));
      second.applyChanges(ONLY_KEY, before);
      order.forEach(shard -> shard.sendRows("label0"));

      assertThat(second.reconcileTypes()).isEqualTo(second.state);
    }
  }

  @Test
  void firstRowAfterAnAcceptedConversionNeedsNoAcceptance() {
    TableDefinition labeled = createEnumTable("a", "b");
    first.applyChanges(ONLY_KEY, labeled);
    first.sendRows("a");
    acceptsTypeChange = true;
    first.applyChanges(labeled, SCALE_2);
    acceptsTypeChange = false;
    first.sendRows(new BigDecimal("1.23"));

    assertThat(first.reconcileTypes()).isEqualTo(first.state);
  }

  @Test
  void typeOfAFirstRowIsInThatRowsOffset() {
    first.applyChanges(ONLY_KEY, SCALE_4, SCALE_2);
    second.applyChanges(ONLY_KEY, SCALE_4);
    first.sendRows(new BigDecimal("1.23"));
    first.state = first.rowState;

    assertThatThrownBy(() -> second.sendRows(new BigDecimal("1.2345")))
        .hasMessageContaining("accept.type.changes");
  }

  @Test
  void typeOfACanaryThatHasSentNoRowDoesNotConflict() {
    first.applyChanges(ONLY_KEY, createTextTable(9), ONLY_KEY, SCALE_2);
    second.applyChanges(ONLY_KEY, SCALE_2);
    second.sendRows(new BigDecimal("1.23"));

    assertThat(first.reconcileTypes()).isEqualTo(first.state);
  }

  @Test
  void lengthThatIsShortenedBeforeTheFirstRowApplies() {
    first.applyChanges(ONLY_KEY, createTextTable(9), createTextTable(2));
    second.applyChanges(ONLY_KEY, createTextTable(9));
    first.sendRows("ab");

    assertThatThrownBy(() -> second.sendRows("ab ")).hasMessageContaining("as VARCHAR(2)");
  }

  @Test
  void olderColumnThatIsNarrowedBeforeTheTablesFirstRowConflictsOnlyWithFinerRows() {
    first.applyChanges(SCALE_4, SCALE_2);
    second.definition = SCALE_4;
    first.sendRows(new BigDecimal("1.23"));
    second.addSharedTypes(startTask());

    assertThatThrownBy(() -> second.sendRows(new BigDecimal("1.2345")))
        .hasMessageContaining("as DECIMAL of scale 4 and as DECIMAL of scale 2");
    acceptsTypeChange = true;
    second.sendRows(new BigDecimal("1.2345"));
    assertThat(second.state.selection().staleTables()).containsExactly("t");

    second.state = second.state.withSelection(TableSelection.EMPTY);
    acceptsTypeChange = false;
    second.addSharedTypes(startTask());
    assertThat(second.state.selection().staleTables()).isEmpty();
  }

  @Test
  void finerRowConflictsWithANarrowingThatItsTaskReadsLater() {
    RecordFactory task = startTask();
    second.definition = SCALE_4;
    second.sendRowsFromTask(task, ChangeEvent.Operation.INSERT, new BigDecimal("1.2345"));
    first.applyChanges(SCALE_4, SCALE_2);
    first.sendRows(new BigDecimal("1.23"));
    task.addSentTypes(first.state.sentTypes().entries());

    assertThatThrownBy(() -> second.addSharedTypes(task))
        .hasMessageContaining("accept.type.changes");
    acceptsTypeChange = true;
    second.addSharedTypes(startTask());
    assertThat(second.state.selection().staleTables()).containsExactly("t");
  }

  @ParameterizedTest
  @ValueSource(strings = {"count", "refresh", "task"})
  void olderColumnThatIsNarrowedAfterTheTablesFirstRowDoesNotConflict(String evidence) {
    RecordFactory task = startTask();
    second.definition = SCALE_4;
    if (evidence.equals("count")) {
      task.addSentTables(List.of("t"));
    } else if (evidence.equals("task")) {
      second.sendRowsFromTask(task, ChangeEvent.Operation.INSERT, new BigDecimal("1.2345"));
    }
    first.applyChanges(SCALE_4, SCALE_2);
    first.sendRowsFromTask(
        task,
        evidence.equals("refresh") ? ChangeEvent.Operation.SNAPSHOT : ChangeEvent.Operation.INSERT,
        new BigDecimal("1.23"));
    second.addSharedTypes(startTask());
    second.sendRows(new BigDecimal("1.2345"));

    assertThat(first.reconcileTypes()).isEqualTo(first.state);
    assertThat(second.state.selection().staleTables()).isEmpty();
  }

  /** A shard whose task restarts before each step, so that only its offset carries state. */
  private final class Shard {
    private TopicState state = TopicState.EMPTY;
    private TopicState rowState;
    private TableDefinition definition;
    private long index;

    /** Changes table t from each of {@code versions} to the next. */
    void applyChanges(TableDefinition... versions) {
      for (int next = 1; next < versions.length; next++) {
        TableDefinition before = versions[next - 1];
        definition = versions[next];
        var table =
            new ChangeEvent.ChangedTable("t", before, definition, before == null ? null : "t");
        var change =
            new ChangeEvent.SchemaChanged(
                new LogPosition(0, 1, ++index), 5, "c", "DDL", null, List.of(table));
        state = TopicState.parse(startTask().applyChange(change, state).toMap());
      }
    }

    void sendRows(Object... values) {
      sendRowsFromTask(startTask(), ChangeEvent.Operation.INSERT, values);
    }

    void addSharedTypes(RecordFactory factory) {
      state = factory.reconcileTypes(factory.addSharedTypes(0, state));
    }

    void sendRowsFromTask(
        RecordFactory factory, ChangeEvent.Operation operation, Object... values) {
      factory.addSentTypes(state.sentTypes().entries());
      var position = new LogPosition(0, 1, ++index);
      Map<Integer, StartPoint> shards = Map.of(0, new StartPoint.After(position));
      var offset = new ShardOffset(new Checkpoint("c", new TreeMap<>(shards), Map.of()), false);
      for (Object value : values) {
        Row row = Row.of(definition, Map.of("id", 1L, "v", value));
        factory.onEvent(
            new ChangeEvent.RowChanged(position, 0, true, 5, "t", operation, null, row),
            offset,
            offset);
      }
      var records = factory.drainRecords();
      assertThat(records).hasSameSizeAs(values);
      rowState = TopicState.parse(records.getLast().sourceOffset());
      state = TopicState.parse(factory.reconcileTypes(state).toMap());
    }

    TopicState reconcileTypes() {
      return startTask().reconcileTypes(state);
    }
  }

  private RecordFactory startTask() {
    var factory = new RecordFactory(createOptions(), "task");
    factory.addSentTypes(first.state.sentTypes().entries());
    factory.addSentTypes(second.state.sentTypes().entries());
    return factory;
  }

  private RecordOptions createOptions() {
    return new RecordOptions(
        "market",
        "orders",
        true,
        false,
        _ -> true,
        _ -> false,
        _ -> false,
        _ -> acceptsTypeChange,
        _ -> false,
        _ -> false,
        _ -> false);
  }

  private static TableDefinition createDecimalTable(int scale) {
    return TableDefinition.of(
        List.of(ID, Column.of(2, "v", ColumnType.of(TypeKind.DECIMAL, 12, scale), true)), KEY);
  }

  private static TableDefinition createEnumTable(String... labels) {
    ColumnType type = ColumnType.of(TypeKind.ENUM).withLabels(List.of(labels));
    return TableDefinition.of(List.of(ID, Column.of(2, "v", type, true)), KEY);
  }

  private static TableDefinition createTextTable(int length) {
    return createTextTable(ColumnType.varchar(length));
  }

  private static TableDefinition createTextTable(ColumnType type) {
    return TableDefinition.of(
        List.of(ID, Column.of(2, "v", type, false).withDefault(new ColumnDefault.Literal(""))),
        KEY);
  }
}
