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

  /** The result of {@link Server#scanRows}. */
  public enum RowScan {
    /** The table has more rows than the statement had time to copy. */
    NOT_COPIED,
    /** A later transaction may have removed a matching row before the scan. */
    NO_MATCH,
    MAY_MATCH
  }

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

    /**
     * Looks in {@code table} for a row that satisfies {@code condition}, the effect of a copy.
     *
     * @param replicaCondition matches also the rows that a copy would change, so that a replica can
     *     answer while the table is locked; empty if there is none
     * @param insertedRowCount at least the rows that the table has gained since the statement
     */
    RowScan scanRows(
        String table, String condition, String replicaCondition, long insertedRowCount);

    /** Returns whether MySQL resolves two expressions over {@code columns} to the same one. */
    boolean isSameExpression(String first, String second, List<Column> columns);

    /** Returns false for an engine that MySQL replaces, without {@code NO_ENGINE_SUBSTITUTION}. */
    boolean hasEngine(String name);

    /** Returns the global {@code old_alter_table}. */
    boolean copiesByDefault();

    /** Returns the global {@code default_storage_engine}. */
    String getDefaultEngine();

    /** Returns whether {@code name} is that of a view now. */
    boolean isView(String name);
  }
}
