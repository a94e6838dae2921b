package io.schemalog.mysqlquery.pool;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.mysql.query.VariableSql;
import io.schemalog.sql.parser.ReservedWords;
import io.schemalog.sql.routing.RoutineBody;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Follows names through the triggers, views and routines that MySQL has shown. {@code
 * information_schema} drops the escapes of a body's strings, so a word counts wherever it appears.
 */
final class ProgramWalk {
  /**
   * With the names as the outer table, MySQL finds each by an index. Online copies use no state.
   */
  private static final String QUERY =
      """
      WITH n (db, name) AS (VALUES <names>)
      SELECT n.*, 'trigger' AS kind, CAST(action_statement AS BINARY) AS body
        FROM n STRAIGHT_JOIN information_schema.triggers
        WHERE event_object_schema = n.db AND event_object_table = n.name
          AND INSTR(trigger_name, 'pt_osc_schemalog_') <> 1
      UNION ALL SELECT n.*, LOWER(routine_type), CAST(routine_definition AS BINARY)
        FROM n STRAIGHT_JOIN information_schema.routines
        WHERE routine_schema = n.db AND routine_name = n.name
      UNION ALL SELECT n.*, 'view', CAST(view_definition AS BINARY)
        FROM n STRAIGHT_JOIN information_schema.views
        WHERE table_schema = n.db AND table_name = n.name
      UNION ALL SELECT n.*, 'table', NULL FROM n STRAIGHT_JOIN information_schema.tables
        WHERE table_schema = n.db AND table_name = n.name AND engine <> 'InnoDB'
      <any table> LIMIT 1000000\
      """;

  /** Stands for what computed SQL can name. No object of MySQL's has an empty name. */
  private static final Name ANY_TABLE = new Name("", "");

  private static final String ANY_TABLE_QUERY =
      """
      UNION ALL (SELECT '', '', 'table', CAST(CONCAT(table_schema, '.', table_name) AS BINARY)
        FROM information_schema.tables WHERE engine <> 'InnoDB'
          AND table_schema NOT IN ('information_schema', 'mysql', 'performance_schema', 'sys') LIMIT 1)\
      """;

  private static final Set<String> SYSTEM_DATABASES =
      Set.of("information_schema", "mysql", "performance_schema", "sys");

  private static final String NAME =
      "((?<![\\w$\\P{ASCII}])[\\w$\\P{ASCII}]{1,64}+|`(?:[^`]|``){1,64}+`|\"[^\"]{1,64}+\")";

  /** The matches overlap, since a quote may also be the end of a name or be inside a string. */
  private static final Pattern REFERENCE =
      Pattern.compile("(?=" + NAME + "(?:\\s*+\\.\\s*+" + NAME + ")?)");

  private static final String SEPARATOR = "(?:\\s|/\\*.*?\\*/|(?:--|#)[^\\n]*+)*+";

  private static final Pattern COMPUTED_SQL =
      Pattern.compile(String.join(SEPARATOR, "(?is)(?<![a-z_])PREPARE\\b", NAME, "FROM", "@"));

  private static final Pattern VARIABLE =
      Pattern.compile("(?<!@)@(?=([\\w.$]{1,64})|([`'\"])([ -~]{0,63}?[!-~])\\2)");

  private static final Pattern WRITE =
      Pattern.compile("(?i)(?<![a-z_])(UPDATE|DELETE|(INSERT|REPLACE|TRUNCATE)(?!\\s*\\())\\b");

  private static final Pattern CONNECTION_USE =
      Pattern.compile(
          "(?i)(?<![a-z_])(GET_LOCK(?=\\s*\\()|CREATE\\s+TEMPORARY\\s+TABLE)|(?<![\\w'\"])@`?[\\w.$]*\\P{ASCII}");

  /** With the pattern of a variable, matches a statement that only assigns it. */
  private static final String ASSIGNMENT =
      "(?is)(?!.*<name>.*<name>).*(<name>\\s*:=|(\\bSET|,)\\s*<name>\\s*=|\\bINTO\\b[^(]*<name>).*";

