package io.schemalog.mysqlquery.pool;

import static io.schemalog.sql.ddl.render.SqlText.quoteIdentifier;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.placement.PlacementRule;
import io.schemalog.mysqlquery.connection.MysqlChannel;
import io.schemalog.mysqlquery.connection.Reply;
import io.schemalog.protocol.cluster.MysqlSources;
import io.schemalog.sql.parser.SqlDialect;
import io.schemalog.sql.routing.ShardingKey;
import io.schemalog.sql.routing.TriggerBody;
import io.schemalog.sql.routing.TriggerCheck;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads and checks the triggers and cascades that a write to one table can reach. */
public final class SideEffectWalk {
  /** These copy each row into the table's own online copy, on the same shard. */
  private static final String ONLINE_COPY_PREFIX = "pt_osc_";

  /** Begins or ends a string, a quoted name or a comment. */
  private static final Pattern DELIMITER = Pattern.compile("['\"`#]|--|/\\*|\\*/");

  private static final String COLUMN_QUERY =
      """
      SELECT column_name AS name, (SELECT engine FROM information_schema.tables
        WHERE table_schema = %1$s AND table_name = %2$s) AS engine FROM information_schema.columns
      WHERE table_schema = %1$s AND table_name = %2$s ORDER BY ordinal_position LIMIT 10000\
      """;

  private static final String TRIGGER_QUERY =
      """
      SELECT trigger_name AS name, action_statement AS body, sql_mode AS mode
      FROM information_schema.triggers
      WHERE event_object_schema = %1$s AND event_object_table = %2$s LIMIT 10000\
      """;

  /** One row for each column of each foreign key that has an action and refers to the table. */
  private static final String CASCADE_QUERY =
      """
      SELECT k.table_name AS child, k.constraint_name AS name, k.column_name AS child_column,
        k.referenced_column_name AS parent_column, r.update_rule = 'CASCADE' AS copies_value,
        'SET NULL' IN (r.update_rule, r.delete_rule) AS sets_null
      FROM information_schema.referential_constraints AS r
        JOIN information_schema.key_column_usage AS k USING (table_name, constraint_name)
      WHERE r.constraint_schema = %1$s AND r.unique_constraint_schema = %1$s
        AND k.table_schema = %1$s AND r.referenced_table_name = %2$s
        AND k.referenced_table_name = %2$s
        AND (r.update_rule IN ('CASCADE', 'SET NULL') OR r.delete_rule IN ('CASCADE', 'SET NULL'))
      LIMIT 100000\
      """;

  /** What MySQL shows of one table. */
  private record Facts(
      List<String> columnNames,
      Map<String, TriggerBody> triggers,
      List<CascadeCheck.KeyColumn> cascades) {}

  /** Runs a query, and returns each row by its labels, without NULL values. */
  @FunctionalInterface
  public interface RowReader<E extends Exception> {
    List<Map<String, String>> readRows(String sql) throws E;
  }

  private final MysqlSources sources;

  /** The shard's name for it. */
  private final String database;

  private final Function<String, @Nullable TableDefinition> history;
  private final List<String> tables = new ArrayList<>();
  private final Map<String, Facts> factsByTable = new LinkedHashMap<>();
  private final Map<String, TableDefinition> savedDefinitions = new HashMap<>();
  private boolean hasOwnTriggers;

  SideEffectWalk(
      MysqlSources sources, String database, Function<String, @Nullable TableDefinition> history) {
    this.database = database;
    this.sources = sources;
    this.history = history;
  }

