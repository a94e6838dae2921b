package io.schemalog.binlog.event;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The {@code RENAME TABLE} that ends an online copy. A comment has the {@code ALTER TABLE} whose
 * effect it has, so every reader of any server's binary log can take it for that statement.
 */
public final class CutOver {
  private static final String PREFIX = "RENAME TABLE /* schemalog cut-over ";
  private static final Pattern TEXT =
      Pattern.compile(
          Pattern.quote(PREFIX) + "([01]) ([\\w/+:.-]+) ((?:[\\w-]{4})*+(?:[\\w-]{2,3})?) \\*/");

  private CutOver() {}

  /** MySQL logs the two settings only for a statement that reads them. */
  public static String formatStatement(
      String renames, String alterSql, boolean hasExplicitTimestampDefaults, String timeZone) {
    return "%s%d %s %s */ %s"
        .formatted(
            PREFIX,
            hasExplicitTimestampDefaults ? 1 : 0,
            timeZone,
            Base64.getUrlEncoder().withoutPadding().encodeToString(alterSql.getBytes(UTF_8)),
            renames);
  }

  /** Returns the {@code ALTER TABLE} for which {@code event} stands, or else {@code event}. */
  public static QueryEvent unwrapEvent(QueryEvent event) {
    Matcher text = TEXT.matcher(new String(event.text(), ISO_8859_1));
    return !text.lookingAt()
        ? event
        : new QueryEvent(
            event.connectionId(),
            event.startTime(),
            event.durationSeconds(),
            event.database(),
            event.errorCode(),
            event.sqlMode(),
            event.clientCollation(),
            event.connectionCollation(),
            event.serverCollation(),
            event.utf8mb4Collation(),
            text.group(1).equals("1"),
            text.group(2),
            event.hasXid(),
            event.usesTemporaryTable(),
            event.accessedDatabases(),
            Base64.getUrlDecoder().decode(text.group(3)));
  }
}
