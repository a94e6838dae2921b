package io.schemalog.router.web.monitor;

import java.util.regex.Pattern;

/** Removes row values from the errors of rollouts, since the page's users may not read rows. */
final class RowValueRedactor {
  /**
   * The start of a value in an error of a stand-in server or of MySQL, such as "Duplicate entry" or
   * "Incorrect integer value". A value can contain quotes and be cut off, so its end is unknown.
   */
  private static final Pattern VALUE =
      Pattern.compile("(?s)(Duplicate entry|value:|string:|Invalid JSON text).*");

  /** MySQL quotes values in too many errors to list, so only these are known to have none. */
  private static final Pattern UNKNOWN_MYSQL_ERROR =
      Pattern.compile(
          "(?s)(MySQL error (?!(?:1044|1048|1050|1054|1060|1061|1071|1091|1114|1118|1138|1142|1146|1227|1264|1265|1317|1406|1452|1553|1845|1846|3730|3819):)\\d+:).*");

  private static final String REPLACEMENT = "$1 ... ('rollout show' has the rest)";

  private RowValueRedactor() {}

  static String redactValues(String message) {
    return VALUE
        .matcher(UNKNOWN_MYSQL_ERROR.matcher(message).replaceFirst(REPLACEMENT))
        .replaceFirst(REPLACEMENT);
  }
}
