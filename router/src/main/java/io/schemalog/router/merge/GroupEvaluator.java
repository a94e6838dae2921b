package io.schemalog.router.merge;

import static io.schemalog.sql.routing.SpreadQuery.createRefusal;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import io.schemalog.mysql.query.StatementPayload;
import io.schemalog.router.merge.ResultColumn.Family;
import io.schemalog.sql.merge.MergePlan;
import io.schemalog.sql.merge.MergePlan.Assignment;
import io.schemalog.sql.merge.MergePlan.Evaluation;
import io.schemalog.sql.merge.Sql;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.StringJoiner;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Has MySQL compute the expressions of combined groups, a batch at a time, and applies {@code
 * HAVING}. Every function, coercion and rounding is therefore MySQL's own.
 */
final class GroupEvaluator implements RowSource {
  /** Bounds a batch's rows, and so its statement, unless one row is larger. */
  private static final int MAX_BATCH_BYTES = 1 << 20;

  private final Layout layout;
  private final RowSource input;
  private final Evaluation evaluation;
  private final StatementEncoder encoder;
  private final MergeMemory memory;
  private final Function<StatementPayload, ShardReply> runner;
  private final List<OperandColumn> operands;
  private final Queue<byte[] @Nullable []> batch = new ArrayDeque<>();
  private long batchBytes;

  /** Null while the batch is being filled. */
  private @Nullable ShardReply reply;

  private boolean hasCheckedColumns;
  private boolean isInputExhausted;

  /** {@code runner} starts a statement without tables. */
  GroupEvaluator(
      Layout layout,
      RowSource input,
      Evaluation evaluation,
      StatementEncoder encoder,
      MergeMemory memory,
      Function<StatementPayload, ShardReply> runner) {
    this.layout = layout;
    this.input = input;
    this.evaluation = evaluation;
    this.encoder = encoder;
    this.memory = memory;
    this.runner = runner;
    this.operands =
        evaluation.operands().stream().map(operand -> new OperandColumn(layout, operand)).toList();
  }

  @Override
  public byte @Nullable [] @Nullable [] readRow() {
    while (reply != null || trySendBatch()) {
      ShardReply current = requireNonNull(reply);
      List<ResultColumn> columns = current.readColumns();
      byte[] payload = columns == null ? null : current.readRow();
      if (columns != null && payload != null) {
        byte[] @Nullable [] row = batch.remove();
        if (applyValues(layout.protocol.splitRow(payload, columns, 0), columns, row)) {
          return row;
        }
      } else if (!current.isExhausted()) {
        return null;
      } else if (!batch.isEmpty()) {
        throw new IllegalStateException("MySQL has not evaluated " + batch.size() + " groups");
      } else {
        memory.release(batchBytes);
        batchBytes = 0;
        reply = null;
      }
    }
    return null;
  }

  @Override
  public boolean isExhausted() {
    return isInputExhausted && reply == null;
  }

  private boolean trySendBatch() {
    while (batchBytes < MAX_BATCH_BYTES && !isInputExhausted) {
      byte[] @Nullable [] row = input.readRow();
      if (row != null) {
        long byteCount = MergeMemory.estimateBytes(row);
        memory.reserve(byteCount, "the groups of several shards");
        batchBytes += byteCount;
        batch.add(row);
      } else if (input.isExhausted()) {
        isInputExhausted = true;
      } else {
        return false;
      }
    }
    if (!batch.isEmpty()) {
      reply = runner.apply(createStatement());
    }
    return reply != null;
  }

  private StatementPayload createStatement() {
    StringBuilder json = new StringBuilder("[");
    for (byte[] @Nullable [] row : batch) {
      json.append(json.length() == 1 ? "[" : ",[");
      for (int index = 0; index < operands.size(); index++) {
        operands.get(index).appendValue(row, json.append(index == 0 ? "" : ","));
      }
      json.append(']');
    }
    StringJoiner expressions = new StringJoiner(", ").add("number");
    StringJoiner columns = new StringJoiner(", ").add("number FOR ORDINALITY");
    for (int index = 0; index < operands.size(); index++) {
      OperandColumn operand = operands.get(index);
      expressions.add(
          operand.formatExpression("c" + index) + " AS " + MergePlan.OPERAND_PREFIX + index);
      columns.add("c%d %s PATH '$[%1$d]' ERROR ON ERROR".formatted(index, operand.formatType()));
    }
    return encoder.encodeWithText(
        Sql.concatenate(
            "SELECT ", evaluation.selectList(), " FROM (SELECT ", expressions, " FROM JSON_TABLE("),
        json.append(']').toString().getBytes(US_ASCII),
        ", '$[*]' COLUMNS (%s)) AS batch) AS operands LIMIT %d".formatted(columns, Long.MAX_VALUE));
  }

  /** Returns whether {@code row} satisfies {@code HAVING}. */
  private boolean applyValues(
      byte[] @Nullable [] values, List<ResultColumn> columns, byte[] @Nullable [] row) {
    if (!hasCheckedColumns) {
      hasCheckedColumns = true;
      layout.setEvaluatedColumns(columns);
      evaluation.assignments().forEach(this::checkTypes);
    }
    System.arraycopy(values, 0, row, layout.getFieldCount() - values.length, values.length);
    for (Assignment assignment : evaluation.assignments()) {
      int source = layout.getIndex(assignment.source());
      int target = layout.getIndex(assignment.target());
      byte[] value = row[source];
      row[target] =
          value == null
              ? null
              : layout.protocol.convert(value, layout.getColumn(source), layout.getColumn(target));
    }
    int condition = layout.findIndex(evaluation.condition());
    return condition < 0
        || layout
                .protocol
                .decodeNumber(layout.getColumn(condition), requireNonNull(row[condition]))
                .longValue()
            != 0;
  }

  /** Another type than the shards' shows that an operand has not behaved as the original. */
  private void checkTypes(Assignment assignment) {
    ResultColumn source = layout.getColumn(layout.getIndex(assignment.source()));
    ResultColumn target = layout.getColumn(layout.getIndex(assignment.target()));
    boolean isEquivalent =
        source.getFamily() == target.getFamily()
            && switch (source.getFamily()) {
              case EXACT -> source.getExactScale() == target.getExactScale();
              case DATETIME, TIME -> source.scale() == target.scale();
              case STRING -> source.isBinary() == target.isBinary();
              case OTHER -> source.type() == target.type();
              default -> true;
            };
    if (!isEquivalent && source.getFamily() != Family.NULL) {
      throw createRefusal("the expression '" + target.label() + "' in MySQL's own type");
    }
  }
}
