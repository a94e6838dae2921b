package io.schemalog.sql.revert;

import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.history.StatementTexts;
import io.schemalog.sql.ddl.text.TableText;
import io.schemalog.sql.revert.TableTimeline.State;
import io.schemalog.sql.revert.TableTimeline.Step;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What MySQL itself has shown of one shard's tables.
 *
 * @param statements what the shard stored for the rollout's statements, by change id
 * @param current the {@code SHOW CREATE TABLE} of the rollout's tables now, by name
 */
public record ShardTexts(Map<String, StatementTexts> statements, Map<String, String> current) {
  /** Returns null also if other DDL has come between the reading and the statement. */
  @Nullable StatementTexts findStored(Step step) {
    StatementTexts stored = statements.get(step.change().requestedId());
    State before = step.before();
    return stored != null
            && before != null
            && stored.before().containsKey(before.name())
            && stored.versionIndexes().getOrDefault(before.name(), -1L) == before.version().index()
        ? stored
        : null;
  }

  /** Returns null if {@code texts} lack {@code table}. */
  static @Nullable TableText parseText(Map<String, String> texts, String table) {
    String sql = texts.get(table);
    try {
      return sql == null ? null : new TableText(sql);
    } catch (SqlException failure) {
      throw new RevertConflict(
          "MySQL's definition of table " + table + " is unreadable: " + failure.getMessage());
    }
  }
}
