package io.schemalog.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.codec.MalformedDataException;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class PlanCodecTest {
  private static final TableDefinition TABLE =
      TableDefinition.of(
          List.of(Column.of(7, "id", ColumnType.INT, false)),
          List.of(IndexDefinition.primaryKey(7)));
  private static final Expression ID = Expression.Field.of(Expression.Source.TABLE, TABLE, 0);

  @Test
  void keepsTheFormatOfAPointSelect() {
    Plan plan =
        createSelect(new Expression.Call(Operator.EQUAL, List.of(ID, new Expression.Parameter(0))));
    byte[] bytes = PlanCodec.encode(plan);

    assertThat(HexFormat.of().formatHex(bytes)).isEqualTo("01000105060202070100000000000102070000");
    assertThat(PlanCodec.decode(bytes, TABLE)).isEqualTo(plan);
    bytes[0] = 2;
    assertThatThrownBy(() -> PlanCodec.decode(bytes, TABLE))
        .hasMessage("unsupported plan format 2");
  }

  @Test
  void refusesExcessiveNesting() {
    Expression condition = ID;
    for (int depth = 0; depth < Expression.MAX_DEPTH + 2; depth++) {
      condition = new Expression.Call(Operator.NOT, List.of(condition));
    }
    byte[] bytes = PlanCodec.encode(createSelect(condition));
    assertThatThrownBy(() -> PlanCodec.decode(bytes, TABLE))
        .isInstanceOf(MalformedDataException.class);
  }

  private static Plan createSelect(Expression condition) {
    return new Plan.Select(
        new Plan.Selection(List.of(condition), List.of(), null, null),
        List.of(),
        List.of(new Plan.Output(ID, ColumnType.INT)),
        false,
        false,
        false);
  }
}
