package io.schemalog.kafka.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnDefault;
import io.schemalog.catalog.ColumnLineage;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.FillValue;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.kafka.shard.ShardComparison;
import io.schemalog.kafka.shard.TableSelection;
import io.schemalog.kafka.shard.TopicState;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.TableOperation;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.connect.errors.ConnectException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class DdlEffectsTest {
  private static final Column ID = Column.of(1, "id", ColumnType.INT, false);
  private static final Column AMOUNT = Column.of(2, "amount", ColumnType.INT, true);
  private static final Column STATUS =
      Column.of(3, "status", ColumnType.varchar(9), false)
          .withDefault(new ColumnDefault.Literal("paid"));
  private static final TableDefinition TABLE = createTable(ID, AMOUNT);

  private static final RecordOptions OPTIONS =
      new RecordOptions(
          "market",
          "orders",
          true,
          false,
          _ -> true,
          _ -> false,
          _ -> false,
          _ -> false,
          _ -> false,
          _ -> false,
          _ -> false);

  private final RecordFactory factory = new RecordFactory(OPTIONS, "task");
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
  void otherDefaultOnAnotherShardSendsTheRowsAgainOnce() {
    applyChange("t", TABLE, createTable(ID, AMOUNT, STATUS));
    var canaryFills = state.fills().entries();
    assertThat(state.reconcileFills(canaryFills, _ -> false)).isEqualTo(state);

    state = TopicState.EMPTY.withSelection(TableSelection.of(List.of("*")));
    Column corrected = STATUS.withDefault(new ColumnDefault.Literal("open"));
    assertThat(applyChange("t", TABLE, createTable(ID, AMOUNT, corrected))).isEmpty();
    TopicState reconciled = TopicState.parse(state.toMap()).reconcileFills(canaryFills, _ -> false);

    assertThat(reconciled.selection().listRefreshGlobs()).containsExactly("t");
    TopicState sent = reconciled.withSelection(state.selection());
    assertThat(sent.reconcileFills(canaryFills, _ -> false)).isEqualTo(sent);
  }

  @ParameterizedTest
  @CsvSource({"paid, 0", "open, 1"})
  void defaultOfACanaryFromBeforeTheStartIsCompared(String value, int expectedCount) {
    var check = new ShardTypeCheck(OPTIONS);
    check.checkVersions(
        "t",
        new ShardComparison.Version(2, TABLE),
        new ShardComparison.Version(0, createTable(ID, AMOUNT, STATUS)));
    state = check.addUnsharedTypes(2, state);
    Column added = STATUS.withDefault(new ColumnDefault.Literal(value));

    assertThat(applyChange("t", TABLE, createTable(ID, AMOUNT, added))).hasSize(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "true, 0"})
  void defaultThatANewColumnGetsLaterIsComparedUnlessARowHasHadTheColumn(
      boolean hasRow, int expectedCount) {
    state = state.withSelection(TableSelection.of(List.of("*")));
    Column nullable = Column.of(3, "status", STATUS.type(), true);
    applyChange("t", TABLE, createTable(ID, AMOUNT, nullable));
    TopicState other = state;
    if (hasRow) {
      factory.addSentTypes(SinkTypes.describeSentColumn("t", nullable));
    }
    applyChange("t", createTable(ID, AMOUNT, nullable), createTable(ID, AMOUNT, STATUS));

    assertThat(
            other
                .reconcileFills(state.fills().entries(), _ -> false)
                .selection()
                .listRefreshGlobs())
        .hasSize(expectedCount);
  }

  @Test
  void tableOfTheFirstDefinitionsDoesNotCountAsEmpty() {
    var tables = List.of(new ChangeEvent.ChangedTable("t", null, TABLE, null));
    var change =
        new ChangeEvent.SchemaChanged(
            new LogPosition(0, 1, 2), 5, "definitions@1", "--", null, tables);
    assertThat(factory.applyChange(change, state).findEmptyPosition("t")).isNull();

    applyChange(null, null, TABLE);
    assertThat(state.findEmptyPosition("t")).isNotNull();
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
    TableDefinition unique = createUniqueTable(AMOUNT);
    assertThatThrownBy(() -> applyChange("_t_gho", TABLE, unique))
        .hasMessageContaining("replaces the rows");
    TableDefinition rekeyed =
        createTable(renameColumn(AMOUNT.withNullable(false), "id"), renameColumn(ID, "old_id"));
    assertThatThrownBy(() -> applyChange("_t_gho", TABLE, rekeyed))
        .hasMessageContaining("changes the record keys");
  }

  @Test
  void cutOverThatAddsADroppedColumnAgainSendsTheRowsAgain() {
    assertThat(applyChange("_t_gho", TABLE, createTable(ID, AMOUNT.withId(3))))
        .containsExactly("t");
    assertThatThrownBy(() -> applyChange("_t_gho", TABLE, createTable(ID.withId(3), AMOUNT)))
        .hasMessageContaining("changes the record keys");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CHECK       | CHECK ((`amount` > 0))                         | true
          CHECK       | CHECK ((`amount` > 0)) NOT ENFORCED            | false
          CHECK       | CHECK ((`added` > 0))                          | false
          FOREIGN_KEY | FOREIGN KEY (`amount`) REFERENCES `p` (`id`)   | true
          FOREIGN_KEY | FOREIGN KEY (`added`) REFERENCES `p` (`amount`) | false
          """)
  void cutOverFailsOnlyForANewConstraintThatCanRejectARow(
      Constraint.Kind kind, String sql, boolean canRejectRow) {
    TableDefinition copy =
        createTable(ID, AMOUNT, Column.of(3, "added", ColumnType.INT, true))
            .withConstraints(List.of(new Constraint("_c", kind, sql)));

    assertThat(isCutOverRefused(TABLE, copy)).isEqualTo(canRejectRow);
    assertThat(
            isCutOverRefused(copy.withConstraints(List.of(new Constraint("c", kind, sql))), copy))
        .isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "utf8mb3_bin, utf8mb4_bin, false",
    "utf8mb3_general_ci, utf8mb4_general_ci, false",
    "latin1_swedish_ci, utf8mb4_bin, false",
    "utf8mb4_0900_ai_ci, utf8mb4_0900_as_cs, false",
    "utf8mb4_0900_ai_ci, utf8mb4_0900_bin, false",
    "utf8mb4_0900_ai_ci, utf8mb4_bin, true",
    "utf8mb3_general_ci, utf8mb4_0900_ai_ci, true",
    "utf8mb4_0900_as_cs, utf8mb4_0900_ai_ci, true"
  })
  void cutOverFailsOnlyForACollationThatCanMakeUniqueValuesEqual(
      String before, String after, boolean canMakeEqual) {
    assertThat(isCutOverRefused(createUniqueText(before), createUniqueText(after)))
        .isEqualTo(canMakeEqual);
  }

  @Test
  void cutOverMayAddAUniqueColumnOfNulls() {
    assertThat(applyChange("_t_gho", createTable(ID), createUniqueTable(AMOUNT))).isEmpty();
  }

  @Test
  void cutOverInTwoStatementsIsCheckedLikeOne() {
    applyChange(null, TABLE, null);

    assertThat(isCutOverRefused(null, createUniqueTable(AMOUNT))).isTrue();
    assertThat(isCutOverRefused(null, createTable(ID, AMOUNT, STATUS))).isFalse();
  }

  @Test
  void typeThatASinksColumnWouldRoundFails() {
    TableDefinition cents =
        createTable(ID, AMOUNT.withType(ColumnType.of(TypeKind.DECIMAL, 10, 2)));
    for (ColumnType type :
        List.of(ColumnType.of(TypeKind.DECIMAL, 12, 4), ColumnType.of(TypeKind.DOUBLE, 0, 0))) {
      assertThatThrownBy(() -> applyChange("t", cents, createTable(ID, AMOUNT.withType(type))))
          .hasMessageContaining("accept.type.changes");
    }
    assertThat(applyChange("t", TABLE, createTable(ID, AMOUNT.withType(ColumnType.BIGINT))))
        .isEmpty();
  }

  @Test
  void nameThatReturnsWithAFinerTypeFails() {
    TableDefinition finer =
        createTable(ID, AMOUNT.withId(3).withType(ColumnType.of(TypeKind.DECIMAL, 12, 4)));
    for (TableDefinition between : Arrays.asList(createTable(ID), null)) {
      state = TopicState.EMPTY;
      String rowSource = between == null ? null : "t";
      applyChange(rowSource, TABLE, between);

      assertThatThrownBy(() -> applyChange(rowSource, between, finer))
          .hasMessageContaining("accept.type.changes");
    }
  }

  @Test
  void keyThatReturnsWithAnotherCollationFails() {
    ColumnType text = ColumnType.varchar(9);
    applyChange(null, createTable(ID.withType(text.withCollation(Collation.DEFAULT))), null);

    assertThatThrownBy(() ->
            applyChange(
                null, null, createTable(ID.withType(text.withCollation(Collation.SERVER_DEFAULT)))))
        .hasMessageContaining("changes the record keys");
  }

  @Test
  void nullableColumnThatAnotherShardDropsContradictsADefault() {
    applyChange("t", createTable(ID, Column.of(3, "status", STATUS.type(), true)), createTable(ID));
    var canaryFills = state.fills().entries();
    state = TopicState.EMPTY.withSelection(TableSelection.of(List.of("*")));
    applyChange("t", createTable(ID), createTable(ID, STATUS));

    assertThat(state.reconcileFills(canaryFills, _ -> false).selection().listRefreshGlobs())
        .containsExactly("t");
  }

  @Test
  void textForWhichASinkHasACharColumnFails() {
    Column padded = STATUS.withType(ColumnType.of(TypeKind.CHAR, 9, 0));

    assertThatThrownBy(() -> applyChange("t", createTable(ID, padded), createTable(ID, STATUS)))
        .hasMessageContaining("accept.type.changes");
  }

  @Test
  void decimalDefaultIsRecordedForTheOtherShards() {
    Column fee =
        STATUS
            .withType(ColumnType.of(TypeKind.DECIMAL, 5, 0))
            .withDefault(new ColumnDefault.Literal(BigDecimal.TEN));
    applyChange("t", TABLE, createTable(ID, AMOUNT, fee));

    assertThat(state.fills().entries()).hasSize(1);
  }

  @Test
  void acceptedReplacementSendsItsRows() {
    var accepting =
        new RecordFactory(
            new RecordOptions(
                "market",
                "orders",
                true,
                false,
                _ -> true,
                _ -> false,
                _ -> true,
                _ -> false,
                _ -> false,
                _ -> false,
                _ -> false),
            "task");
    var table = new ChangeEvent.ChangedTable("t", TABLE, TABLE, "spare");
    var change =
        new ChangeEvent.SchemaChanged(
            new LogPosition(0, 1, 1), 5, "c", "DDL", null, List.of(table), List.of());
    TableSelection restarted =
        accepting
            .applyChange(change, state.withSelection(TableSelection.of(List.of("t"))))
            .selection()
            .withGlobs(List.of("t"), _ -> true);
    assertThat(restarted.listRefreshGlobs()).containsExactly("t");
  }

  @Test
  void cutOverWithNarrowedPartitionsFails() {
    var table = new ChangeEvent.ChangedTable("t", TABLE, TABLE, "_t_gho");
    var rename =
        new TableOperation(
            "_t_gho", "t", TABLE, TABLE, true, false, List.of(FillValue.NARROWED_PARTITIONS));
    var change =
        new ChangeEvent.SchemaChanged(
            new LogPosition(0, 1, 1), 5, "c", "DDL", null, List.of(table), List.of(rename));

    assertThatThrownBy(() -> factory.applyChange(change, state))
        .hasMessageContaining("replaces the rows");
  }

  @ParameterizedTest
  @CsvSource({
    "ENUM, 2, true",
    "ENUM, 3, false",
    "SET, 3, true",
    "SET, 4, false",
    "ENUM, A, true",
    "ENUM, b, false"
  })
  void labelThatASinkWouldReplaceFailsInAStatementAndBetweenShards(
      TypeKind kind, String label, boolean expected) {
    ColumnType type = ColumnType.of(kind).withLabels(List.of("0", "a"));
    TableDefinition before = createTable(ID, AMOUNT.withType(type));
    TableDefinition after =
        createTable(ID, AMOUNT.withType(type.withLabels(List.of("0", "a", label))));
    var first = new ShardComparison.Version(0, before);
    var second = new ShardComparison.Version(1, after);

    assertThat(
            Arrays.asList(
                catchThrowable(() -> applyChange("t", before, after)),
                catchThrowable(() -> new ShardTypeCheck(OPTIONS).checkVersions("t", first, second)),
                catchThrowable(
                    () -> new ShardTypeCheck(OPTIONS).checkVersions("t", second, first))))
        .allMatch(failure -> expected ? failure instanceof ConnectException : failure == null);
  }

  @ParameterizedTest
  @CsvSource({"SET, b a, true", "SET, c b a, true", "SET, a c b, false", "ENUM, b a, false"})
  void labelsThatASinkWouldReorderFail(TypeKind kind, String labels, boolean expected) {
    ColumnType type = ColumnType.of(kind).withLabels(List.of("a", "b"));
    TableDefinition before = createTable(ID, AMOUNT.withType(type));
    TableDefinition after =
        createTable(ID, AMOUNT.withType(type.withLabels(List.of(labels.split(" ")))));

    assertThat(catchThrowable(() -> applyChange("t", before, after)))
        .matches(failure -> expected ? failure instanceof ConnectException : failure == null);
  }

  @Test
  void defaultOfAVarcharThatASinkCreatesAsTextSendsTheRowsAgain() {
    assertThat(
            applyChange(
                "t", TABLE, createTable(ID, AMOUNT, STATUS.withType(ColumnType.varchar(16383)))))
        .isEmpty();
    assertThat(
            applyChange(
                "t", TABLE, createTable(ID, AMOUNT, STATUS.withType(ColumnType.varchar(16384)))))
        .containsExactly("t");
  }

  @Test
  void bitsThatBecomeAnythingButAnIntegerFail() {
    TableDefinition bits = createTable(ID, AMOUNT.withType(ColumnType.of(TypeKind.BIT, 16, 0)));
    for (ColumnType type : List.of(ColumnType.varchar(9), ColumnType.of(TypeKind.DECIMAL, 9, 2))) {
      assertThatThrownBy(() -> applyChange("t", bits, createTable(ID, AMOUNT.withType(type))))
          .hasMessageContaining("accept.type.changes");
    }
    assertThat(applyChange("t", bits, TABLE)).containsExactly("t");
  }

  @Test
  void jsonThatBecomesTextFails() {
    TableDefinition before = createTable(ID, AMOUNT.withType(ColumnType.of(TypeKind.JSON)));
    TableDefinition after = createTable(ID, AMOUNT.withType(ColumnType.varchar(9)));

    assertThatThrownBy(() -> applyChange("t", before, after))
        .hasMessageContaining("accept.type.changes");
  }

  @Test
  void columnThatReturnsWithOtherLabelsFails() {
    ColumnType type = ColumnType.of(TypeKind.ENUM).withLabels(List.of("0", "1"));
    TableDefinition before = createTable(ID, AMOUNT.withType(type));
    TableDefinition after =
        createTable(ID, AMOUNT.withType(type.withLabels(List.of("0", "1", "2"))));
    applyChange("t", before, createTable(ID));

    assertThatThrownBy(() -> applyChange("t", createTable(ID), after))
        .hasMessageContaining("accept.type.changes");
    assertThat(applyChange("t", createTable(ID), before)).containsExactly("t");
  }

  /** Returns the stale globs after table t has got the rows of {@code rowSource}. */
  private List<String> applyChange(
      String rowSource, TableDefinition before, TableDefinition after) {
    var table = new ChangeEvent.ChangedTable("t", before, after, rowSource);
    state =
        factory.applyChange(
            new ChangeEvent.SchemaChanged(
                new LogPosition(0, 1, ++index), 5, "c", "DDL", null, List.of(table), List.of()),
            TopicState.parse(state.toMap()));
    return state.selection().listRefreshGlobs();
  }

  private boolean isCutOverRefused(TableDefinition before, TableDefinition after) {
    try {
      applyChange("_t_gho", before, after);
      return false;
    } catch (ConnectException e) {
      assertThat(e).hasMessageContaining("replaces the rows");
      return true;
    }
  }

  private static TableDefinition createUniqueText(String collation) {
    return createUniqueTable(
        AMOUNT.withType(ColumnType.varchar(9).withCollation(new Collation(collation))));
  }

  private static TableDefinition createUniqueTable(Column column) {
    return TableDefinition.of(
        List.of(ID, column),
        List.of(
            IndexDefinition.primaryKey(1),
            IndexDefinition.of("u", IndexDefinition.Kind.UNIQUE, column.id())));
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
