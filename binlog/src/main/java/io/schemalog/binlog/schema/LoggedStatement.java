package io.schemalog.binlog.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.agent.log.LogRecord.StatementAttempt;
import io.schemalog.binlog.event.CutOver;
import io.schemalog.binlog.event.GtidEvent;
import io.schemalog.binlog.event.QueryEvent;
import io.schemalog.binlog.source.Attempts;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.source.ScannedTables;
import io.schemalog.binlog.source.ServerFacts;
import io.schemalog.binlog.source.SourceContext;
import io.schemalog.binlog.source.UnfollowableException;
import io.schemalog.catalog.Collation;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.history.ChangeCheck;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.protocol.change.Gtid;
import io.schemalog.sql.ddl.AliasComment;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.ddl.LoggedSession;
import io.schemalog.sql.ddl.syntax.DdlParser;
import io.schemalog.sql.ddl.syntax.DdlStatement;
import io.schemalog.sql.parser.SqlDialect;
import io.schemalog.sql.parser.SqlLexer;
import io.schemalog.sql.parser.TableName;
import io.schemalog.sql.parser.Token;
import io.schemalog.sql.parser.TokenCursor;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A statement in the binary log, and its effect on the tracked database. */
public final class LoggedStatement {
  // Bits of sql_mode.
  private static final long REAL_AS_FLOAT = 1;
  private static final long PIPES_AS_CONCAT = 1 << 1;
  private static final long ANSI_QUOTES = 1 << 2;
  private static final long ANSI = 1 << 18;
  private static final long NO_BACKSLASH_ESCAPES = 1 << 20;
  private static final long STRICT_MODES = 3 << 21;
  private static final long HIGH_NOT_PRECEDENCE = 1 << 29;
  private static final long PAD_CHAR_TO_FULL_LENGTH = 1L << 31;
  private static final long TIME_TRUNCATE_FRACTIONAL = 1L << 32;

  private static final Set<String> VERBS = Set.of("CREATE", "ALTER", "DROP", "RENAME");
  private static final Set<String> MODIFIERS = Set.of("TEMPORARY", "UNIQUE", "FULLTEXT", "SPATIAL");

  /** Reserved words for what no statement on rows names. */
  private static final List<String> UNNAMED_OBJECTS =
      List.of("INDEX", "KEY", "PRIMARY", "FOREIGN", "CHECK", "CONSTRAINT", "PARTITION", "DEFAULT");

  /** The tokens of {@code ALTER TABLE database.name}. */
  private static final int ALTER_PREFIX_LENGTH = 5;

  private static final int MAX_QUOTED_LENGTH = 300;
  private static final Pattern GENERATED_TEXT =
      Pattern.compile(
          "\n\\)( /\\*.*\\*/)? START TRANSACTION|\\(\n  [`\"]?my_row_id[`\"]? bigint unsigned NOT NULL AUTO_INCREMENT /\\*!80023 INVISIBLE \\*/");

  /** The collation of the tracked database while it does not exist. */
  static final Collation ABSENT_DATABASE = new Collation("");

  private enum Subject {
    TABLE,
    /** MySQL logs such a statement with its subject as the default database. */
    DATABASE,
    /** Accounts, views, routines, triggers and maintenance; or rows, inside a transaction. */
    OTHER
  }

  private final String database;
  private final Gtid gtid;
  private final QueryEvent event;
  private final ServerFacts server;
  private final LoggedSession session;
  private final String sql;
  private final boolean isValidText;
  private final String verb;
  private final Subject subject;

  private final TableNames names;
  private final boolean isGenerated;
  private @Nullable DdlStatement parsedDdl;

  private ScannedTables scannedTables = ScannedTables.EMPTY;

