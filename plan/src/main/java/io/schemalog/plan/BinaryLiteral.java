package io.schemalog.plan;

import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.Values;
import java.math.BigInteger;

/** A hexadecimal or bit literal: a number where a number is expected, otherwise a binary string. */
public record BinaryLiteral(byte[] bytes) {
  /** Returns the value that the literal has beside, or stored in, a column of {@code family}. */
  public Object resolve(TypeKind.Family family) {
    return switch (family) {
      case INTEGER, DECIMAL, FLOAT, DOUBLE, YEAR, BIT -> toNumber();
      case STRING, BYTES, DATE, TIME, DATETIME, ENUM, SET, JSON -> bytes;
    };
  }

  Object toNumber() {
    if (bytes.length > Long.BYTES) {
      throw Refusals.create("a binary literal of more than 64 bits as a number");
    }
    return Values.fromInteger(new BigInteger(1, bytes));
  }
}
