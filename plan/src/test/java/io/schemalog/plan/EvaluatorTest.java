package io.schemalog.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.catalog.Collation;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EvaluatorTest {
  private static final Parameters NO_PARAMETERS =
      new Parameters(new Object[0], List.of(), 0, Collation.SERVER_DEFAULT);

  @ParameterizedTest
  @CsvSource({
    "AND,0,,0",
    "AND,1,,",
    "OR,1,,1",
    "OR,0,,",
    "XOR,1,,",
    "EQUAL,,,",
    "NULL_SAFE_EQUAL,,,1",
    "NULL_SAFE_EQUAL,0,,0",
    "IN,1,,"
  })
  void usesThreeValuedLogic(Operator operator, Long left, Long right, Long expected) {
    assertThat(evaluate(operator, left, right)).isEqualTo(expected);
    assertThat(evaluate(operator, right, left)).isEqualTo(expected);
  }

  @Test
  void reportsOverflowInsteadOfWrapping() {
    BigDecimal maxUnsigned = new BigDecimal("18446744073709551615");
    assertThatThrownBy(() -> evaluate(Operator.ADD, Long.MAX_VALUE, 1L))
        .hasMessageStartingWith("BIGINT value");
    assertThatThrownBy(() -> evaluate(Operator.SUBTRACT, 1L, maxUnsigned))
        .hasMessageStartingWith("BIGINT UNSIGNED");
    assertThatThrownBy(() -> evaluate(Operator.MULTIPLY, 1e308, 10L))
        .hasMessageStartingWith("DOUBLE");
    assertThat(evaluate(Operator.SUBTRACT, maxUnsigned, 1L))
        .isEqualTo(maxUnsigned.subtract(BigDecimal.ONE));
  }

  @Test
  void dividesByZeroOnlyInReads() {
    assertThat(evaluate(Operator.DIVIDE, 1L, 0L)).isNull();
    assertThatThrownBy(() ->
            new Evaluator(NO_PARAMETERS, true)
                .evaluate(createCall(Operator.MODULO, 1L, 0L), FieldValues.NONE))
        .hasMessage("Division by 0");
  }

  @Test
  void comparesStringsByCodePointWithoutPadding() {
    assertThat(evaluate(Operator.LESS, "\uFFEE", "😀")).isEqualTo(1L);
    assertThat(evaluate(Operator.LESS, "a", "a ")).isEqualTo(1L);
    assertThat(evaluate(Operator.LIKE, "a".repeat(2000), "%a".repeat(100) + "b")).isEqualTo(0L);
  }

  @Test
  void inChargesOnlyRepeatedConversionsOfItsValue() {
    assertThat(evaluateLongIn("v")).isEqualTo(0L);
    assertThatThrownBy(() -> evaluateLongIn(new BinaryLiteral(new byte[] {'v'})))
        .isInstanceOf(WorkMeter.PreemptedException.class);
  }

  /** Compares 60,000 latin1 characters with 1,000 copies of {@code item}, as on an event loop. */
  private static Object evaluateLongIn(Object item) {
    List<Expression> operands =
        new ArrayList<>(Collections.nCopies(1000, new Expression.Constant(item)));
    operands.addFirst(new Expression.Constant("é".repeat(60_000)));
    return new Evaluator(
            NO_PARAMETERS, false, WorkMeter.createPreemptible(), StatementMemory.UNACCOUNTED)
        .evaluate(
            new Expression.Call(Operator.IN, operands, new Collation("latin1_swedish_ci")),
            FieldValues.NONE);
  }

  private static Object evaluate(Operator operator, Object... operands) {
    return new Evaluator(NO_PARAMETERS, false)
        .evaluate(createCall(operator, operands), FieldValues.NONE);
  }

  private static Expression createCall(Operator operator, Object... operands) {
    return new Expression.Call(
        operator, Arrays.stream(operands).<Expression>map(Expression.Constant::new).toList());
  }
}
