package io.schemalog.binlog.copy;

import static io.schemalog.sql.ddl.render.SqlText.quoteIdentifier;
import static io.schemalog.sql.ddl.render.SqlText.quoteString;
import static java.util.Objects.requireNonNull;

import io.schemalog.binlog.schema.ShownTexts;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.sql.ddl.text.TableText;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The tables of one online copy on the MySQL primary. They are in two databases of their own, so no
 * history, reader or router sees them, and the copy and its original can keep equal names for their
 * constraints. All of them replicate, so a copy continues on a promoted replica.
 *
 * @param database the followed database
 * @param token is different for each start from an empty table
 */
public record ShadowTable(MysqlSession session, String database, CopyPlan plan, String token) {
  /**
   * MySQL locks tables in the order of their databases' names. With a suffix, the original comes
   * first, as in its writers, so these cannot deadlock with the cut-over.
   */
  private static final String NEW_SUFFIX = "_schemalog_new";

  private static final String OLD_SUFFIX = "_schemalog_old";

  static final int MAX_DATABASE_LENGTH = 64 - NEW_SUFFIX.length();

  private static final Pattern CHECK_LINE = Pattern.compile("(?m)^  (CONSTRAINT .*?),?$");

  /** The last step that a copy has begun. */
  public enum Phase {
    CREATED,
    COPYING,
    VERIFYING,
    VERIFIED
  }

  /** {@code position} is that of {@link CopyTool#copyRows}, or the UUID of the verified server. */
  public record Progress(Phase phase, long rowCount, String position) {}

  public static String getShadowDatabase(String database) {
    return database + NEW_SUFFIX;
  }

  /** Returns the database of the shadow tables, and that of all other tables. */
  public static List<String> listDatabases(String database) {
    return List.of(database + NEW_SUFFIX, database + OLD_SUFFIX);
  }

  /**
   * Excludes the creation and the cleanup of other copies until the unlock, or the session's end.
   */
  public static void lockDatabases(MysqlSession session, String database) throws SQLException {
    if (!session.queryValue("SELECT GET_LOCK(?, 2)", database + NEW_SUFFIX).equals("1")) {
      throw new SQLTransientException("another session is using database " + database + NEW_SUFFIX);
    }
  }

  public void unlockDatabases() throws SQLException {
    var _ = session.queryValue("SELECT RELEASE_LOCK(?)", getDatabase());
  }

  /**
   * Replaces the shadow table with an empty one that has the original's definition and name, and
   * makes its database the default one. No trigger may write to it.
   *
   * @param cause why MySQL would block writes
   */
  public void createEmptyCopy(String cause) throws SQLException {
    String copy = formatTable(NEW_SUFFIX, plan.table());
    for (String name : listDatabases(database)) {
      // A table without a collation gets that of its database from CONVERT TO ... DEFAULT.
      session.execute(
          "CREATE DATABASE IF NOT EXISTS %s COLLATE %s"
              .formatted(
                  quoteIdentifier(name),
                  session.queryValue(
                      "SELECT default_collation_name FROM information_schema.schemata WHERE schema_name = ?",
                      database)));
    }
    session.execute("USE " + quoteIdentifier(getDatabase()));
    for (String table : List.of(copy, formatName(), formatTable(OLD_SUFFIX, plan.table()))) {
      session.execute("DROP TABLE IF EXISTS " + table);
    }
    session.execute("CREATE TABLE %s LIKE %s".formatted(copy, formatSource()));
    // LIKE gives each check a new name.
    String originalText = readText(database);
    for (List<String> check :
        session.queryRows(
            "SELECT constraint_name FROM information_schema.table_constraints WHERE table_schema = ? AND table_name = ? AND constraint_type = 'CHECK'",
            getDatabase(),
            plan.table())) {
      session.execute(
          "ALTER TABLE %s DROP CHECK %s".formatted(copy, quoteIdentifier(check.getFirst())));
    }
    for (String check :
        CHECK_LINE.matcher(originalText).results().map(line -> line.group(1)).toList()) {
      session.execute("ALTER TABLE %s ADD %s".formatted(copy, check));
    }
    if (!describeText(originalText).equals(describeText(readText(getDatabase())))) {
      throw CopyObstacles.createRefusal(plan, cause, "would not get the table's exact definition");
    }
  }

