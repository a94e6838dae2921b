package io.schemalog.catalog.row;

import static io.schemalog.catalog.TestTables.createDefinition;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnDefault;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.FillValue;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.value.ValueCoercion;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class RowConverterTest {
  private static final Column FEE = Column.of(2, "fee", ColumnType.INT, true);
  private static final Column NET = Column.of(3, "net", ColumnType.INT, true);

  @Test
  void doesNotReviveADroppedColumnUnderItsOldName() {
    TableDefinition original = createDefinition(FEE, NET);
    TableDefinition dropped = createDefinition(NET);
    TableDefinition readded = createDefinition(Column.of(4, "fee", ColumnType.INT, true), NET);
    RowConverter converter = between(original, dropped).andThen(between(dropped, readded));
    assertThat(convert(converter, original, 1L, 20L, 30L)).containsExactly(1L, null, 30L);
    assertThat(converter.canFail()).isFalse();
  }

  @Test
  void keepsTheFillValueAfterTheDefaultChanges() {
    TableDefinition original = createDefinition();
    TableDefinition added = createDefinition(FEE.withDefault(new ColumnDefault.Literal(5L)));
    TableDefinition changed =
        createDefinition(
            FEE.withType(ColumnType.varchar(9)).withDefault(new ColumnDefault.Literal("6")));
    RowConverter converter =
        RowConverter.between(original, added, List.of(new FillValue(2, 5L)))
            .andThen(between(added, changed));
    assertThat(convert(converter, original, 1L)).containsExactly(1L, "5");
  }

  @Test
  void keepsTheLossOfAnIntermediateVersion() {
    TableDefinition precise = createDefinition(FEE.withType(ColumnType.decimal(9, 3)));
    TableDefinition rounded = createDefinition(FEE.withType(ColumnType.decimal(9, 1)));
    RowConverter converter = between(precise, rounded).andThen(between(rounded, precise));
    assertThat(convert(converter, precise, 1L, new BigDecimal("1.256")))
        .containsExactly(1L, new BigDecimal("1.300"));
    assertThat(converter.preservesEncoding(2)).isFalse();
    assertThat(converter.preservesEncoding(1)).isTrue();
  }

  @Test
  void touchesNoRowToWidenRenameOrReorderEnumLabels() {
    Column state =
        Column.of(
            3, "state", ColumnType.of(TypeKind.ENUM).withLabels(List.of("new", "paid")), true);
    TableDefinition before = createDefinition(FEE, state);
    TableDefinition after =
        createDefinition(
            FEE.withName("charge").withType(ColumnType.BIGINT),
            state.withType(state.type().withLabels(List.of("paid", "void", "new"))));
    assertThat(between(before, after).isIdentity()).isTrue();
    assertThat(between(after, before).canFail()).isTrue();
  }

  @Test
  void refusesRowsThatViolateTheNewDefinition() {
    TableDefinition before = createDefinition(FEE);
    RowConverter converter =
        between(
            before,
            createDefinition(FEE.withType(ColumnType.of(TypeKind.TINYINT)).withNullable(false)));
    assertThat(convert(converter, before, 1L, 127L)).containsExactly(1L, 127L);
    assertThatThrownBy(() -> convert(converter, before, 1L, 128L))
        .hasMessage("Out of range value for column 'fee'");
    assertThatThrownBy(() -> convert(converter, before, 1L, null))
        .hasMessageContaining("NULL value in column 'fee'");
    assertThat(
            between(
                    before,
                    createDefinition(FEE, Column.of(3, "due", ColumnType.of(TypeKind.DATE), false)))
                .canFail())
        .isTrue();
  }

  @Property(tries = 300)
  void convertsAChainAsItsStepsOneByOne(@ForAll long seed) {
    Random random = new Random(seed);
    List<ColumnType> types =
        List.of(
            ColumnType.INT,
            ColumnType.BIGINT,
            ColumnType.decimal(12, 2),
            ColumnType.decimal(12, 0));
    List<Column> columns = new ArrayList<>(List.of(FEE, NET));
    TableDefinition definition = TableDefinition.of(columns, List.of());
    byte[] original = RowCodec.encode(definition.columnTypes(), new Object[] {20L, null});
    byte[] stepwise = original;
    RowConverter chain = between(definition, definition);
    for (int columnId = 4; columnId < 20; columnId++) {
      ColumnType type = types.get(random.nextInt(types.size()));
      List<FillValue> fillValues =
          List.of(new FillValue(columnId, ValueCoercion.coerce(columnId + ".25", type, "")));
      Collections.shuffle(columns, random);
      switch (columns.isEmpty() ? 0 : random.nextInt(3)) {
        case 0 -> columns.add(Column.of(columnId, "column" + columnId, type, false));
        case 1 -> columns.removeLast();
        default -> columns.set(0, columns.getFirst().withType(type));
      }
      RowConverter step =
          RowConverter.between(definition, TableDefinition.of(columns, List.of()), fillValues);
      definition = step.target();
      stepwise = step.convert(stepwise);
      chain = chain.andThen(step);
      assertThat(chain.convert(original)).isEqualTo(stepwise);
    }
  }

  private static RowConverter between(TableDefinition source, TableDefinition target) {
    return RowConverter.between(source, target, List.of());
  }

  private static Object[] convert(
      RowConverter converter, TableDefinition source, Object... values) {
    return RowCodec.decode(
        converter.target().columnTypes(),
        converter.convert(RowCodec.encode(source.columnTypes(), values)));
  }

  @Test
  void cutsTrailingTabsUnlessOlderReleasesMustConvertTheRow() {
    List<TableDefinition> tables =
        Stream.of(9, 1)
            .map(length ->
                TableDefinition.of(
                    List.of(Column.of(1, "v", ColumnType.of(TypeKind.CHAR, length, 0), true)),
                    List.of()))
            .toList();
    RowConverter converter = RowConverter.between(tables.getFirst(), tables.getLast(), List.of());
    byte[] row = RowCodec.encode(tables.getFirst().columnTypes(), new Object[] {"a\t\t"});

    assertThat(RowCodec.decode(tables.getLast().columnTypes(), converter.convert(row)))
        .containsExactly("a");
    assertThatThrownBy(() -> converter.requireTrailingSpaces().convert(row))
        .hasMessageContaining("too long");
  }
}
