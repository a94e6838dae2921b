package io.schemalog.plan;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.Values;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;
import java.util.List;

/**
 * The encoding of expressions. An instance decodes those of one clause, and accepts only fields of
 * the rows that exist when that clause is evaluated.
 */
final class ExpressionCodec {
  private static final int CONSTANT_TAG = 0;
  private static final int PARAMETER_TAG = 1;
  private static final int COLUMN_TAG = 2;
  private static final int INSERTED_COLUMN_TAG = 3;
  private static final int AGGREGATE_TAG = 4;
  private static final int CALL_TAG = 5;
  private static final List<Operator> OPERATORS = List.of(Operator.values());

  private final TableDefinition definition;
  private final boolean insertedRowAllowed;
  private final int aggregateCount;

  ExpressionCodec(TableDefinition definition) {
    this(definition, false, 0);
  }

  private ExpressionCodec(
      TableDefinition definition, boolean insertedRowAllowed, int aggregateCount) {
    this.definition = definition;
    this.insertedRowAllowed = insertedRowAllowed;
    this.aggregateCount = aggregateCount;
  }

  ExpressionCodec allowInsertedRow() {
    return new ExpressionCodec(definition, true, 0);
  }

  ExpressionCodec restrictToAggregates(int count) {
    return new ExpressionCodec(definition, false, count);
  }

  static void encode(Expression expression, ByteWriter writer) {
    switch (expression) {
      case Expression.Constant constant -> {
        writer.writeByte(CONSTANT_TAG);
        Values.encode(constant.value(), writer);
      }
      case Expression.Parameter parameter -> {
        writer.writeByte(PARAMETER_TAG);
        writer.writeVarInt(parameter.index());
      }
      case Expression.Field field when field.source() == Expression.Source.AGGREGATES -> {
        writer.writeByte(AGGREGATE_TAG);
        writer.writeVarInt(field.ordinal());
        field.type().encode(writer);
      }
      case Expression.Field field -> {
        boolean inserted = field.source() == Expression.Source.INSERTED;
        writer.writeByte(inserted ? INSERTED_COLUMN_TAG : COLUMN_TAG);
        writer.writeVarInt(field.columnId());
      }
      case Expression.Name name -> throw new IllegalArgumentException("unresolved " + name);
      case Expression.Call call -> {
        writer.writeByte(CALL_TAG);
        writer.writeByte(call.operator().ordinal());
        writer.writeList(call.operands(), ExpressionCodec::encode);
      }
    }
  }

  Expression decode(ByteReader reader) {
    return decode(reader, 0);
  }

  Expression decodeConstant(ByteReader reader) {
    Expression expression = decode(reader);
    if (!expression.isConstant()) {
      throw new MalformedDataException("expected a constant, found " + expression);
    }
    return expression;
  }

  Expression.Field decodeColumn(ByteReader reader) {
    Expression expression = decode(reader);
    if (expression instanceof Expression.Field field && field.source() == Expression.Source.TABLE) {
      return field;
    }
    throw new MalformedDataException("expected a column, found " + expression);
  }

  private Expression decode(ByteReader reader, int depth) {
    int tag = reader.readByte();
    if (tag == CONSTANT_TAG) {
      return new Expression.Constant(Values.decode(reader));
    } else if (tag == PARAMETER_TAG) {
      return new Expression.Parameter(reader.readVarInt());
    } else if (tag == COLUMN_TAG && aggregateCount == 0) {
      return resolveColumn(Expression.Source.TABLE, reader.readVarInt());
    } else if (tag == INSERTED_COLUMN_TAG && insertedRowAllowed) {
      return resolveColumn(Expression.Source.INSERTED, reader.readVarInt());
    } else if (tag == AGGREGATE_TAG) {
      return resolveAggregate(reader.readVarInt(), ColumnType.decode(reader));
    } else if (tag == CALL_TAG && depth <= Expression.MAX_DEPTH) {
      return decodeCall(reader, depth);
    }
    throw new MalformedDataException("unexpected expression tag " + tag + " at depth " + depth);
  }

  private Expression decodeCall(ByteReader reader, int depth) {
    Operator operator = PlanCodec.decodeEnum(OPERATORS, reader);
    List<Expression> operands = reader.readList(input -> decode(input, depth + 1));
    if (!operator.acceptsOperandCount(operands.size())) {
      throw new MalformedDataException(operator + " has " + operands.size() + " operands");
    }
    return new Expression.Call(operator, List.copyOf(operands));
  }

  private Expression resolveColumn(Expression.Source source, int columnId) {
    int ordinal = definition.findOrdinalById(columnId);
    if (ordinal < 0) {
      throw new MalformedDataException("column id " + columnId + " is not in " + definition);
    }
    return Expression.Field.of(source, definition, ordinal);
  }

  private Expression resolveAggregate(int index, ColumnType type) {
    if (index >= aggregateCount) {
      throw new MalformedDataException("aggregate " + index + " of " + aggregateCount);
    }
    return new Expression.Field(Expression.Source.AGGREGATES, 0, index, type);
  }
}