  /** Walks from {@code table} with blocking queries. Every refusal is the result's escape. */
  public static <E extends Exception> SideEffects inspectTable(
      String table,
      MysqlSources sources,
      String database,
      Function<String, @Nullable TableDefinition> definitions,
      RowReader<E> reader)
      throws E {
    SideEffectWalk walk = new SideEffectWalk(sources, database, definitions);
    walk.tables.add(table);
    try {
      while (walk.factsByTable.size() < walk.tables.size()) {
        String next = walk.tables.get(walk.factsByTable.size());
        List<Map<String, String>> columns = reader.readRows(walk.formatQuery(COLUMN_QUERY, next));
        if (hasOtherEngine(columns)) {
          return walk.createEffects(Pin.describeEngineRefusal(next));
        }
        List<Map<String, String>> triggers = new ArrayList<>();
        for (Map<String, String> trigger : reader.readRows(walk.formatQuery(TRIGGER_QUERY, next))) {
          triggers.add(
              hasQuotes(trigger)
                  ? replaceBody(trigger, reader.readRows(walk.formatShowCreate(trigger)))
                  : trigger);
        }
        walk.addFacts(
            next, columns, triggers, reader.readRows(walk.formatQuery(CASCADE_QUERY, next)));
      }
      walk.factsByTable.forEach(walk::checkTable);
      return walk.createEffects(null);
    } catch (SqlException refusal) {
      return walk.createEffects(refusal.getMessage());
    }
  }

  /** Fails with error 9001 if the history trails a reached table. */
  void start(
      MysqlChannel channel,
      String table,
      Consumer<SideEffects> onChecked,
      Consumer<Exception> onFailure) {
    tables.add(table);
    readNextTable(channel, onChecked, onFailure);
  }

  private void readNextTable(
      MysqlChannel channel, Consumer<SideEffects> onChecked, Consumer<Exception> onFailure) {
    String table = tables.get(factsByTable.size());
    Reply columns = channel.sendQuery(formatQuery(COLUMN_QUERY, table), _ -> {});
    Reply triggers = channel.sendQuery(formatQuery(TRIGGER_QUERY, table), _ -> {});
    channel.sendQuery(
        formatQuery(CASCADE_QUERY, table),
        cascades ->
            readExactBodies(
                channel,
                triggers,
                onFailure,
                exactTriggers -> {
                  String escape = null;
                  try {
                    if (hasOtherEngine(readRows(columns))) {
                      // Not an escape, since MySQL refuses a sentinel that locks tables of both
                      // kinds.
                      onFailure.accept(
                          new SqlException(
                              SqlError.NOT_SUPPORTED, Pin.describeEngineRefusal(table)));
                      return;
                    }
                    addFacts(table, readRows(columns), exactTriggers, readRows(cascades));
                    if (factsByTable.size() < tables.size()) {
                      readNextTable(channel, onChecked, onFailure);
                      return;
                    }
                    factsByTable.forEach(this::checkTable);
                  } catch (IOException | SqlException e) {
                    if (!(e instanceof SqlException refusal) || refusal.error().isRetryable()) {
                      onFailure.accept(e);
                      return;
                    }
                    escape = refusal.getMessage();
                  }
                  onChecked.accept(createEffects(escape));
                }));
    channel.flush();
  }

  private void readExactBodies(
      MysqlChannel channel,
      Reply listed,
      Consumer<Exception> onFailure,
      Consumer<List<Map<String, String>>> onRead) {
    try {
      readExactBodies(channel, new ArrayList<>(readRows(listed)), 0, onFailure, onRead);
    } catch (IOException e) {
      onFailure.accept(e);
    }
  }

  /** Replaces the bodies that have quotes in {@code triggers}, from {@code startIndex}. */
  private void readExactBodies(
      MysqlChannel channel,
      List<Map<String, String>> triggers,
      int startIndex,
      Consumer<Exception> onFailure,
      Consumer<List<Map<String, String>>> onRead) {
    for (int index = startIndex; index < triggers.size(); index++) {
      Map<String, String> trigger = triggers.get(index);
      if (hasQuotes(trigger)) {
        int quotingIndex = index;
        channel.sendQuery(
            formatShowCreate(trigger),
            shown -> {
              try {
                triggers.set(quotingIndex, replaceBody(trigger, readRows(shown)));
              } catch (IOException | SqlException e) {
                onFailure.accept(e);
                return;
              }
              readExactBodies(channel, triggers, quotingIndex + 1, onFailure, onRead);
            });
        channel.flush();
        return;
      }
    }
    onRead.accept(triggers);
  }

