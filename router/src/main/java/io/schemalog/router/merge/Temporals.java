package io.schemalog.router.merge;

import io.schemalog.mysql.wire.PacketReader;
import io.schemalog.router.merge.ResultColumn.Family;
import java.util.Arrays;
import java.util.Locale;

/** Dates and times as numbers in their order. Unlike {@code java.time}, these have zero dates. */
final class Temporals {
  /** The ranges of the month, day, hour, minute, second and microsecond. */
  private static final int[] RADIXES = {13, 32, 24, 60, 60, 1_000_000};

  private static final int HOUR_INDEX = 3;
  private static final int MICROSECOND_INDEX = 6;
  private static final int BINARY_TIME_LENGTH = 12;
  private static final int BINARY_DATETIME_LENGTH = 11;

  private Temporals() {}

  static long decode(Protocol protocol, ResultColumn column, byte[] value) {
    boolean isTime = column.getFamily() == Family.TIME;
    long[] parts = new long[RADIXES.length + 1];
    boolean isNegative;
    if (protocol == Protocol.TEXT) {
      isNegative = value[0] == '-';
      parseText(value, isNegative ? 1 : 0, isTime ? HOUR_INDEX : 0, parts);
    } else {
      // MySQL omits the fields at the end that are 0.
      int length = isTime ? BINARY_TIME_LENGTH : BINARY_DATETIME_LENGTH;
      PacketReader fields = new PacketReader(Arrays.copyOf(value, length), length);
      isNegative = isTime && fields.readInt1() == 1;
      parts[0] = isTime ? 0 : fields.readInt2();
      parts[1] = isTime ? 0 : fields.readInt1();
      parts[2] = isTime ? fields.readInt4() : fields.readInt1();
      for (int index = HOUR_INDEX; index < MICROSECOND_INDEX; index++) {
        parts[index] = fields.readInt1();
      }
      parts[MICROSECOND_INDEX] = fields.readInt4();
    }
    long number = parts[0];
    for (int index = 0; index < RADIXES.length; index++) {
      number = number * RADIXES[index] + parts[index + 1];
    }
    return isNegative ? -number : number;
  }

  /** Returns the text of a {@code number} that {@link #decode} gave for {@code family}. */
  static String format(Family family, long number) {
    Object[] parts = new Object[RADIXES.length + 1];
    int firstIndex = family == Family.TIME ? HOUR_INDEX : 0;
    long rest = Math.abs(number);
    for (int index = RADIXES.length; index > firstIndex; index--) {
      parts[index] = rest % RADIXES[index - 1];
      rest /= RADIXES[index - 1];
    }
    parts[firstIndex] = rest;
    String date = "%1$04d-%2$02d-%3$02d";
    String time = "%4$02d:%5$02d:%6$02d.%7$06d";
    String pattern =
        switch (family) {
          case DATE -> date;
          case TIME -> number < 0 ? "-" + time : time;
          default -> date + " " + time;
        };
    return String.format(Locale.ROOT, pattern, parts);
  }

  private static void parseText(byte[] text, int start, int firstIndex, long[] parts) {
    int index = firstIndex;
    int fractionLength = 0;
    for (int offset = start; offset < text.length; offset++) {
      if (text[offset] < '0' || text[offset] > '9') {
        index++;
      } else {
        parts[index] = 10 * parts[index] + text[offset] - '0';
        fractionLength += index == MICROSECOND_INDEX ? 1 : 0;
      }
    }
    for (; fractionLength < 6; fractionLength++) {
      parts[MICROSECOND_INDEX] *= 10;
    }
  }
}
