package io.schemalog.binlog.row;

import static io.schemalog.catalog.Values.MICROS_PER_SECOND;
import static io.schemalog.catalog.value.ZeroDates.MICROS_PER_DAY;

import io.schemalog.binlog.event.EventReader;
import io.schemalog.catalog.value.ZeroDates;
import java.math.BigInteger;

/** MySQL's storage formats for DECIMAL and the temporal types, read as fields of the row codec. */
final class PackedValues {
  /** The highest precision that {@link #readShortDecimal} accepts. */
  static final int MAX_SHORT_PRECISION = 18;

  private static final int GROUP_DIGITS = 9;
  private static final int[] GROUP_LENGTHS = {0, 1, 1, 2, 2, 3, 3, 4, 4, 4};
  private static final long[] POWERS_OF_TEN = {
    1, 10, 100, 1000, 10_000, 100_000, 1_000_000, 10_000_000, 100_000_000, 1_000_000_000
  };

  /** By the bytes of a fraction, the microseconds of its unit. */
  private static final int[] FRACTION_UNITS = {0, 10_000, 100, 1};

  private PackedValues() {}

  /**
   * Returns the digit counts of a DECIMAL's groups. A group is a big-endian integer. The first bit
   * of all is inverted, and so is every bit of a negative number.
   */
  static int[] listGroups(int precision, int scale) {
    int integerDigits = precision - scale;
    int integerGroups = Math.ceilDiv(integerDigits, GROUP_DIGITS);
    int[] groups = new int[integerGroups + Math.ceilDiv(scale, GROUP_DIGITS)];
    for (int index = 0; index < groups.length; index++) {
      groups[index] =
          Math.min(
              GROUP_DIGITS,
              index < integerGroups
                  ? integerDigits - (integerGroups - 1) * GROUP_DIGITS + index * GROUP_DIGITS
                  : scale - (index - integerGroups) * GROUP_DIGITS);
    }
    return groups;
  }

  /** Returns the unscaled value. */
  static long readShortDecimal(EventReader input, int[] groups) {
    boolean isNegative = input.array()[input.position()] >= 0;
    long value = 0;
    for (int index = 0; index < groups.length; index++) {
      value = value * POWERS_OF_TEN[groups[index]] + readGroup(input, groups, index, isNegative);
    }
    return isNegative ? -value : value;
  }

  /** Returns the unscaled value. */
  static BigInteger readDecimal(EventReader input, int[] groups) {
    boolean isNegative = input.array()[input.position()] >= 0;
    BigInteger value = BigInteger.ZERO;
    for (int index = 0; index < groups.length; index++) {
      value =
          value
              .multiply(BigInteger.valueOf(POWERS_OF_TEN[groups[index]]))
              .add(BigInteger.valueOf(readGroup(input, groups, index, isNegative)));
    }
    return isNegative ? value.negate() : value;
  }

  private static long readGroup(EventReader input, int[] groups, int index, boolean isNegative) {
    int length = GROUP_LENGTHS[groups[index]];
    long signBit = 1L << (length * Byte.SIZE - 1);
    return input.readBigEndian(length)
        ^ (index == 0 ? signBit : 0)
        ^ (isNegative ? 2 * signBit - 1 : 0);
  }

  static long readDate(EventReader input) {
    int packed = input.readSize(3);
    return ZeroDates.toDayNumber(packed >> 9, packed >> 5 & 15, packed & 31);
  }

  static long readDateTime(EventReader input, int scale) {
    return toDateTime(input.readBigEndian(5) - (1L << 39), readFraction(input, scale));
  }

  static long readTimestamp(EventReader input, int scale) {
    long micros = input.readBigEndian(4) * MICROS_PER_SECOND + readFraction(input, scale);
    return micros == 0 ? ZeroDates.ZERO_DAY * MICROS_PER_DAY : micros;
  }

  /** The time and its fraction together are one biased, signed integer. */
  static long readTime(EventReader input, int scale) {
    int fractionLength = (scale + 1) / 2;
    int fractionBits = fractionLength * Byte.SIZE;
    long packed = input.readBigEndian(3 + fractionLength) - (1L << (23 + fractionBits));
    long magnitude = Math.abs(packed);
    long fraction = magnitude & ((1L << fractionBits) - 1);
    return Long.signum(packed)
        * toTime(magnitude >> fractionBits, fraction * FRACTION_UNITS[fractionLength]);
  }

  /** {@code packed} has 17 bits of time below 5 of day, and above those 13 months for each year. */
  static long toDateTime(long packed, long micros) {
    int yearMonth = (int) (packed >> 22);
    long day = ZeroDates.toDayNumber(yearMonth / 13, yearMonth % 13, (int) (packed >> 17) & 31);
    return day * MICROS_PER_DAY + toTime(packed & 0x1FFFF, micros);
  }

  /** {@code packed} has the hours above 6 bits of minutes and 6 of seconds. */
  static long toTime(long packed, long micros) {
    return (((packed >> 12) * 60 + (packed >> 6 & 63)) * 60 + (packed & 63)) * MICROS_PER_SECOND
        + micros;
  }

  private static long readFraction(EventReader input, int scale) {
    int length = (scale + 1) / 2;
    return input.readBigEndian(length) * FRACTION_UNITS[length];
  }
}