  /** {@code information_schema} drops the escapes of strings, and so shows other boundaries. */
  private static boolean hasQuotes(Map<String, String> trigger) {
    String body = trigger.getOrDefault("body", "");
    return !trigger.getOrDefault("name", "").startsWith(ONLINE_COPY_PREFIX)
        && (body.contains("'") || body.contains("\""));
  }

  private String formatShowCreate(Map<String, String> trigger) {
    return "SHOW CREATE TRIGGER %s.%s"
        .formatted(quoteIdentifier(database), quoteIdentifier(trigger.getOrDefault("name", "")));
  }

  private static Map<String, String> replaceBody(
      Map<String, String> trigger, List<Map<String, String>> shown) {
    Map<String, String> exact = new HashMap<>(trigger);
    String statement = shown.getFirst().getOrDefault("SQL Original Statement", "");
    exact.put("mode", shown.getFirst().getOrDefault("sql_mode", ""));
    exact.put("body", TriggerBody.removeHeader(statement, createDialect(exact)));
    return exact;
  }

  private static boolean hasOtherEngine(List<Map<String, String>> columns) {
    return columns.stream().anyMatch(row -> !row.getOrDefault("engine", "InnoDB").equals("InnoDB"));
  }

  private SideEffects createEffects(@Nullable String escape) {
    return new SideEffects(
        tables.stream().skip(1).sorted().toList(),
        Map.copyOf(savedDefinitions),
        escape,
        hasOwnTriggers,
        hasTriggerOnReferenceRows(),
        sources.placement().findRule(tables.getFirst()) instanceof PlacementRule.Reference);
  }

  private boolean hasTriggerOnReferenceRows() {
    return factsByTable.values().stream()
        .flatMap(facts -> facts.triggers.values().stream())
        .flatMap(body -> body.statements().stream())
        .flatMap(statement -> statement.tables().stream())
        .anyMatch(
            used -> sources.placement().findRule(used.name()) instanceof PlacementRule.Reference);
  }

  private String formatQuery(String template, String table) {
    return template.formatted(formatName(database), formatName(table));
  }

  private void addFacts(
      String table,
      List<Map<String, String>> columns,
      List<Map<String, String>> triggers,
      List<Map<String, String>> cascades) {
    Facts facts =
        new Facts(
            columns.stream().map(row -> row.getOrDefault("name", "")).toList(),
            new LinkedHashMap<>(),
            cascades.stream().map(SideEffectWalk::readKeyColumn).toList());
    factsByTable.put(table, facts);
    facts.cascades.forEach(column -> addTable(column.child()));
    for (Map<String, String> trigger : triggers) {
      String name = trigger.getOrDefault("name", "");
      if (!name.startsWith(ONLINE_COPY_PREFIX)) {
        hasOwnTriggers |= table.equals(tables.getFirst());
        try {
          TriggerBody body =
              TriggerBody.parse(trigger.getOrDefault("body", ""), createDialect(trigger));
          facts.triggers.put(name, body);
          body.statements()
              .forEach(statement -> statement.tables().forEach(used -> addTable(used.name())));
        } catch (SqlException e) {
          throw createRefusal("the trigger " + name, e);
        }
      }
    }
  }

  private void addTable(String table) {
    if (!tables.contains(table)) {
      tables.add(table);
    }
  }

  private void checkTable(String table, Facts facts) {
    facts.triggers.forEach((name, body) -> {
      try {
        new TriggerCheck(sources.database(), sources.placement(), this::findDefinition)
            .checkTrigger(table, body);
      } catch (SqlException e) {
        throw createRefusal("the trigger " + name, e);
      }
    });
    for (CascadeCheck.KeyColumn column : facts.cascades) {
      try {
        if (new CascadeCheck(sources.placement(), this::findDefinition).escapes(table, column)) {
          throw new SqlException(
              SqlError.NOT_SUPPORTED,
              "it could move rows of table '%s', or change only one of their copies"
                  .formatted(column.child()));
        }
      } catch (SqlException e) {
        throw createRefusal("the foreign key " + column.keyName(), e);
      }
    }
  }

