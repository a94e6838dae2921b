package io.schemalog.router.session.local;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.value.ValueCoercion;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoField;
import java.time.zone.ZoneOffsetTransition;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** MySQL's {@code CONVERT_TZ}, with the JDK's time zone database. */
final class TimeZoneConversion {
  private static final Pattern OFFSET = Pattern.compile("([+-])(\\d{1,2}):([0-5]?\\d)");
  private static final int MIN_OFFSET_MINUTES = -(13 * 60 + 59);
  private static final int MAX_OFFSET_MINUTES = 14 * 60;

  /** MySQL returns a time outside 1970-01-01 00:00:01 to 3001-01-18 23:59:59 UTC unconverted. */
  private static final long MAX_EPOCH_SECOND = 32_536_771_199L;

  private TimeZoneConversion() {}

  /** Returns null if an argument is null or invalid. */
  static @Nullable LocalDateTime convert(
      @Nullable Object value, @Nullable Object sourceName, @Nullable Object targetName) {
    LocalDateTime time = value == null ? null : parseDateTime(value);
    ZoneId source = sourceName instanceof String name ? findZone(name) : null;
    ZoneId target = targetName instanceof String name ? findZone(name) : null;
    if (time == null || source == null || target == null) {
      return null;
    }
    // MySQL maps a local time that a transition skips to the instant of that transition.
    ZoneOffsetTransition transition = source.getRules().getTransition(time);
    ZonedDateTime zoned =
        transition != null && transition.isGap()
            ? transition
                .getDateTimeAfter()
                .withNano(time.get(ChronoField.NANO_OF_SECOND))
                .atZone(source)
            : time.atZone(source);
    return zoned.toEpochSecond() < 1 || zoned.toEpochSecond() > MAX_EPOCH_SECOND
        ? time
        : zoned.withZoneSameInstant(target).toLocalDateTime();
  }

  private static @Nullable LocalDateTime parseDateTime(Object value) {
    try {
      return (LocalDateTime)
          ValueCoercion.coerce(value, ColumnType.of(TypeKind.DATETIME, 0, 6), "CONVERT_TZ");
    } catch (SqlException _) {
      return null;
    }
  }

  private static @Nullable ZoneId findZone(String name) {
    Matcher offset = OFFSET.matcher(name);
    if (offset.matches()) {
      int magnitude = Integer.parseInt(offset.group(2)) * 60 + Integer.parseInt(offset.group(3));
      int minutes = offset.group(1).equals("-") ? -magnitude : magnitude;
      return minutes < MIN_OFFSET_MINUTES || minutes > MAX_OFFSET_MINUTES
          ? null
          : ZoneOffset.ofTotalSeconds(minutes * 60);
    }
    return name.equalsIgnoreCase("SYSTEM")
        ? ZoneOffset.UTC
        : ZoneId.getAvailableZoneIds().stream()
            .filter(name::equalsIgnoreCase)
            .findFirst()
            .map(ZoneId::of)
            .orElse(null);
  }
}
