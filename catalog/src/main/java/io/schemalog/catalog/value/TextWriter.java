package io.schemalog.catalog.value;

import static io.schemalog.catalog.value.ZeroDates.MICROS_PER_DAY;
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

  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> power * 10).limit(19).toArray();
  private static final long DIGIT_GROUP_LIMIT = 100_000_000;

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
    if (epochDay <= ZeroDates.ZERO_DAY) {
      long digits = ZeroDates.ZERO_DAY - epochDay;
      writeDate(digits / 10_000, digits / 100 % 100, digits % 100, writer);
    } else {
      LocalDate date = LocalDate.ofEpochDay(epochDay);
      writeDate(date.getYear(), date.getMonthValue(), date.getDayOfMonth(), writer);
    }
  }

  private static void writeDate(long year, long month, long day, ByteWriter writer) {
    writeDigits(year, 4, writer);
    writer.writeByte('-');
    writeDigits(month, 2, writer);
    writer.writeByte('-');
    writeDigits(day, 2, writer);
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

  /** Writes a non-negative {@code value}, padded with zeros to {@code minDigitCount}. */
  private static void writeDigits(long value, int minDigitCount, ByteWriter writer) {
    if (value < DIGIT_GROUP_LIMIT && minDigitCount <= Long.BYTES) {
      writeDigitGroup(value, minDigitCount, writer);
    } else {
      writeDigits(value / DIGIT_GROUP_LIMIT, Math.max(1, minDigitCount - Long.BYTES), writer);
      writeDigitGroup(value % DIGIT_GROUP_LIMIT, Long.BYTES, writer);
    }
  }

  /**
   * Writes up to eight digits with one store. The value is split into lanes of four, two and one
   * digits, and each multiplication with a shift divides all lanes by 100 or by 10 at once.
   */
  private static void writeDigitGroup(long value, int minDigitCount, ByteWriter writer) {
    long lanes = ((value / 10_000) << 32) | (value % 10_000);
    long hundreds = ((lanes * 10_486) >>> 20) & 0x0000007F_0000007FL;
    lanes = (hundreds << 16) | (lanes - hundreds * 100);
    long tens = ((lanes * 103) >>> 10) & 0x000F000F_000F000FL;
    lanes = (tens << 8) | (lanes - tens * 10);
    int omittedCount =
        Math.min(Long.numberOfLeadingZeros(lanes) / Byte.SIZE, Long.BYTES - minDigitCount);
    writer.writeLong((lanes | 0x30303030_30303030L) << (omittedCount * Byte.SIZE));
    writer.truncate(writer.size() - omittedCount);
  }
}