  /** Likewise, one that replaces its NULL and assigns the result to it. */
  private static final String UPDATE =
      """
      (?is).*((<name>\\s*:=|(\\bSET|,)\\s*<name>\\s*=).*\\b(IFNULL|COALESCE|IF|CASE)\\b.*<name>\
      |\\b(IFNULL|COALESCE)\\s*\\(\\s*<name>.*\\bINTO\\b.*<name>).*\
      """;

  /** The name of a table, view or routine. */
  record Name(String database, String name) {}

  private record Visit(Name name, boolean isWritten) {}

  /** All the names that the result depends on. */
  final Set<Name> names = new LinkedHashSet<>();

  private final Map<Name, List<Map<String, String>>> rowsByName;
  private final List<Name> roots;
  private final ShardDatabase shard;
  private final String account;
  private final Set<Visit> visits = new HashSet<>();
  private final Queue<Visit> queue = new ArrayDeque<>();
  private final Set<String> variables = new LinkedHashSet<>();
  private final Set<String> earlyReadVariables = new HashSet<>();
  private final Set<String> updatedVariables = new HashSet<>();
  private @Nullable String connectionUse;
  private @Nullable String refusal;
  private boolean hasProgram;
  private boolean hasWritingProgram;
  private boolean namesView;
  private RoutineBody calledRoutines = RoutineBody.PURE;

  /** {@code rows} answer {@link #formatQuery} for {@code account}. */
  ProgramWalk(
      ShardDatabase shard,
      List<Name> roots,
      boolean isWrite,
      List<Map<String, String>> rows,
      String account) {
    this.roots = roots;
    this.shard = shard;
    this.account = account;
    this.rowsByName =
        rows.stream()
            .collect(
                groupingBy(
                    row -> new Name(row.getOrDefault("db", ""), row.getOrDefault("name", ""))));
    roots.forEach(root -> addVisit(root, isWrite));
    while (!queue.isEmpty()) {
      Visit visit = queue.remove();
      for (Map<String, String> row : rowsByName.getOrDefault(visit.name, List.of())) {
        visitObject(visit, row.getOrDefault("kind", ""), row.getOrDefault("body", ""));
      }
    }
  }

  static String formatQuery(Set<Name> names) {
    return QUERY
        .replace("<any table>", names.contains(ANY_TABLE) ? ANY_TABLE_QUERY : "")
        .replace(
            "<names>",
            names.stream()
                .map(name ->
                    "ROW(%s, %s)".formatted(formatName(name.database), formatName(name.name)))
                .collect(joining(", ")));
  }

  /** Throws error 1235 if the statement must not run. */
  StoredPrograms getPrograms() {
    if (refusal != null || variables.size() > VariableSql.MAX_COUNT) {
      throw new SqlException(
          SqlError.NOT_SUPPORTED,
          refusal != null
              ? refusal
              : "The statement's stored programs name over %d user variables"
                  .formatted(VariableSql.MAX_COUNT));
    }
    return new StoredPrograms(
        hasProgram,
        variables,
        earlyReadVariables,
        updatedVariables,
        connectionUse,
        calledRoutines,
        namesView && hasWritingProgram);
  }

  private void visitObject(Visit visit, String kind, String body) {
    String name = visit.name.name;
    if (visit.name.equals(ANY_TABLE)) {
      refusal =
          "A procedure computes the text of a PREPARE, which can name any table. "
              + Pin.describeEngineRefusal(body);
    } else if (kind.equals("table")) {
      refusal = visit.isWritten ? Pin.describeEngineRefusal(name) : refusal;
    } else if (body.isEmpty()) {
      refusal =
          "The %s '%s' is not visible; GRANT SHOW VIEW, SHOW_ROUTINE ON *.* and SELECT ON `%s`.* to %s"
              .formatted(kind, name, visit.name.database, account);
    } else if (kind.equals("view")) {
      namesView |= roots.contains(visit.name);
      addReferences(visit.name.database, body, visit.isWritten);
    } else if (kind.equals("trigger") ? visit.isWritten : addRoutine(visit.name, body)) {
      boolean mayWrite = WRITE.matcher(body).find();
      hasProgram = true;
      hasWritingProgram |= mayWrite;
      addReferences(visit.name.database, body, mayWrite);
      addVariables(body, kind.equals("procedure"));
      if (kind.equals("procedure") && COMPUTED_SQL.matcher(body).find()) {
        addComputedSql(name);
      }
      CONNECTION_USE
          .matcher(body)
          .results()
          .findFirst()
          .ifPresent(use ->
              connectionUse =
                  "%s '%s' has %s"
                      .formatted(
                          kind.equals("trigger") ? "a trigger of" : "the " + kind,
                          name,
                          use.group(1) == null ? "a non-ASCII variable name" : use.group(1)));
    }
  }

