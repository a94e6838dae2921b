package io.schemalog.router.web;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.schemalog.catalog.Catalog;
import io.schemalog.protocol.admin.Rollout;
import io.schemalog.rollout.RolloutContent;
import io.schemalog.sql.drift.TableDrift;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds drift between shards that a paused rollout has and has not reached: the columns and indexes
 * that only some shards have, although the rollout does not name them.
 */
final class StageDifferences {
  private static final Logger LOG = LoggerFactory.getLogger(StageDifferences.class);
  private static final int MAX_CACHED_SCRIPTS = 2;
  private static final Pattern QUOTED_NAME = Pattern.compile("`([^`]+)`");

  /** These statements can give a table columns that they do not name. */
  private static final Pattern TABLE_REPLACEMENT =
      Pattern.compile(
          "\\b(?:(?:create|drop)\\s+tables?\\b|rename\\s++(?!column\\b|index\\b|key\\b))");

  /** Each rollout's statements, in lower case. */
  private final LoadingCache<String, String> scripts;

  StageDifferences(Function<String, RolloutContent> contentLoader) {
    scripts =
        Caffeine.newBuilder()
            .maximumSize(MAX_CACHED_SCRIPTS)
            .softValues()
            .build(id ->
                String.join(";", contentLoader.apply(id).statements()).toLowerCase(Locale.ROOT));
  }

  List<String> findUnexplainedTables(
      Rollout rollout, Set<String> tables, NavigableMap<Integer, Catalog> catalogs) {
    if (rollout.status().needsDriver() || tables.isEmpty()) {
      return List.of();
    }
    String script;
    try {
      script = scripts.get(rollout.id());
    } catch (RuntimeException e) {
      LOG.warn("cannot read rollout {} to find drift: {}", rollout.id(), e.toString());
      return List.of();
    }
    return script.isEmpty() || TABLE_REPLACEMENT.matcher(script).find()
        ? List.of()
        : tables.stream()
            .filter(table -> {
              TableDrift drift = TableDrift.compareShards(table, catalogs, Catalog::find);
              return drift.variants().stream()
                  .anyMatch(
                      variant -> hasUnnamedElement(drift.describeDifferences(variant), script));
            })
            .toList();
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
