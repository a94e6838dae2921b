package io.schemalog.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnDefault;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.kafka.record.RecordFactory;
import io.schemalog.kafka.record.RecordOptions;
import io.schemalog.kafka.shard.ShardOffset;
import io.schemalog.kafka.shard.TopicState;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.Checkpoint;
import io.schemalog.stream.Row;
import io.schemalog.stream.StartPoint;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.connect.data.Struct;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A type is written as its kind and then its length and scale, or its labels, with spaces. */
final class TopicFieldsTest {
  private static final Column ID = Column.of(1, "id", ColumnType.INT, false);

  private TopicFields fields = TopicFields.EMPTY;

  @ParameterizedTest
  @CsvSource({
    "DECIMAL 10 2, DECIMAL 12 4",
    "DECIMAL 10 2, DOUBLE",
    "DOUBLE, DECIMAL 10 2",
    "FLOAT, DOUBLE",
    "INT, DECIMAL 12 4",
    "DATE, DATETIME",
    "DATETIME 0 3, DATETIME 0 6",
    "JSON, VARCHAR 9 0",
    "BIT 16 0, VARCHAR 9 0",
    "BIT 16 0, DECIMAL 9 2",
    "VARCHAR 9 0, DATE",
    "ENUM 0 a, ENUM 0 a 2",
    "ENUM 0 a, ENUM 0 a A",
    "ENUM 0 a, VARCHAR 9 0",
    "SET 0 a, SET 0 a 3",
    "SET a b, SET b a",
    "SET a b, SET c b a"
  })
  void typeThatASinkCouldAlterFailsInARowAndInAStatement(String first, String second) {
    registerRecords(createColumn(first), false);
    Column column = createColumn(second);

    assertThatThrownBy(() -> registerRecords(column, false))
        .hasMessageContaining("accept.type.changes");
    assertThatThrownBy(() -> fields.withStatement("t", column, false, false, false))
        .hasMessageContaining("accept.type.changes");
    registerRecords(column, true);
    assertThat(registerRecords(column, false).getColumns().getLast()).isEqualTo(column);
  }

  @ParameterizedTest
  @CsvSource({
    "INT, BIGINT, 7, 7",
    "BIT 16 0, INT, 7, 7",
    "ENUM 0 a, ENUM 0 a 3, a, a",
    "ENUM 0 a, ENUM a 0 b, b, b",
    "SET 0 a, SET 0 a 4, a, a",
    "SET a b, SET a c b, c, c",
    "DECIMAL 12 4, DECIMAL 20 2, 1.25, 1.2500",
    "DECIMAL 12 4, INT, 7, 7.0000",
    "DOUBLE, FLOAT, 1.5, 1.5",
    "DATETIME 0 3, DATE, 1970-01-02, 86400000",
    "DATETIME 0 6, DATETIME, 1970-01-01 00:00:01, 1000000",
    "ENUM a A, ENUM a, a, a",
    "VARCHAR 9 0, DECIMAL 9 2, 1.5, 1.50",
    "VARCHAR 9 0, JSON, [1], [1]"
  })
  void otherTypeIsSentSoThatItsRecordHoldsBoth(
      String first, String second, String value, String expected) {
    Column registered = createColumn(first);
    registerRecords(registered, false);
    RecordLayout layout = registerRecords(createColumn(second), false);

    assertThat(SinkColumns.altersValues(layout.getColumns().getLast().type(), registered.type()))
        .isFalse();
    assertThat(convertValue(layout, value)).hasToString(expected);
  }

  @Test
  void labelsOfAllShardsAreCompared() {
    registerRecords(createColumn("ENUM a b"), false);
    registerRecords(createColumn("ENUM a b c"), false);

    assertThatThrownBy(() -> registerRecords(createColumn("ENUM a b C"), false))
        .hasMessageContaining("'c'");
  }