  /** Returns false if the routine only computes a value. */
  private boolean addRoutine(Name name, String body) {
    RoutineBody routine = RoutineBody.analyze(body);
    if (roots.contains(name)) {
      calledRoutines = calledRoutines.combine(routine);
    }
    return !routine.equals(RoutineBody.PURE);
  }

  private void addComputedSql(String procedure) {
    if (shard.sharesServers()) {
      refusal =
          "The procedure '%s' computes the text of a PREPARE, which can name the database of another shard on the same servers; prepare a literal text"
              .formatted(procedure);
    } else {
      addVisit(ANY_TABLE, /* isWritten= */ true);
    }
  }

  private void addReferences(String database, String body, boolean isWritten) {
    for (MatchResult reference : REFERENCE.matcher(body).results().toList()) {
      String first = unquote(reference.group(1));
      if (!ReservedWords.isReserved(reference.group(1))) {
        addVisit(new Name(database, first), isWritten);
      }
      if (reference.group(2) != null
          && shard.isOtherShard(first)
          && !isColumnReference(body, reference)) {
        refusal =
            "A trigger, view or routine of the statement uses %s.%s, which is in another shard's database"
                .formatted(first, unquote(reference.group(2)));
      } else if (reference.group(2) != null && !SYSTEM_DATABASES.contains(first)) {
        addVisit(new Name(first, unquote(reference.group(2))), isWritten);
      }
    }
  }

  /** A table can have the name of another shard's database, as that which clients use. */
  private boolean isColumnReference(String body, MatchResult reference) {
    return (reference.start() > 0 && body.charAt(reference.start() - 1) == '.')
        || (shard.history.apply(unquote(reference.group(1))) != null
            && shard.history.apply(unquote(reference.group(2))) == null);
  }

  private void addVariables(String body, boolean isProcedure) {
    Set<String> seen = new HashSet<>();
    for (MatchResult match : VARIABLE.matcher(body).results().toList()) {
      String variable = match.group(match.group(1) == null ? 3 : 1).toLowerCase(Locale.ROOT);
      variables.add(variable);
      if (seen.add(variable)) {
        int end = body.indexOf(';', match.start());
        String statement =
            body.substring(body.lastIndexOf(';', match.start()) + 1, end < 0 ? body.length() : end);
        String name = "@[`'\"]?" + Pattern.quote(variable) + "(?![\\w.$])[`'\"]?";
        if (statement.matches(UPDATE.replace("<name>", name))) {
          updatedVariables.add(variable);
          earlyReadVariables.add(variable);
        } else if (isProcedure && !statement.matches(ASSIGNMENT.replace("<name>", name))) {
          earlyReadVariables.add(variable);
        }
      }
    }
  }

  private void addVisit(Name name, boolean isWritten) {
    Visit visit = new Visit(name, isWritten);
    // No name of MySQL's has a character that utf8mb3 lacks.
    if ((name.database + name.name).chars().noneMatch(unit -> Character.isSurrogate((char) unit))
        && visits.add(visit)) {
      names.add(name);
      queue.add(visit);
    }
  }

  private static String unquote(String name) {
    return name.startsWith("`") || name.startsWith("\"")
        ? name.substring(1, name.length() - 1).replace("``", "`")
        : name;
  }

  private static String formatName(String name) {
    return "_utf8mb3 X'" + HexFormat.of().formatHex(name.getBytes(UTF_8)) + "'";
  }
}