  public LoggedStatement(String database, GtidEvent header, QueryEvent logged, ServerFacts server) {
    this.database = database;
    this.gtid = header.gtid();
    this.event = CutOver.unwrapEvent(logged);
    this.server = server;
    long mode = event.sqlMode();
    names = new TableNames(database, event.database(), server.foldsNames());
    isGenerated = isGenerated(event);
    session =
        new LoggedSession(
            event.database(),
            new SqlDialect(
                (mode & ANSI_QUOTES) != 0,
                !isGenerated && (mode & NO_BACKSLASH_ESCAPES) != 0,
                (mode & REAL_AS_FLOAT) != 0,
                (mode & PIPES_AS_CONCAT) != 0,
                !isGenerated && (mode & HIGH_NOT_PRECEDENCE) != 0,
                isGenerated
                    ? "utf8mb4"
                    : server.getCollation(event.connectionCollation()).charset(),
                header.version()),
            (mode & STRICT_MODES) != 0,
            (mode & TIME_TRUNCATE_FRACTIONAL) != 0,
            (mode & PAD_CHAR_TO_FULL_LENGTH) != 0,
            event.hasExplicitTimestampDefaults(),
            server.getCollation(event.utf8mb4Collation()),
            event.startTime(),
            new SessionServer(
                server, database, gtid.toString(), event.timeZone(), event.durationSeconds()));
    byte[] utf8 =
        isGenerated
            ? event.text()
            : server
                .getTextDecoder(server.getCollation(event.clientCollation()))
                .toUtf8(event.text());
    sql = new String(utf8, UTF_8);
    isValidText = Arrays.equals(sql.getBytes(UTF_8), utf8);
    SqlLexer lexer = session.dialect().createLexer(sql);
    verb = readWord(lexer);
    subject =
        verb.equals("TRUNCATE") || verb.equals("OPTIMIZE") || verb.equals("REPAIR")
            ? Subject.TABLE
            : VERBS.contains(verb) ? readSubject(lexer) : Subject.OTHER;
  }

  /** Returns whether the statement is table DDL, in any database. */
  public boolean isDdl() {
    return subject == Subject.TABLE;
  }

  public boolean mayRenameTables() {
    return isDdl() && (verb.equals("RENAME") || verb.equals("ALTER"));
  }

  /** Returns the name of {@code table} after {@code statements}, or null if none is known. */
  public static @Nullable String findNameAfter(String table, List<LoggedStatement> statements) {
    return TableTrace.create(table, statements).name();
  }

  public String abbreviate() {
    return sql.length() <= MAX_QUOTED_LENGTH ? sql : sql.substring(0, MAX_QUOTED_LENGTH) + "...";
  }

  /** Returns the statement's effect on the current tables of {@code history}, or null for none. */
  public @Nullable SchemaChange resolveChange(
      SchemaHistory history,
      SourceContext context,
      Attempts attempts,
      LogLookahead lookahead,
      RangeBounds bounds,
      CopyEvidence evidence)
      throws UnfollowableException {
    List<TableChange> changes = List.of();
    Set<Long> scannedTableIds = new HashSet<>();
    LoggedDdl ddl = createResolver(context.databaseCollation());
    // The connection of a cut-over also drops triggers.
    StatementAttempt attempt = isDdl() ? attempts.findOrigin(gtid, event) : null;
    if (dropsTrackedDatabase()) {
      changes =
          history.getVersionsAt(history.knownIndex()).entrySet().stream()
              .<TableChange>map(
                  table -> new TableChange.Drop(table.getKey(), table.getValue().index()))
              .toList();
    } else if (subject == Subject.TABLE
        && (mayNameTrackedTable() || renamesForeignParent(history))) {
      if (event.errorCode() != 0) {
        throw createUnreadable(
            "it failed with error " + event.errorCode() + " after taking effect in part");
      } else if (!isValidText
          && streamTokens().anyMatch(token -> token.value().contains("\uFFFD"))) {
        throw createUnreadable("it has bytes that are invalid in its character set");
      }
      UnloggedSettings.TextOrigin origin =
          !isGenerated
              ? UnloggedSettings.TextOrigin.CLIENT
              : (event.sqlMode() & ANSI) == 0
                  ? UnloggedSettings.TextOrigin.SERVER
                  : UnloggedSettings.TextOrigin.SERVER_WITHOUT_OPTIONS;
      boolean isAtomic = event.hasXid() || (isGenerated && sql.contains(" START TRANSACTION"));
      try {
        changes =
            !isAtomic
                    && new ConditionalCreation(this, history, lookahead)
                        .isSkipped(context.viewNames())
                ? List.of()
                : ddl.resolve(
                    StringLiterals.rewriteLiterals(
                        sql, server.getCollation(event.clientCollation()).charset(), session),
                    history,
                    new TableCopies(
                        gtid, session, lookahead, evidence, attempt != null, scannedTableIds),
                    bounds.areSmallBefore(gtid),
                    new UnloggedSettings(session, lookahead, origin, isAtomic));
      } catch (SqlException failure) {
        throw createUnreadable(String.valueOf(failure.getMessage()));
      }
    }

    if (!scannedTableIds.isEmpty()) {
      scannedTables =
          new ScannedTables(scannedTableIds, server.query(MysqlSession::queryExecutedSet));
    }
    String rolloutId = attempt == null ? null : attempt.rolloutId();
    String changeId = (attempt == null ? "" : attempt.changeId() + " ") + gtid.toChangeId();
    AliasComment aliases = attempt == null ? null : AliasComment.parse(sql);
    if (aliases != null) {
      changes = changes.stream().map(aliases::applyTo).toList();
    }
    String text = aliases == null ? sql : aliases.sql();
    SchemaChange change = new SchemaChange(changeId, text, rolloutId, changes);
    if (attempt != null && history.check(change) instanceof ChangeCheck.NoEffect) {
      // A rollout must not repeat a change of partitions or options, which no definition shows.
      changes = ddl.listNeutralChanges(sql, history);
      change =
          new SchemaChange(
              changeId,
              text,
              rolloutId,
              aliases == null ? changes : changes.stream().map(aliases::applyTo).toList());
    }
    return history.check(change) instanceof ChangeCheck.Applicable ? change : null;
  }

