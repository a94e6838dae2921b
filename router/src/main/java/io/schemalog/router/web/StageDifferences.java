package io.schemalog.router.web;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.schemalog.catalog.Catalog;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.identity.TableEquivalence;
import io.schemalog.protocol.admin.Rollout;
import io.schemalog.rollout.RolloutContent;
import io.schemalog.sql.ddl.DdlResolver;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.ddl.InMemorySchema;
import io.schemalog.sql.ddl.render.DefinitionDiff;
import io.schemalog.sql.ddl.syntax.DdlParser;
import io.schemalog.sql.ddl.syntax.DdlStatement;
import io.schemalog.sql.drift.TableDrift;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds drift between shards that a paused rollout has and has not reached: the columns and indexes
 * that only some shards have, although the rollout does not name them, and the attributes that its
 * statements do not give.
 */
final class StageDifferences {
  private static final Logger LOG = LoggerFactory.getLogger(StageDifferences.class);
  private static final int MAX_CACHED_SCRIPTS = 2;
  private static final Pattern QUOTED_NAME = Pattern.compile("`([^`]+)`");

  /** These statements can give a table columns that they do not name. */
  private static final Pattern TABLE_REPLACEMENT =
      Pattern.compile(
          "(?i)\\b(?:(?:create|drop)\\s+tables?\\b|rename\\s++(?!column\\b|index\\b|key\\b))");

  /** Omits what MySQL's settings can give a new table: its engine and a generated primary key. */
  private static final Pattern ELEMENT_DIFFERENCE =
      Pattern.compile("[-+~] (?:column|(?:UNIQUE )?KEY) (?!`my_row_id`)");

  private final LoadingCache<String, RolloutContent> scripts;

  StageDifferences(Function<String, RolloutContent> contentLoader) {
    scripts =
        Caffeine.newBuilder()
            .maximumSize(MAX_CACHED_SCRIPTS)
            .softValues()
            .build(contentLoader::apply);
  }

  /** Compares {@code saved} with the result of the rollout's statements on {@code unreached}. */
  List<String> findAlteredTables(
      Rollout rollout, Set<String> tables, Catalog unreached, Catalog saved) {
    RolloutContent content = findContent(rollout, tables);
    if (content == null) {
      return List.of();
    }
    List<DdlStatement> statements;
    try {
      statements = content.statements().stream().map(DdlParser::parseStatement).toList();
    } catch (SqlException _) {
      return List.of();
    }
    // The two kinds of shard record some defaults differently.
    List<Map<String, TableVersion>> replays =
        Stream.of(
                DdlRules.forMysql(content.defaultCollation()),
                DdlRules.forCluster(1, content.defaultCollation()))
            .map(rules -> replayStatements(statements, unreached, rules))
            .toList();
    Set<String> retained = selectComparableTables(rollout, tables);
    return tables.stream()
        .filter(table -> !hasNewAlias(unreached.find(table), saved.find(table)))
        .filter(table -> hasOtherAttribute(table, replays, !retained.contains(table), saved))
        .toList();
  }

  private static boolean hasOtherAttribute(
      String table, List<Map<String, TableVersion>> replays, boolean isReplaced, Catalog saved) {
    TableDefinition actual = saved.find(table);
    List<TableDefinition> results =
        replays.stream()
            .flatMap(replay -> Stream.ofNullable(replay.get(table)))
            .map(TableVersion::definition)
            .toList();
    if (actual == null || results.isEmpty()) {
      return false;
    }
    return results.stream()
        .allMatch(expected ->
            !TableEquivalence.areEquivalent(expected, actual)
                && DefinitionDiff.describeByName(expected, actual).stream()
                    .anyMatch(line ->
                        isReplaced
                            ? ELEMENT_DIFFERENCE.matcher(line).lookingAt()
                            : line.startsWith("~ ")));
  }

  /** The statements do not show --keep-old-names. */
  private static boolean hasNewAlias(
      @Nullable TableDefinition original, @Nullable TableDefinition actual) {
    return actual != null
        && actual.columns().stream()
            .anyMatch(column ->
                column.alias() != null
                    && (original == null || !original.columns().contains(column)));
  }

