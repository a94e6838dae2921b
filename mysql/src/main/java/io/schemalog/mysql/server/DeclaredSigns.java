package io.schemalog.mysql.server;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.mysql.wire.FieldType;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The parameters that a prepare declared unsigned to Connector/J. Its {@code setObject} sends an
 * integer's bits with the declared sign, whatever the value, and it keeps that sign across schema
 * changes. An argument whose highest bit is set is therefore refused if the declaration is stale.
 */
final class DeclaredSigns {
  private final SessionHandler.Statement statement;
  private final BitSet unsignedParameters = new BitSet();

  DeclaredSigns(SessionHandler.Statement statement) {
    this.statement = statement;
    statement.findUnsignedParameters().forEach(unsignedParameters::or);
  }

  BitSet getUnsignedParameters() {
    return unsignedParameters;
  }

  void checkArguments(int[] types, @Nullable Object[] arguments) {
    List<BitSet> current = null;
    for (int index = 0; index < arguments.length; index++) {
      boolean declaredUnsigned = unsignedParameters.get(index);
      int type = types[index] & ParameterDecoder.TYPE_MASK;
      boolean sentUnsigned = (types[index] & ParameterDecoder.UNSIGNED_FLAG) != 0;
      if (sentUnsigned != declaredUnsigned
          || !(arguments[index] instanceof Number number)
          || !hasHighestBit(type, number.longValue())) {
        continue;
      }
      if (type != FieldType.LONGLONG) {
        if (declaredUnsigned) {
          throw createError(index, "a negative value was sent as unsigned");
        }
        continue;
      }
      current = current == null ? statement.findUnsignedParameters() : current;
      for (BitSet parameters : current) {
        if (parameters.get(index) != declaredUnsigned) {
          throw createError(index, "the sign of its column has changed since the prepare");
        }
      }
    }
  }

  private static boolean hasHighestBit(int type, long bits) {
    return switch (type) {
      case FieldType.TINY -> (byte) bits < 0;
      case FieldType.SHORT -> (short) bits < 0;
      case FieldType.LONG -> (int) bits < 0;
      case FieldType.LONGLONG -> bits < 0;
      default -> false;
    };
  }

  private static SqlException createError(int index, String reason) {
    return new SqlException(
        SqlError.WRONG_ARGUMENTS,
        "Parameter %d is ambiguous, because %s; bind it with setBigDecimal"
            .formatted(index + 1, reason));
  }
}
