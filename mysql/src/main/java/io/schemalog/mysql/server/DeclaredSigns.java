package io.schemalog.mysql.server;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.mysql.wire.FieldType;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Guards against Connector/J's {@code setObject}, which sends an integer's bits with the sign that
 * the prepare declared, whatever the value: the {@code Long} -6 and the {@code BigInteger} 2^64 - 6
 * are the same bytes. Every parameter is declared signed, and one that takes a BIGINT UNSIGNED is
 * kept out of the binary protocol.
 */
final class DeclaredSigns {
  private DeclaredSigns() {}

  /** By default, the driver answers this error by preparing the statement itself, as text. */
  static void checkPrepare(SessionHandler.Statement statement) {
    int index = statement.findUnsignedParameters().nextSetBit(0);
    if (index >= 0) {
      throw new SqlException(
          SqlError.UNSUPPORTED_PREPARED_STATEMENT,
          "Parameter %d takes a BIGINT UNSIGNED, whose sign Connector/J loses in a server-side statement; set emulateUnsupportedPstmts=true"
              .formatted(index + 1));
    }
  }

  /** Refuses a negative argument whose column has become BIGINT UNSIGNED since the prepare. */
  static void checkArguments(
      SessionHandler.Statement statement, int[] types, @Nullable Object[] arguments) {
    BitSet unsignedParameters = null;
    for (int index = 0; index < arguments.length; index++) {
      if (types[index] != FieldType.LONGLONG
          || !(arguments[index] instanceof Long value)
          || value >= 0) {
        continue;
      }
      if (unsignedParameters == null) {
        unsignedParameters = statement.findUnsignedParameters();
      }
      if (unsignedParameters.get(index)) {
        throw new SqlException(
            SqlError.WRONG_ARGUMENTS,
            "Parameter %d is ambiguous, because its column has become unsigned since the prepare; bind it with setBigDecimal"
                .formatted(index + 1));
      }
    }
  }
}
