package io.schemalog.kafka.record;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.kafka.shard.ShardOffset;
import io.schemalog.kafka.shard.TopicState;
import io.schemalog.kafka.sink.RecordLayout;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.Checkpoint;
import io.schemalog.stream.Row;
import io.schemalog.stream.StartPoint;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.source.SourceRecord;
import org.junit.jupiter.api.Test;

final class RecordFactoryTest {
  private static final LogPosition POSITION = new LogPosition(3, 1, 9);
  private static final List<Column> COLUMNS = List.of(Column.of(1, "id", ColumnType.BIGINT, false));
  private static final TableDefinition KEYED =
      TableDefinition.of(COLUMNS, List.of(IndexDefinition.primaryKey(1)));
  private static final ShardOffset PREVIOUS = createOffset(new LogPosition(3, 1, 8));
  private static final ShardOffset NEXT = createOffset(POSITION);

  private final RecordFactory factory =
      new RecordFactory(new RecordOptions("market", "orders", true, false, _ -> false));

  @Test
  void onlyTheTombstoneOfADeleteAdvancesTheOffset() {
    List<SourceRecord> records = convertDelete("invoice", KEYED);

    assertThat(records.stream().map(record -> ShardOffset.parse(3, record.sourceOffset())))
        .containsExactly(PREVIOUS, NEXT);
    assertThat(records.getLast().value()).isNull();
    assertThat(records.getLast().key()).hasToString("Struct{id=7}");
    assertThat(records.getFirst().sourcePartition()).isEqualTo(Map.of("shard", "3"));
    assertThat(records.getFirst().valueSchema().name()).isEqualTo("market.orders.invoice.Envelope");
  }

  @Test
  void tableWithoutAKeyHasNoTombstoneAndItsNameIsEscaped() {
    assertThat(convertDelete("a.漢$", TableDefinition.of(COLUMNS, List.of())))
        .singleElement()
        .satisfies(record -> {
          assertThat(record.topic()).isEqualTo("market.orders.a_u002e_u6f22_u0024");
          assertThat(record.key()).isNull();
          assertThat(record.sourceOffset()).isEqualTo(NEXT.toMap());
        });
  }

  @Test
  void statementGoesToTheSchemaChangeTopic() {
    var table = new ChangeEvent.ChangedTable("invoice", null, KEYED, null);
    factory.writeStatement(
        new ChangeEvent.SchemaChanged(POSITION, 5, "c1", "CREATE ...", "r1", List.of(table)),
        PREVIOUS,
        NEXT);

    SourceRecord record = factory.drainRecords().getFirst();
    Struct value = (Struct) record.value();
    value.validate();
    assertThat(record.topic()).isEqualTo("market");
    assertThat(value.toString())
        .contains("type=CREATE,id=\"orders\".\"invoice\"", "primaryKeyColumnNames=[id]")
        .contains("typeName=BIGINT", "rollout=r1", "position=3:1:9");
  }

  @Test
  void largeStatementIsSplitAndOnlyItsLastRecordAdvancesTheOffset() {
    List<ChangeEvent.ChangedTable> tables =
        IntStream.range(0, 10_000)
            .mapToObj(index -> new ChangeEvent.ChangedTable("t" + index, null, KEYED, null))
            .toList();
    String ddl = "a😀".repeat(500_000);
    factory.writeStatement(
        new ChangeEvent.SchemaChanged(POSITION, 5, "c1", ddl, null, tables), PREVIOUS, NEXT);

    List<SourceRecord> records = factory.drainRecords();
    List<Struct> values = records.stream().map(record -> (Struct) record.value()).toList();
    assertThat(values.stream().map(value -> value.toString().getBytes(UTF_8).length))
        .allMatch(size -> size < 1 << 20);
    List<String> pieces = values.stream().map(value -> value.getString("ddl")).toList();
    assertThat(pieces).allMatch(UTF_8.newEncoder()::canEncode);
    assertThat(String.join("", pieces)).isEqualTo(ddl);
    assertThat(values.stream().flatMap(value -> value.getArray("tableChanges").stream()))
        .hasSameSizeAs(tables);
    assertThat(records.stream().map(record -> ShardOffset.parse(3, record.sourceOffset())))
        .containsOnlyOnce(NEXT)
        .endsWith(NEXT);
  }

  @Test
  void everyTableHasAValidTopicOfItsOwn() {
    List<String> tables =
        List.of("a.b", "a_u002eb", "a_u005fu002eb", "a_user", "漢".repeat(64), "漢".repeat(63) + "字");

    List<String> topics =
        tables.stream().map(table -> convertDelete(table, KEYED).getFirst().topic()).toList();

    assertThat(topics).doesNotHaveDuplicates().contains("market.orders.a_user");
    topics.forEach(Topic::validate);
  }

  @Test
  void changeOfTheRecordKeyIsDetected() {
    Column id = COLUMNS.getFirst();
    TableDefinition binary =
        KEYED.withColumns(List.of(id.withType(ColumnType.of(TypeKind.BINARY, 4, 0))));
    List<List<TableDefinition>> changes =
        List.of(
            List.of(KEYED, KEYED.withColumns(List.of(id.withName("invoice_id")))),
            List.of(KEYED.withColumns(List.of(id.withType(ColumnType.INT))), KEYED),
            List.of(KEYED, TableDefinition.of(COLUMNS, List.of())),
            List.of(
                binary,
                KEYED.withColumns(List.of(id.withType(ColumnType.of(TypeKind.BINARY, 8, 0))))));

    assertThat(changes)
        .noneMatch(change -> factory.hasSameKeys("t", change.getFirst(), change.getLast()));
    TableDefinition extended =
        KEYED.withColumns(List.of(Column.of(2, "n", ColumnType.INT, true), id));
    assertThat(factory.hasSameKeys("t", KEYED, extended)).isTrue();
    assertThat(
            factory.hasSameKeys(
                "t", createTextKey(ColumnType.varchar(4)), createTextKey(ColumnType.varchar(8))))
        .isTrue();
  }

  @Test
  void keyWithAnotherCollationHasAnotherDescription() {
    ColumnType text = ColumnType.varchar(9);

    assertThat(factory.describeKey("t", createTextKey(text.withCollation(Collation.DEFAULT))))
        .isNotEqualTo(
            factory.describeKey("t", createTextKey(text.withCollation(Collation.SERVER_DEFAULT))));
  }

  @Test
  void editedOffsetIsRefused() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ShardOffset.parse(3, Map.of("position", "3:1:9")))
        .withMessageContaining("the offset of shard 3 needs");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ShardOffset.parse(2, NEXT.toMap()))
        .withMessage("the offset of shard 2 has a checkpoint of shards [3]");
  }

  private static TableDefinition createTextKey(ColumnType type) {
    return KEYED.withColumns(List.of(COLUMNS.getFirst().withType(type)));
  }

  private List<SourceRecord> convertDelete(String table, TableDefinition definition) {
    Row row = Row.of(definition, Map.of("id", 7L));
    factory.writeRow(
        new ChangeEvent.RowChanged(
            POSITION, 0, true, 5, table, ChangeEvent.Operation.DELETE, row, null),
        RecordLayout.of(definition),
        PREVIOUS,
        NEXT);
    return factory.drainRecords();
  }

  private static ShardOffset createOffset(LogPosition position) {
    Map<Integer, StartPoint> shards = Map.of(3, new StartPoint.After(position));
    return new ShardOffset(
        new Checkpoint("cluster", new TreeMap<>(shards), Map.of()), false, TopicState.EMPTY);
  }
}
