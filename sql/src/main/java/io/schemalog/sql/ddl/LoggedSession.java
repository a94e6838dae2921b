package io.schemalog.sql.ddl;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.Column;
import io.schemalog.sql.parser.SqlDialect;
import java.time.Instant;
import java.time.LocalDateTime;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The MySQL session that executed a statement, as the binary log records it.
 *
 * @param database the default database
 * @param isStrict whether {@code sql_mode} refuses what it would otherwise truncate
 * @param truncatesFractions whether it has {@code TIME_TRUNCATE_FRACTIONAL}
 * @param padsChars whether it has {@code PAD_CHAR_TO_FULL_LENGTH}
 * @param hasExplicitTimestampDefaults {@code explicit_defaults_for_timestamp}
 * @param utf8mb4Collation {@code default_collation_for_utf8mb4}
 * @param startTime the value of {@code CURRENT_TIMESTAMP}
 */
public record LoggedSession(
    @Nullable String database,
    SqlDialect dialect,
    boolean isStrict,
    boolean truncatesFractions,
    boolean padsChars,
    boolean hasExplicitTimestampDefaults,
    Collation utf8mb4Collation,
    Instant startTime,
    Server server) {

  /** What only the server that executed the statement can tell. Calls may block. */
  public interface Server {
    /** Converts a time in the session's time zone. */
    LocalDateTime toUtc(LocalDateTime sessionTime);

    LocalDateTime toSessionTime(LocalDateTime utcTime);

    /** Returns whether the session's time zone is UTC, or did not affect the statement. */
    boolean isUtc();

    /** Returns whether the statement read the session's time zone. */
    boolean usesTimeZone();

    /** Returns {@code text} with a question mark for each character that {@code charset} lacks. */
    String storeText(String text, String charset);

    /** Returns the text that {@code bytes} encode in {@code charset}. */
    String decodeText(byte[] bytes, String charset);

    /** Returns the bytes of {@code text} in {@code charset}. */
    byte[] encodeText(String text, String charset);

    /** Returns the standard spelling of the date or datetime {@code text}, or else {@code text}. */
    String normalizeDateTime(String text);

    /** Returns false only if a complete scan finds no row that satisfies {@code condition}. */
    boolean mayHaveRow(String table, String condition);

    /** Returns whether MySQL resolves two expressions over {@code columns} to the same one. */
    boolean isSameExpression(String first, String second, List<Column> columns);

    /** Returns false for an engine that MySQL replaces, without {@code NO_ENGINE_SUBSTITUTION}. */
    boolean hasEngine(String name);

    /** Returns the global {@code default_storage_engine}. */
    String getDefaultEngine();
  }
}