  /**
   * Only the history shows which column a rule names, so MySQL must still have that column there.
   */
  private @Nullable TableDefinition findDefinition(String table) {
    Facts facts = factsByTable.get(table);
    if (facts == null || facts.columnNames.isEmpty()) {
      return null;
    }
    TableDefinition saved = history.apply(table);
    if (saved == null || !hasSameKey(table, saved, facts.columnNames)) {
      throw new SqlException(
          SqlError.SCHEMA_MISMATCH,
          "A trigger or foreign key uses table '%s', which the history lacks in its current form; retry, unless it is a view"
              .formatted(table));
    }
    savedDefinitions.put(table, saved);
    return saved;
  }

  private boolean hasSameKey(String table, TableDefinition saved, List<String> columnNames) {
    if (!(sources.placement().findRule(table) instanceof PlacementRule.ByColumn rule)) {
      return true;
    }
    String name =
        ShardingKey.find(table, saved, rule, sources.placement().shardCount()).column().name();
    return columnNames.indexOf(name) == saved.resolveOrdinal(name);
  }

  private SqlException createRefusal(String subject, SqlException cause) {
    return cause.error().isRetryable()
        ? cause
        : SideEffectInspector.createRefusal(
            sources,
            tables.getFirst(),
            subject + " is not confined to one shard: " + cause.getMessage());
  }

  /** Returns a query of the triggers of {@code table}, for {@link #summarizeTriggers}. */
  static String formatTriggerQuery(String database, String table) {
    return TRIGGER_QUERY.formatted(formatName(database), formatName(table));
  }

  /** Returns the effects of a write for which the placement does not matter. */
  static SideEffects summarizeTriggers(List<Map<String, String>> triggers) {
    List<Map<String, String>> ownTriggers =
        triggers.stream()
            .filter(trigger -> !trigger.getOrDefault("name", "").startsWith(ONLINE_COPY_PREFIX))
            .toList();
    if (ownTriggers.isEmpty()) {
      return SideEffects.NONE;
    }
    return ownTriggers.stream().allMatch(SideEffectWalk::usesOnlyItsRow)
        ? SideEffects.ROW_TRIGGERS
        : SideEffects.UNCHECKED_TRIGGERS;
  }

  private static boolean usesOnlyItsRow(Map<String, String> trigger) {
    String body = trigger.getOrDefault("body", "");
    try {
      // Without reliable quotes, any text can be a statement.
      return TriggerBody.parse(
              hasQuotes(trigger) ? DELIMITER.matcher(body).replaceAll(" ") : body,
              createDialect(trigger))
          .statements()
          .isEmpty();
    } catch (SqlException _) {
      return false;
    }
  }

  private static SqlDialect createDialect(Map<String, String> trigger) {
    String mode = trigger.getOrDefault("mode", "");
    return new SqlDialect(
        mode.contains("ANSI_QUOTES"),
        mode.contains("NO_BACKSLASH_ESCAPES"),
        false,
        mode.contains("PIPES_AS_CONCAT"),
        mode.contains("HIGH_NOT_PRECEDENCE"),
        "utf8mb4");
  }

  private static CascadeCheck.KeyColumn readKeyColumn(Map<String, String> row) {
    return new CascadeCheck.KeyColumn(
        row.getOrDefault("name", ""),
        row.getOrDefault("child", ""),
        row.getOrDefault("child_column", ""),
        row.getOrDefault("parent_column", ""),
        "1".equals(row.get("copies_value")),
        "1".equals(row.get("sets_null")));
  }

  private static List<Map<String, String>> readRows(Reply reply) throws IOException {
    IOException failure = reply.findFailure();
    if (failure != null) {
      throw failure;
    }
    return reply.decodeRows();
  }

  /** Returns a literal that means {@code name} in every {@code sql_mode}. */
  private static String formatName(String name) {
    return "_utf8mb4 x'" + HexFormat.of().formatHex(name.getBytes(UTF_8)) + "'";
  }
}
