package io.schemalog.cli.adoption;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.protocol.cluster.MysqlSources;
import io.schemalog.router.forwarding.StatementSplitter;
import io.schemalog.router.session.mysql.RoutingPreview;
import io.schemalog.sql.parser.StatementDigest;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Follows connections of one general query log, and previews the statements of the application.
 * Used by one thread at a time.
 */
final class QueryLogReplay {
  /** MySQL logs no end for a connection that breaks. */
  private static final int MAX_CONNECTION_COUNT = 50_000;

  private static final int MAX_USE_BYTES = 1024;
  private static final Pattern LOGIN =
      Pattern.compile("(?s)(.*)@\\S* (?:as \\S+ )?on (.*?)(?: using [^`]*)?");
  private static final Pattern USE =
      Pattern.compile("(?is)\\s*(?:/\\*.*?\\*/\\s*)*USE\\b\\s*`?(.+?)`?[\\s;]*");

  /** MySQL logs this in place of the statement PREPARE, whose text follows as another entry. */
  private static final Pattern ELIDED_PREPARE = Pattern.compile("PREPARE .* FROM \\.\\.\\.");

  /** The state of one logged connection. What precedes the log is null. */
  private final class Session {
    final RoutingPreview.Connection connection = preview.new Connection();
    @Nullable String account;

    /** Empty if it has none. */
    @Nullable String database;

    /** MySQL logs a refused USE, and then its refusal. */
    @Nullable String databaseBeforeQuery;
  }

  private final MysqlSources sources;
  private final FleetSchema schema;
  private final RoutingPreview preview;
  private final ProgramStatements programStatements;
  private final ShapeReport report;
  private final Set<String> databases;

  /** Matches a table's qualifier. */
  private final Pattern qualifier;

  private final SequencedMap<Long, Session> sessions =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  QueryLogReplay(
      MysqlSources sources,
      FleetSchema schema,
      ProgramStatements programStatements,
      boolean isMultiMode,
      ShapeReport report) {
    this.sources = sources;
    this.schema = schema;
    this.preview = new RoutingPreview(sources.database(), sources.placement(), isMultiMode, schema);
    this.programStatements = programStatements;
    this.report = report;
    this.databases =
        schema.getDefaults().foldsTableNames()
            ? new TreeSet<>(String.CASE_INSENSITIVE_ORDER)
            : new HashSet<>();
    databases.add(sources.database());
    sources.shards().forEach(shard -> databases.add(shard.database()));
    this.qualifier =
        Pattern.compile(
            databases.stream()
                .map(Pattern::quote)
                .collect(joining("|", "(?<![\\w$.])(?:", ")[`\"]?\\s*\\.")));
  }

  void acceptEntry(GeneralLogReader.Entry entry, String file) {
    byte[] argument = entry.argument();
    if (argument == null) {
      report.addSkipped("of more than " + (GeneralLogReader.MAX_ARGUMENT_BYTES >> 20) + " MiB");
      return;
    }
    long id = entry.connectionId();
    switch (entry.command()) {
      case "Connect", "Change user" -> {
        sessions.remove(id);
        Matcher login = LOGIN.matcher(new String(argument, UTF_8));
        if (login.matches()) {
          getSession(id).account = login.group(1);
          getSession(id).database = login.group(2);
          getSession(id).databaseBeforeQuery = login.group(2);
        }
      }
      case "Quit" -> sessions.remove(id);
      case "Init DB" -> {
        Session session = getSession(id);
        String name = new String(argument, UTF_8);
        if (!name.startsWith("Access denied for user ")) {
          session.database = name;
        } else if (session.database == null || name.endsWith(" '" + session.database + "'")) {
          session.database = session.databaseBeforeQuery;
        }
        session.databaseBeforeQuery = session.database;
      }
      case "Reset Connection" -> getSession(id).connection.reset();
      // An execution is logged with its arguments in place, so its Prepare adds nothing.
      case "Query", "Execute" -> acceptQuery(getSession(id), argument, file, entry.lineNumber());
      default -> {}
    }
  }

  private Session getSession(long connectionId) {
    if (sessions.size() > MAX_CONNECTION_COUNT) {
      sessions.pollFirstEntry();
    }
    return sessions.computeIfAbsent(connectionId, _ -> new Session());
  }

  private void acceptQuery(Session session, byte[] sql, String file, long lineNumber) {
    // Under log_raw, an entry has all statements of a packet.
    StatementSplitter splitter = StatementSplitter.findSplitter(sql);
    do {
      byte[] statement;
      try {
        statement =
            splitter == null
                ? sql
                : splitter.readStatement(session.connection.getParser().dialect());
      } catch (SqlException _) {
        statement = sql;
        splitter = null;
      }
      acceptStatement(session, statement, file, lineNumber);
    } while (splitter != null && splitter.hasNext());
  }

  private void acceptStatement(Session session, byte[] sql, String file, long lineNumber) {
    String shortText = sql.length > MAX_USE_BYTES ? "" : new String(sql, UTF_8);
    Matcher use = USE.matcher(shortText);
    session.databaseBeforeQuery = session.database;
    if (use.matches()) {
      // No entry shows that a USE of an absent database has failed.
      String name = use.group(1).replace("``", "`");
      session.database = databases.contains(name) || schema.hasDatabase(name) ? name : null;
    }
    String cause = findSkipCause(session, sql);
    if (cause != null) {
      report.addSkipped(cause);
      return;
    }
    StatementDigest shape = session.connection.getParser().createDigest(sql, 0, sql.length);
    try {
      RoutingPreview.Route route =
          ELIDED_PREPARE.matcher(shortText).matches()
              ? RoutingPreview.Route.SESSION
              : session.connection.previewStatement(sql);
      report.addAccepted(shape, route, file, lineNumber);
    } catch (SqlException refusal) {
      if (refusal.error() == SqlError.NO_SUCH_TABLE) {
        report.addSkipped("on tables that the database does not have");
      } else {
        report.addRefused(shape, refusal, file, lineNumber);
      }
    }
  }

  private @Nullable String findSkipCause(Session session, byte[] sql) {
    String account = session.account;
    String database = session.database;
    if (account != null
        && (sources.accounts().isEmpty()
            ? account.equals(sources.user())
            : !sources.accounts().contains(account))) {
      return "of the account '" + account + "', which routers do not accept";
    } else if (database != null
        && !database.isEmpty()
        && !databases.contains(database)
        && !qualifier.matcher(new String(sql, UTF_8)).find()) {
      return "in the database '" + database + "'";
    }
    return programStatements.contains(sql) ? "inside triggers and stored functions" : null;
  }
}