  /** Omits the tables that depend on a statement that cannot be resolved. */
  private static Map<String, TableVersion> replayStatements(
      List<DdlStatement> statements, Catalog unreached, DdlRules rules) {
    InMemorySchema schema = new InMemorySchema(Map.of());
    Set<String> unresolved = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (String table :
        statements.stream()
            .flatMap(statement -> statement.listTableNames().stream())
            .distinct()
            .toList()) {
      TableDefinition original = unreached.find(table);
      if (original != null) {
        schema.applyChanges(List.of(new TableChange.Create(table, TableChange.ABSENT, original)));
      } else if (unreached.find(table.toLowerCase(Locale.ROOT)) != null) {
        // The shard may have lower_case_table_names.
        unresolved.add(table);
      }
    }
    for (DdlStatement statement : statements) {
      List<String> names = statement.listTableNames();
      try {
        schema.applyChanges(
            new DdlResolver(statement, rules).resolve(schema.getTables(), Instant.EPOCH));
      } catch (SqlException _) {
        unresolved.addAll(names);
      }
      if (names.stream().anyMatch(unresolved::contains)) {
        unresolved.addAll(names);
      }
    }
    Map<String, TableVersion> results = new HashMap<>(schema.getTables());
    results.keySet().removeIf(unresolved::contains);
    return results;
  }

  List<String> findUnexplainedTables(
      Rollout rollout, Set<String> tables, NavigableMap<Integer, Catalog> catalogs) {
    String script = String.join(";", listStatements(rollout, tables)).toLowerCase(Locale.ROOT);
    return script.isEmpty()
        ? List.of()
        : selectComparableTables(rollout, tables).stream()
            .filter(table -> {
              TableDrift drift = TableDrift.compareShards(table, catalogs, Catalog::find);
              return drift.variants().stream()
                  .anyMatch(
                      variant -> hasUnnamedElement(drift.describeDifferences(variant), script));
            })
            .toList();
  }

  /** Omits the tables that the rollout creates, drops or renames. */
  private Set<String> selectComparableTables(Rollout rollout, Set<String> tables) {
    Set<String> replaced = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    try {
      listStatements(rollout, tables).stream()
          .filter(TABLE_REPLACEMENT.asPredicate())
          .forEach(sql -> replaced.addAll(DdlParser.parseStatement(sql).listTableNames()));
    } catch (SqlException _) {
      return Set.of();
    }
    return tables.stream().filter(table -> !replaced.contains(table)).collect(Collectors.toSet());
  }

  private List<String> listStatements(Rollout rollout, Set<String> tables) {
    RolloutContent content = findContent(rollout, tables);
    return content == null ? List.of() : content.statements();
  }

  private @Nullable RolloutContent findContent(Rollout rollout, Set<String> tables) {
    if (rollout.status().needsDriver() || tables.isEmpty()) {
      return null;
    }
    try {
      return scripts.get(rollout.id());
    } catch (RuntimeException e) {
      LOG.warn("cannot read rollout {} to find drift: {}", rollout.id(), e.toString());
      return null;
    }
  }

  /** An index that loses a column has two lines, of which only one names that column. */
  private static boolean hasUnnamedElement(List<String> differences, String script) {
    Map<String, Boolean> isNamedByElement = new HashMap<>();
    for (String line : differences) {
      List<String> names =
          QUOTED_NAME
              .matcher(line.replaceFirst(" AFTER `.*", "").toLowerCase(Locale.ROOT))
              .results()
              .map(match -> match.group(1))
              .toList();
      if (!names.isEmpty() && (line.startsWith("+") || line.startsWith("-"))) {
        isNamedByElement.merge(
            names.getFirst(),
            names.stream()
                .anyMatch(name ->
                    Pattern.compile("(?<!\\w)" + Pattern.quote(name) + "(?!\\w)")
                        .matcher(script)
                        .find()),
            Boolean::logicalOr);
      }
    }
    return isNamedByElement.containsValue(false);
  }
}
