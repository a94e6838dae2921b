package io.schemalog.sql.drift;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.TableChange;
import io.schemalog.sql.ddl.MysqlSettings;
import io.schemalog.sql.ddl.syntax.DdlParser;
import io.schemalog.sql.ddl.syntax.DdlStatement;
import io.schemalog.sql.ddl.syntax.TableClause;
import io.schemalog.sql.ddl.text.TableText;
import io.schemalog.sql.parser.TableName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds, among the statements of replayed scripts, those that one table results from, so that MySQL
 * can execute only them. Confined to one thread.
 */
public final class TableScripts {
  /**
   * The statements of one table.
   *
   * @param collation the one with which the first statement made a table
   * @param variables the session variables of each statement
   */
  public record Script(
      List<String> statements, @Nullable Collation collation, List<Map<String, String>> variables) {
    /** Returns the table's storage options if the text alone shows them, or else null. */
    public @Nullable String findStorageOptions() {
      if (statements.stream().noneMatch(TableScripts::hasStorageOption)) {
        return "";
      }
      return statements.size() == 1 ? TableText.readStorageOptions(statements.getFirst()) : null;
    }
  }

  /** {@code sources} are the earlier statements that gave this one its tables. */
  private record Statement(
      String sql,
      Set<Integer> sources,
      @Nullable Collation collation,
      Map<String, String> variables) {}

  private final List<Statement> statements = new ArrayList<>();
  private final Map<String, Integer> lastIndexes = new HashMap<>();

  private Map<String, String> variables = Map.of();

  /** Sets the settings of the statements that are added next. */
  public void setSettings(MysqlSettings settings) {
    Map<String, String> values = new HashMap<>(settings.variables());
    // A dump can have defaults that the server's mode no longer accepts.
    values.remove("sql_mode");
    variables = values.equals(variables) ? variables : values;
  }

  /** Adds the next statement, which has {@code changes}. */
  public void addStatement(String sql, List<TableChange> changes) {
    Set<String> changed = new HashSet<>();
    Collation collation = null;
    changes.forEach(change -> changed.add(change.name()));
    if (changes.stream().allMatch(TableChange.Drop.class::isInstance) && !changes.isEmpty()) {
      lastIndexes.keySet().removeAll(changed);
      return;
    }
    Set<String> names = new HashSet<>(changed);
    DdlStatement statement = DdlParser.parseStatement(sql);
    statement.listTableNames().stream()
        .map(name -> lastIndexes.containsKey(name) ? name : TableName.foldCase(name))
        .filter(lastIndexes::containsKey)
        .forEach(names::add);
    if (changes.isEmpty() && statement instanceof DdlStatement.AlterTable) {
      changed.addAll(names);
    } else if (!changes.isEmpty() && changes.getFirst() instanceof TableChange.Create create) {
      collation = create.definition().collation();
    }
    Set<Integer> sources = new HashSet<>();
    names.stream().filter(lastIndexes::containsKey).map(lastIndexes::get).forEach(sources::add);
    changed.forEach(name -> lastIndexes.put(name, statements.size()));
    changes.stream()
        .filter(TableChange.Drop.class::isInstance)
        .forEach(change -> lastIndexes.remove(change.name()));
    statements.add(new Statement(sql, sources, collation, variables));
  }

  /** {@code table} must exist after the last statement. */
  public Script getScript(String table) {
    NavigableSet<Integer> pending = new TreeSet<>(Collections.singleton(lastIndexes.get(table)));
    List<Statement> selected = new ArrayList<>();
    while (!pending.isEmpty()) {
      selected.add(statements.get(pending.removeLast()));
      pending.addAll(selected.getLast().sources());
    }
    return new Script(
        selected.reversed().stream().map(Statement::sql).toList(),
        selected.getLast().collation(),
        selected.reversed().stream().map(Statement::variables).toList());
  }

  private static boolean hasStorageOption(String sql) {
    List<TableClause> clauses =
        switch (DdlParser.parseStatement(sql)) {
          case DdlStatement.CreateTable create -> create.clauses();
          case DdlStatement.AlterTable alter -> alter.clauses();
          default -> List.of();
        };
    return clauses.stream()
        .anyMatch(clause ->
            clause instanceof TableClause.ChangePartitions
                || (clause instanceof TableClause.StorageOption option
                    && !List.of("ALGORITHM", "LOCK", "FORCE").contains(option.name())));
  }
}