  /**
   * Returns why this statement-format write may have changed a tracked table, or null if it has
   * not.
   */
  public @Nullable String findTrackedWrite(SchemaHistory history, LogLookahead lookahead) {
    return new ForeignWrites(database, names, server)
        .findTrackedWrite(event.accessedDatabases(), this::createCursor, history, lookahead);
  }

  boolean dropsTrackedDatabase() {
    return subject == Subject.DATABASE && verb.equals("DROP") && names.isTrackedDatabase(null);
  }

  Gtid getGtid() {
    return gtid;
  }

  TableNames getTableNames() {
    return names;
  }

  int getTextLength() {
    return event.text().length;
  }

  DdlRules createRules(Collation databaseCollation) {
    return new DdlRules(true, 1, databaseCollation, session);
  }

  /** Returns whether the statement alters, renames or drops tables or triggers, in any database. */
  public boolean changesExistingTables() {
    return subject == Subject.TABLE
        ? VERBS.contains(verb)
            && (!verb.equals("CREATE")
                || streamTokens().limit(3).anyMatch(token -> token.matches("INDEX")))
        : verb.equals("DROP");
  }

  /** Returns whether a statement of {@link #changesExistingTables} may concern a tracked table. */
  public boolean mayChangeTrackedTables() {
    return subject == Subject.TABLE
        ? mayNameTrackedTable()
        : subject == Subject.DATABASE && names.isTrackedDatabase(null);
  }

  /**
   * Returns a superset of the tracked tables that lose their name or a column's, folded to lower
   * case, or null if that may be any table.
   */
  public @Nullable Set<String> listTablesLosingNames() {
    if (dropsTrackedDatabase() || (subject == Subject.TABLE && !isValidText)) {
      return null;
    }
    if (subject != Subject.TABLE || !mayNameTrackedTable()) {
      return Set.of();
    }
    List<Token> tokens = streamTokens().toList();
    boolean removesName = false;
    for (int index = 0; index < tokens.size() - 1; index++) {
      Token token = tokens.get(index);
      removesName |=
          token.matches("CHANGE")
              || ((token.matches("DROP") || token.matches("RENAME"))
                  && UNNAMED_OBJECTS.stream().noneMatch(tokens.get(index + 1)::matches));
    }
    return tokens.stream()
        .limit(!removesName ? 0 : verb.equals("ALTER") ? ALTER_PREFIX_LENGTH : tokens.size())
        .map(token -> TableName.foldCase(token.value()))
        .collect(Collectors.toSet());
  }