  @Test
  void shardWithTheReplacedTypeDoesNotUndoAnAcceptance() {
    registerRecords(createColumn("ENUM a b"), false);
    registerRecords(createColumn("DECIMAL 9 2"), true);
    registerRecords(createColumn("ENUM a b"), true);

    assertThat(registerRecords(createColumn("DECIMAL 9 2"), false).getColumns()).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource(
      value = {
        "VARCHAR 2 0 | 'ab '    | true",
        "VARCHAR 2 0 | 'a   '   | true",
        "VARCHAR 2 0 | '😀😀\t ' | true",
        "VARCHAR 2 0 | '😀 '    | false",
        "VARCHAR 2 0 | 'abc '   | false",
        "CHAR 9 0    | 'a '     | true",
        "CHAR 9 0    | a        | false"
      },
      delimiter = '|')
  void formerLengthFailsOnlyAValueThatASinkWouldCut(String former, String value, boolean isCut) {
    registerRecords(createLimitedColumn(former), false);
    RecordLayout layout = registerRecords(createColumn("VARCHAR 9 0"), false);

    if (isCut) {
      assertThatThrownBy(() -> convertValue(layout, value)).hasMessageContaining("would cut");
    } else {
      assertThat(convertValue(layout, value)).isEqualTo(value);
    }
  }

  @Test
  void acceptedLengthIsTheNextLimit() {
    registerRecords(createLimitedColumn("VARCHAR 2 0"), false);
    registerRecords(createColumn("VARCHAR 5 0"), true);
    RecordLayout layout = registerRecords(createColumn("VARCHAR 9 0"), false);

    assertThat(convertValue(layout, "ab  ")).isEqualTo("ab  ");
    assertThatThrownBy(() -> convertValue(layout, "abcde ")).hasMessageContaining("varchar(5)");
  }

  @ParameterizedTest
  @CsvSource({"true, varchar(9)", "false, longtext"})
  void shorterTextStatesNoLengthBelowThatOfAnEarlierRecord(boolean isLimited, String expected) {
    registerRecords(
        isLimited ? createLimitedColumn("VARCHAR 9 0") : createColumn("VARCHAR 9 0"), false);
    RecordLayout layout = registerRecords(createLimitedColumn("VARCHAR 2 0"), false);

    assertThat(layout.getColumns().getLast().type().toSql()).isEqualTo(expected);
  }

  @Test
  void sinkFillsNoTextThatNeedsEscapingOrALargeType() {
    Column text = createLimitedColumn("VARCHAR 16383 0");

    assertThat(SinkColumns.isFilledBySink(text)).isTrue();
    assertThat(SinkColumns.isFilledBySink(text.withType(ColumnType.varchar(16384)))).isFalse();
    assertThat(SinkColumns.isFilledBySink(text.withDefault(new ColumnDefault.Literal("a\\b"))))
        .isFalse();
  }

  @Test
  void formerRecordsLeaveTheNarrowestType() {
    fields =
        fields.withFormerRecords(
            List.of(
                createTable(createColumn("DECIMAL 10 2")),
                createTable(createColumn("DECIMAL 12 4"))));

    assertThatThrownBy(() -> registerRecords(createColumn("DECIMAL 12 4"), false))
        .hasMessageContaining("as a decimal(10,2)");
  }

  /** Also checks that the registration is idempotent, and survives its encoding. */
  private RecordLayout registerRecords(Column column, boolean isAccepted) {
    TableDefinition table = createTable(column);
    fields = TopicFields.parse(fields.withRecords("t", table, isAccepted).toBytes());
    assertThat(fields.withRecords("t", table, isAccepted)).isEqualTo(fields);
    return fields.createLayout(table);
  }

  private static Object convertValue(RecordLayout layout, String value) {
    var position = new LogPosition(0, 1, 2);
    Row row = Row.of(layout.getDefinition(), Map.of("id", 1L, "v", value));
    var event =
        new ChangeEvent.RowChanged(
            position, 0, true, 5, "t", ChangeEvent.Operation.INSERT, null, row);
    layout.checkRow(event);
    Map<Integer, StartPoint> shards = Map.of(0, new StartPoint.After(position));
    var offset =
        new ShardOffset(
            new Checkpoint("c", new TreeMap<>(shards), Map.of()), false, TopicState.EMPTY);
    var factory = new RecordFactory(new RecordOptions("market", "orders", true, false, _ -> false));
    factory.writeRow(event, layout, offset, offset);
    return ((Struct) factory.drainRecords().getFirst().value()).getStruct("after").get("v");
  }

  private static TableDefinition createTable(Column column) {
    return TableDefinition.of(List.of(ID, column), List.of(IndexDefinition.primaryKey(1)));
  }

  private static Column createLimitedColumn(String type) {
    return createColumn(type).withNullable(false).withDefault(new ColumnDefault.Literal(""));
  }

  private static Column createColumn(String description) {
    List<String> words = List.of(description.split(" ", -1));
    TypeKind kind = TypeKind.valueOf(words.getFirst());
    ColumnType type = ColumnType.of(kind);
    if (kind == TypeKind.ENUM || kind == TypeKind.SET) {
      type = type.withLabels(words.subList(1, words.size()));
    } else if (words.size() > 1) {
      type = ColumnType.of(kind, Integer.parseInt(words.get(1)), Integer.parseInt(words.get(2)));
    }
    return Column.of(2, "v", type, true);
  }
}
