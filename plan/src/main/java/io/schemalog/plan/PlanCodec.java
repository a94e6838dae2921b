package io.schemalog.plan;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;
import java.util.List;

/** The encoding of plans: a format version, the {@link PlanKind}, and the plan's fields. */
public final class PlanCodec {
  private static final int FORMAT_VERSION = 1;
  private static final List<PlanKind> KINDS = List.of(PlanKind.values());
  private static final List<AggregateFunction> FUNCTIONS = List.of(AggregateFunction.values());

  private PlanCodec() {}

  public static byte[] encode(Plan plan) {
    ByteWriter writer = new ByteWriter();
    writer.writeByte(FORMAT_VERSION);
    writer.writeByte(plan.kind().ordinal());
    switch (plan) {
      case Plan.Select select -> {
        encodeSelection(select.selection(), writer);
        writer.writeList(select.aggregates(), PlanCodec::encodeAggregate);
        writer.writeList(select.outputs(), PlanCodec::encodeOutput);
        writer.writeBoolean(select.distinct());
        writer.writeBoolean(select.partial());
      }
      case Plan.Insert insert -> {
        writer.writeList(insert.columns(), ExpressionCodec::encode);
        writer.writeList(insert.onDuplicateKey(), PlanCodec::encodeAssignment);
      }
      case Plan.Update update -> {
        encodeSelection(update.selection(), writer);
        writer.writeList(update.assignments(), PlanCodec::encodeAssignment);
      }
      case Plan.Delete delete -> encodeSelection(delete.selection(), writer);
    }
    return writer.toByteArray();
  }

  /** Returns the kind of an encoded plan without decoding the rest. */
  public static PlanKind peekKind(byte[] bytes) {
    return decodeHeader(new ByteReader(bytes));
  }

  /**
   * Decodes a plan, resolving its column ids in {@code definition}.
   *
   * @throws MalformedDataException if the bytes are invalid or name a column that is not there
   */
  public static Plan decode(byte[] bytes, TableDefinition definition) {
    ByteReader reader = new ByteReader(bytes);
    ExpressionCodec expressions = new ExpressionCodec(definition);
    PlanKind kind = decodeHeader(reader);
    Plan plan =
        switch (kind) {
          case SELECT, SELECT_FOR_UPDATE -> decodeSelect(kind, reader, expressions);
          case INSERT ->
              new Plan.Insert(
                  reader.readList(expressions::decodeColumn),
                  decodeAssignments(reader, expressions.allowInsertedRow()));
          case UPDATE ->
              new Plan.Update(
                  decodeSelection(reader, expressions), decodeAssignments(reader, expressions));
          case DELETE -> new Plan.Delete(decodeSelection(reader, expressions));
        };
    reader.requireEnd();
    return plan;
  }

  static <T> T decodeEnum(List<T> constants, ByteReader reader) {
    int ordinal = reader.readByte();
    if (ordinal >= constants.size()) {
      throw new MalformedDataException("code " + ordinal + " is not one of " + constants);
    }
    return constants.get(ordinal);
  }

  private static PlanKind decodeHeader(ByteReader reader) {
    int version = reader.readByte();
    if (version != FORMAT_VERSION) {
      throw new MalformedDataException("unsupported plan format " + version);
    }
    return decodeEnum(KINDS, reader);
  }

  private static Plan decodeSelect(PlanKind kind, ByteReader reader, ExpressionCodec expressions) {
    Plan.Selection selection = decodeSelection(reader, expressions);
    List<Plan.Aggregate> aggregates =
        reader.readList(
            input -> new Plan.Aggregate(decodeEnum(FUNCTIONS, input), expressions.decode(input)));
    ExpressionCodec outputs =
        aggregates.isEmpty() ? expressions : expressions.restrictToAggregates(aggregates.size());
    return new Plan.Select(
        selection,
        aggregates,
        reader.readList(input -> decodeOutput(input, outputs)),
        reader.readBoolean(),
        reader.readBoolean(),
        kind == PlanKind.SELECT_FOR_UPDATE);
  }

  private static void encodeSelection(Plan.Selection selection, ByteWriter writer) {
    writer.writeList(selection.conditions(), ExpressionCodec::encode);
    writer.writeList(
        selection.order(),
        (key, output) -> {
          ExpressionCodec.encode(key.expression(), output);
          output.writeBoolean(key.descending());
        });
    writer.writeNullable(selection.offset(), ExpressionCodec::encode);
    writer.writeNullable(selection.limit(), ExpressionCodec::encode);
  }

  private static Plan.Selection decodeSelection(ByteReader reader, ExpressionCodec expressions) {
    return new Plan.Selection(
        reader.readList(expressions::decode),
        reader.readList(input -> new Plan.SortKey(expressions.decode(input), input.readBoolean())),
        reader.readNullable(expressions::decodeConstant),
        reader.readNullable(expressions::decodeConstant));
  }

  private static void encodeAggregate(Plan.Aggregate aggregate, ByteWriter writer) {
    writer.writeByte(aggregate.function().ordinal());
    ExpressionCodec.encode(aggregate.argument(), writer);
  }

  private static void encodeOutput(Plan.Output output, ByteWriter writer) {
    ExpressionCodec.encode(output.expression(), writer);
    if (!(output.expression() instanceof Expression.Field)) {
      output.type().encode(writer);
    }
  }

  private static Plan.Output decodeOutput(ByteReader reader, ExpressionCodec expressions) {
    Expression expression = expressions.decode(reader);
    return new Plan.Output(
        expression,
        expression instanceof Expression.Field field ? field.type() : ColumnType.decode(reader));
  }

  private static void encodeAssignment(Plan.Assignment assignment, ByteWriter writer) {
    ExpressionCodec.encode(assignment.column(), writer);
    writer.writeNullable(assignment.value(), ExpressionCodec::encode);
  }

  private static List<Plan.Assignment> decodeAssignments(
      ByteReader reader, ExpressionCodec expressions) {
    return reader.readList(input ->
        new Plan.Assignment(
            expressions.decodeColumn(input), input.readNullable(expressions::decode)));
  }
}