  /** Returns whether the statement may drop or rename an object of the database {@code name}. */
  boolean mayRemoveObject(String name) {
    return streamTokens().anyMatch(token -> token.matches("DROP") || token.matches("RENAME"))
        && (name.equalsIgnoreCase(event.database())
            || streamTokens().anyMatch(token -> token.value().equalsIgnoreCase(name)));
  }

  /** Returns null unless the statement is readable table DDL. */
  @Nullable DdlStatement findParsedDdl() {
    if (parsedDdl == null && subject == Subject.TABLE) {
      try {
        parsedDdl = DdlParser.parseStatement(createCursor());
      } catch (SqlException _) {
        return null;
      }
    }
    return parsedDdl;
  }

  /** Returns what {@link #resolveChange} has scanned. */
  public ScannedTables getScannedTables() {
    return scannedTables;
  }

  /** Returns the tracked database's default collation after the statement. */
  public Collation resolveDatabaseCollation(Collation current) {
    if (subject != Subject.DATABASE || !names.isTrackedDatabase(null)) {
      return current;
    }
    return switch (verb) {
      case "ALTER" -> createResolver(current).resolveDatabaseCollation(sql);
      case "DROP" -> ABSENT_DATABASE;
      // IF NOT EXISTS is logged although the database exists.
      default ->
          current.equals(ABSENT_DATABASE)
              ? createResolver(server.getCollation(event.serverCollation()))
                  .resolveDatabaseCollation(sql)
              : current;
    };
  }

  /**
   * For {@code CREATE TABLE ... SELECT}, {@code LIKE} a temporary table, and a generated primary
   * key, the server logs the text of {@code SHOW CREATE TABLE}, which is in UTF-8 and has backslash
   * escapes in any session.
   */
  private static boolean isGenerated(QueryEvent event) {
    String text = new String(event.text(), UTF_8);
    return text.startsWith("CREATE TABLE ")
        && text.contains(" (\n  ")
        && (event.usesTemporaryTable() || GENERATED_TEXT.matcher(text).find());
  }

  private static Subject readSubject(SqlLexer lexer) {
    String word = readWord(lexer);
    if (MODIFIERS.contains(word)) {
      word = readWord(lexer);
    }
    return switch (word) {
      case "TABLE", "TABLES", "INDEX" -> Subject.TABLE;
      case "DATABASE", "SCHEMA" -> Subject.DATABASE;
      default -> Subject.OTHER;
    };
  }

  /** DDL that cannot concern the tracked database is not parsed, so that it cannot stop a shard. */
  private boolean mayNameTrackedTable() {
    return names.isTrackedDatabase(null)
        || streamTokens().anyMatch(token -> names.isTrackedDatabase(token.value()));
  }

  private boolean renamesForeignParent(SchemaHistory history) {
    if (!mayRenameTables() || !isValidText || event.errorCode() != 0) {
      return false;
    }
    return ForeignKeyReferences.listKeys(history).stream()
        .filter(key -> key.parent().database() != null)
        .anyMatch(key -> {
          ForeignParents parents = ForeignParents.findEffect(findParsedDdl(), names);
          return parents != null && !parents.mapKey(key).equals(key);
        });
  }

  TokenCursor createCursor() {
    return new TokenCursor(sql, session.dialect());
  }

  Stream<Token> streamTokens() {
    return Stream.generate(session.dialect().createLexer(sql)::readToken)
        .takeWhile(token -> token.kind() != Token.Kind.END);
  }

  private LoggedDdl createResolver(Collation databaseCollation) {
    return new LoggedDdl(database, server.foldsNames(), databaseCollation, session);
  }

  private static String readWord(SqlLexer lexer) {
    Token token = lexer.readToken();
    return token.kind() == Token.Kind.WORD ? token.value().toUpperCase(Locale.ROOT) : "";
  }

  private UnfollowableException createUnreadable(String reason) {
    return new UnfollowableException("its DDL is unreadable (" + reason + "): " + abbreviate());
  }
}
