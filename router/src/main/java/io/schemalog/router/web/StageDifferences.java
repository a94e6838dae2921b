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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

  /** Each rollout's statements. */
  private final LoadingCache<String, List<String>> scripts;

  StageDifferences(Function<String, RolloutContent> contentLoader) {
    scripts =
        Caffeine.newBuilder()
            .maximumSize(MAX_CACHED_SCRIPTS)
            .softValues()
            .build(id -> contentLoader.apply(id).statements());
  }

  /** Compares {@code saved} with the result of the rollout's statements on {@code unreached}. */
  List<String> findAlteredTables(
      Rollout rollout, Set<String> tables, Catalog unreached, Catalog saved) {
    Map<String, List<DdlStatement>> statements = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    try {
      for (String sql : listStatements(rollout, tables)) {
        DdlStatement statement = DdlParser.parseStatement(sql);
        statement
            .listTableNames()
            .forEach(
                table -> statements.computeIfAbsent(table, _ -> new ArrayList<>()).add(statement));
      }
    } catch (SqlException _) {
      return List.of();
    }
    return selectComparableTables(rollout, tables).stream()
        .filter(table ->
            statements.containsKey(table)
                && hasOtherAttribute(table, statements.get(table), unreached, saved))
        .toList();
  }

  private static boolean hasOtherAttribute(
      String table, List<DdlStatement> statements, Catalog unreached, Catalog saved) {
    TableDefinition original = unreached.find(table);
    TableDefinition actual = saved.find(table);
    if (original == null || actual == null) {
      return false;
    }
    // The two kinds of shard record some defaults differently.
    List<TableDefinition> results =
        Stream.of(DdlRules.OFFLINE, DdlRules.forCluster(1))
            .flatMap(rules -> replayStatements(table, original, statements, rules).stream())
            .toList();
    return !results.isEmpty()
        && results.stream()
            .allMatch(expected ->
                !TableEquivalence.areEquivalent(expected, actual)
                    && DefinitionDiff.describeByName(expected, actual).stream()
                        .anyMatch(line -> line.startsWith("~ ")))
        // The statements do not show --keep-old-names.
        && actual.columns().stream()
            .allMatch(column -> column.alias() == null || original.columns().contains(column));
  }

  private static Optional<TableDefinition> replayStatements(
      String table, TableDefinition original, List<DdlStatement> statements, DdlRules rules) {
    InMemorySchema schema = new InMemorySchema(Map.of());
    schema.applyChanges(List.of(new TableChange.Create(table, TableChange.ABSENT, original)));
    try {
      for (DdlStatement statement : statements) {
        schema.applyChanges(
            new DdlResolver(statement, rules).resolve(schema.getTables(), Instant.EPOCH));
      }
    } catch (SqlException _) {
      return Optional.empty();
    }
    return Optional.ofNullable(schema.getTables().get(table)).map(TableVersion::definition);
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
    if (rollout.status().needsDriver() || tables.isEmpty()) {
      return List.of();
    }
    try {
      return scripts.get(rollout.id());
    } catch (RuntimeException e) {
      LOG.warn("cannot read rollout {} to find drift: {}", rollout.id(), e.toString());
      return List.of();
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