  /** Creates the other tables, once the shadow table has its new definition. */
  public void createProgress() throws SQLException {
    session.execute(
        "CREATE TABLE %s (connection_id BIGINT UNSIGNED PRIMARY KEY, number INT, message TEXT) ENGINE = InnoDB CHARACTER SET utf8mb4"
            .formatted(formatViolations()));
    session.execute(
        "CREATE TABLE %s (id INT PRIMARY KEY, phase TEXT, row_count BIGINT, position TEXT) ENGINE = InnoDB CHARACTER SET utf8mb4"
            .formatted(formatProgress()));
    saveProgress(new Progress(Phase.CREATED, 0, ""));
  }

  /** Returns null unless {@link #createProgress} has finished on this server. */
  public @Nullable Progress findProgress() throws SQLException {
    if (session
        .queryRows(
            "SELECT 1 FROM information_schema.tables WHERE table_schema = ? AND table_name = ?",
            database + OLD_SUFFIX,
            "progress_" + token)
        .isEmpty()) {
      return null;
    }
    return session.queryRows("SELECT phase, row_count, position FROM " + formatProgress()).stream()
        .map(row -> new Progress(Phase.valueOf(row.get(0)), Long.parseLong(row.get(1)), row.get(2)))
        .findFirst()
        .orElse(null);
  }

  public void saveProgress(Progress progress) throws SQLException {
    session.execute(
        "REPLACE INTO %s VALUES (1, '%s', %d, %s)"
            .formatted(
                formatProgress(),
                progress.phase(),
                progress.rowCount(),
                quoteString(progress.position())));
  }

  /** Throws an {@link SqlException} if a write has failed in the shadow table. */
  public void requireNoViolation() throws SQLException {
    List<List<String>> rows =
        session.queryRows("SELECT number, message FROM " + formatViolations() + " LIMIT 1");
    if (!rows.isEmpty()) {
      throw createFailure(
          "a write does not fit the new definition; MySQL error %s: %s"
              .formatted(rows.getFirst().getFirst(), rows.getFirst().getLast()));
    }
  }

  /** Keeps the copy from generating an id that was reserved, or whose row was deleted. */
  public void copyAutoIncrement() throws SQLException {
    long next = NonBlockingDdl.queryStatistic(session, database, plan.table(), "auto_increment");
    long copied =
        NonBlockingDdl.queryStatistic(session, getDatabase(), plan.newName(), "auto_increment");
    if (Long.compareUnsigned(next, copied) > 0
        && plan.target().columns().stream().anyMatch(column -> column.autoIncrement())) {
      session.execute(
          "ALTER TABLE %s AUTO_INCREMENT = %s"
              .formatted(formatName(), Long.toUnsignedString(next)));
    }
  }

  /** Drops the triggers of all copies of the table, which the caller has locked. */
  public void dropTriggers() throws SQLException {
    new CopyTriggers(this).dropTriggers();
  }

  public boolean hasTriggers() throws SQLException {
    return CopyTriggers.listNames(session, database, plan.table()).stream()
        .anyMatch(CopyTriggers::isOwn);
  }

  /** Returns the steps of the {@code RENAME TABLE} that replaces the original. */
  public String formatRenames() {
    return "%s TO %s, %s TO %s"
        .formatted(
            formatSource(),
            formatTable(OLD_SUFFIX, plan.table()),
            formatName(),
            formatTable("", plan.newName()));
  }

  /** Returns the tables that the cut-over locks. */
  public List<String> listLockedTables() {
    return List.of(formatSource(), formatName(), formatViolations());
  }

  public String formatSource() {
    return formatTable("", plan.table());
  }

  public String formatName() {
    return formatTable(NEW_SUFFIX, plan.newName());
  }

  SqlException createFailure(String reason) {
    return new SqlException(
        SqlError.ROLLOUT_STOPPED,
        "the online copy of table %s has failed, and the table is unchanged: %s"
            .formatted(plan.table(), reason));
  }

  String getDatabase() {
    return getShadowDatabase(database);
  }

  String formatViolations() {
    return formatTable(OLD_SUFFIX, "violations_" + token);
  }

  private String formatProgress() {
    return formatTable(OLD_SUFFIX, "progress_" + token);
  }

  private String formatTable(String databaseSuffix, String table) {
    return quoteIdentifier(database + databaseSuffix) + "." + quoteIdentifier(table);
  }

  /** Any {@code ALTER TABLE} makes MySQL spell out the system tablespace and some collations. */
  private static List<Object> describeText(String sql) {
    TableText text = new TableText(sql.replace(" /*!50100 TABLESPACE `innodb_system` */", ""));
    return List.of(text.getDefinition(), text.getStorageOptions());
  }

  private String readText(String tableDatabase) throws SQLException {
    return requireNonNull(
        new ShownTexts(session, tableDatabase).readTexts(List.of(plan.table())).get(plan.table()));
  }
}
