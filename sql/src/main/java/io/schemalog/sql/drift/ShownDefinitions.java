package io.schemalog.sql.drift;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.identity.ComparedConstants;
import io.schemalog.catalog.identity.TableEquivalence;
import io.schemalog.sql.ddl.syntax.ForeignKeySpec;
import io.schemalog.sql.ddl.syntax.StoredExpression;
import io.schemalog.sql.ddl.text.InexactText;
import io.schemalog.sql.ddl.text.TableText;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Turns MySQL's texts into definitions that can be compared: the structure is the text's, and each
 * column's identity is the history's. Confined to one thread.
 */
public final class ShownDefinitions {
  private record Key(TableText text, @Nullable TableDefinition recorded) {}

  /** For a text with "?" in place of other characters, a definition that has those. */
  private final Map<TableText, TableDefinition> exactDefinitions = new HashMap<>();

  private final Map<Key, TableDefinition> results = new HashMap<>();

  /**
   * Returns whether two definitions may differ only because one has MySQL's form of an expression,
   * label or parent table, and the other the written one.
   */
  public static boolean mayDifferInSpelling(TableDefinition shown, TableDefinition written) {
    if (shown.equals(written)) {
      return false;
    }
    List<String> shownSql = StoredExpression.listSql(ComparedConstants.normalizeSpellings(shown));
    List<String> writtenSql =
        StoredExpression.listSql(ComparedConstants.normalizeSpellings(written));
    return (!shownSql.containsAll(writtenSql) && !writtenSql.containsAll(shownSql))
        || (InexactText.isInexact(shown) && !InexactText.isInexact(written))
        || written.constraints().stream()
            .anyMatch(key ->
                key.kind() == Constraint.Kind.FOREIGN_KEY
                    && !shown.constraints().contains(key)
                    && ForeignKeySpec.parse(key.sql()).parent().database() != null);
  }

  /** Call this for every pair before the first {@link #createDefinition}. */
  public void addRecorded(TableText text, TableDefinition recorded) {
    if (text.getSql().contains("?") && !InexactText.isInexact(recorded)) {
      exactDefinitions.putIfAbsent(text, recorded);
    }
  }

  /** Returns {@code recorded} itself if it is equivalent to {@code text}. */
  public TableDefinition createDefinition(TableText text, @Nullable TableDefinition recorded) {
    return results.computeIfAbsent(
        new Key(text, recorded),
        _ -> recorded == null ? text.getDefinition() : addIdentity(text, recorded));
  }

  private TableDefinition addIdentity(TableText text, TableDefinition recorded) {
    TableDefinition shown =
        InexactText.addCharacters(
            text.getDefinition(),
            InexactText.isInexact(recorded)
                ? exactDefinitions.getOrDefault(text, recorded)
                : recorded);
    Map<String, String> names = new HashMap<>();
    for (Column column : shown.columns()) {
      if (recorded.findColumn(column.name()) != null) {
        String name = column.name().toLowerCase(Locale.ROOT);
        names.put(name, name);
      }
    }
    TableDefinition aligned = TableRepair.alignIds(recorded, shown, names);
    return TableEquivalence.areEquivalent(aligned, recorded) ? recorded : aligned;
  }
}
