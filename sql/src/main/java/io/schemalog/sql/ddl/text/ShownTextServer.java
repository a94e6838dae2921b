package io.schemalog.sql.ddl.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.Column;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.ddl.LoggedSession;
import io.schemalog.sql.parser.SqlDialect;
import java.nio.charset.Charset;
import java.time.Instant;
import java.time.LocalDateTime;
import java.util.List;

/**
 * Stands for the server that has shown a {@link TableText} in UTC. It has accepted and converted
 * everything in that text already, so the resolver must neither refuse nor convert anything.
 */
final class ShownTextServer implements LoggedSession.Server {
  static final DdlRules RULES =
      new DdlRules(
          /* isOffline= */ true,
          /* shardCount= */ 1,
          Collation.SERVER_DEFAULT,
          new LoggedSession(
              null,
              SqlDialect.DEFAULT,
              /* isStrict= */ true,
              /* truncatesFractions= */ false,
              /* padsChars= */ false,
              /* hasExplicitTimestampDefaults= */ true,
              Collation.SERVER_DEFAULT,
              Instant.EPOCH,
              new ShownTextServer()));

  private ShownTextServer() {}

  @Override
  public LocalDateTime toUtc(LocalDateTime sessionTime) {
    return sessionTime;
  }

  @Override
  public LocalDateTime toSessionTime(LocalDateTime utcTime) {
    return utcTime;
  }

  @Override
  public boolean isUtc() {
    return true;
  }

  @Override
  public boolean usesTimeZone() {
    return false;
  }

  @Override
  public String storeText(String text, String charset) {
    return text;
  }

  /** Only a gb18030 default with a character that utf8mb3 lacks is shown as such bytes. */
  @Override
  public String decodeText(byte[] bytes, String charset) {
    return new String(bytes, Charset.forName("GB18030"));
  }

  @Override
  public byte[] encodeText(String text, String charset) {
    return text.getBytes(UTF_8);
  }

  @Override
  public String normalizeDateTime(String text) {
    return text;
  }

  @Override
  public boolean mayHaveRow(String table, String condition) {
    return false;
  }

  @Override
  public boolean isSameExpression(String first, String second, List<Column> columns) {
    return first.equals(second);
  }

  @Override
  public boolean hasEngine(String name) {
    return true;
  }

  @Override
  public String getDefaultEngine() {
    return "INNODB";
  }
}
