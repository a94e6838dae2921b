package io.schemalog.catalog.value;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.schemalog.catalog.Values;
import io.schemalog.codec.ByteWriter;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.stream.LongStream;

/** Writes numbers and temporal values as ASCII without intermediate strings. */
public final class TextWriter {
  /** The largest {@code scale} that {@link #writeDecimal} accepts. */
  public static final int MAX_DECIMAL_SCALE = 18;

  private static final long MICROS_PER_DAY = 86_400 * Values.MICROS_PER_SECOND;
  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> power * 10).limit(19).toArray();
  private static final byte[] ZEROS = "0".repeat(19).getBytes(US_ASCII);

  private TextWriter() {}

  public static void writeLong(long value, ByteWriter writer) {
    writeDecimal(value, 0, writer);
  }

  /** Writes {@code unscaled} divided by ten to the power of {@code scale}. */
  public static void writeDecimal(long unscaled, int scale, ByteWriter writer) {
    if (unscaled == Long.MIN_VALUE) {
      writer.writeRaw(BigDecimal.valueOf(unscaled, scale).toPlainString().getBytes(US_ASCII));
      return;
    }
    if (unscaled < 0) {
      writer.writeByte('-');
    }
    long magnitude = Math.abs(unscaled);
    if (scale == 0) {
      writeDigits(magnitude, 1, writer);
      return;
    }
    writeDigits(magnitude / POWERS_OF_TEN[scale], 1, writer);
    writer.writeByte('.');
    writeDigits(magnitude % POWERS_OF_TEN[scale], scale, writer);
  }

  /** Writes {@code YYYY-MM-DD}. */
  public static void writeDate(long epochDay, ByteWriter writer) {
    LocalDate date = LocalDate.ofEpochDay(epochDay);
    writeDigits(date.getYear(), 4, writer);
    writer.writeByte('-');
    writeDigits(date.getMonthValue(), 2, writer);
    writer.writeByte('-');
    writeDigits(date.getDayOfMonth(), 2, writer);
  }

  /** Writes {@code [-]HH:MM:SS} and {@code scale} fractional digits. */
  public static void writeTime(long micros, int scale, ByteWriter writer) {
    if (micros < 0) {
      writer.writeByte('-');
    }
    long seconds = Math.abs(micros / Values.MICROS_PER_SECOND);
    writeDigits(seconds / 3600, 2, writer);
    writer.writeByte(':');
    writeDigits(seconds / 60 % 60, 2, writer);
    writer.writeByte(':');
    writeDigits(seconds % 60, 2, writer);
    if (scale > 0) {
      writer.writeByte('.');
      writeDigits(
          Math.abs(micros % Values.MICROS_PER_SECOND) / POWERS_OF_TEN[6 - scale], scale, writer);
    }
  }

  /** Writes the date, {@code separator} (a space for MySQL, T for ISO 8601) and the time. */
  public static void writeDateTime(long epochMicros, int scale, char separator, ByteWriter writer) {
    writeDate(Math.floorDiv(epochMicros, MICROS_PER_DAY), writer);
    writer.writeByte(separator);
    writeTime(Math.floorMod(epochMicros, MICROS_PER_DAY), scale, writer);
  }

  private static void writeDigits(long value, int minDigitCount, ByteWriter writer) {
    int digitCount = minDigitCount;
    while (digitCount < POWERS_OF_TEN.length && value >= POWERS_OF_TEN[digitCount]) {
      digitCount++;
    }
    writer.writeRaw(ZEROS, 0, digitCount);
    byte[] array = writer.array();
    for (int offset = writer.size() - 1; value > 0; value /= 10) {
      array[offset--] = (byte) ('0' + value % 10);
    }
  }
}
