package io.schemalog.catalog.value;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.Values;
import io.schemalog.codec.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.time.Month;
import java.time.Year;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The dates that MySQL can store and no calendar has: {@code 0000-00-00}, {@code 2020-00-15} and
 * {@code 2020-02-31}. Their day numbers lie below the epoch day of every real date, and their Java
 * representation is MySQL's text.
 */
public final class ZeroDates {
  public static final long MICROS_PER_DAY = 86_400 * Values.MICROS_PER_SECOND;

  /** The day number of {@code 0000-00-00}. The others are lower by their digits as one number. */
  public static final long ZERO_DAY = -1_000_000;

  private static final Pattern TEXT =
      Pattern.compile(
          "(\\d{4})-?(\\d\\d)-?(\\d\\d)(?:[ T]?(\\d\\d):?(\\d\\d)(?::?(\\d\\d)(?:\\.(\\d{0,6}))?)?)?");

  private ZeroDates() {}

  /** Returns the epoch day of a real date, and a number up to {@link #ZERO_DAY} for any other. */
  public static long toDayNumber(int year, int month, int day) {
    return month == 0 || day == 0 || (day > 28 && day > Month.of(month).length(Year.isLeap(year)))
        ? ZERO_DAY - (year * 10_000L + month * 100L + day)
        : LocalDate.of(year, month, day).toEpochDay();
  }

  /** Returns whether {@code field}, in the row codec for the date {@code type}, is no real date. */
  public static boolean isZeroDate(long field, ColumnType type) {
    return (type.kind() == TypeKind.DATE ? field : Math.floorDiv(field, MICROS_PER_DAY))
        <= ZERO_DAY;
  }

  /** Returns the field for MySQL's text of any date, real or not. */
  public static long parseField(String text, ColumnType type) {
    Matcher parts = TEXT.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException("'" + text + "' is not a value of type " + type);
    }
    long day = toDayNumber(getNumber(parts, 1), getNumber(parts, 2), getNumber(parts, 3));
    if (type.kind() == TypeKind.DATE) {
      return day;
    }
    long seconds = (getNumber(parts, 4) * 60L + getNumber(parts, 5)) * 60 + getNumber(parts, 6);
    String fraction = parts.group(7) == null ? "" : parts.group(7);
    return day * MICROS_PER_DAY
        + seconds * Values.MICROS_PER_SECOND
        + Long.parseLong(fraction + "0".repeat(6 - fraction.length()));
  }

  /** Returns the value of {@code text} in a column of {@code type} if it is a zero date. */
  public static @Nullable String findValue(String text, ColumnType type) {
    String digits = text.matches("0*|0+-0+-0+( 0+:0+:0+)?") ? "0000-00-00" : text;
    Matcher parts = TEXT.matcher(digits);
    if ((type.kind() != TypeKind.DATE && type.family() != TypeKind.Family.DATETIME)
        || !parts.matches()
        || getNumber(parts, 2) > 12
        || getNumber(parts, 3) > 31) {
      return null;
    }
    long field = parseField(digits, type);
    return isZeroDate(field, type) ? formatField(field, type) : null;
  }

  public static String formatField(long field, ColumnType type) {
    ByteWriter writer = new ByteWriter(40);
    if (type.kind() == TypeKind.DATE) {
      TextWriter.writeDate(field, writer);
    } else {
      TextWriter.writeDateTime(field, type.scale(), ' ', writer);
    }
    return new String(writer.array(), 0, writer.size(), StandardCharsets.US_ASCII);
  }

  private static int getNumber(Matcher parts, int group) {
    return parts.group(group) == null ? 0 : Integer.parseInt(parts.group(group));
  }
}
