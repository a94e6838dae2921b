package io.schemalog.sql.revert;

import io.schemalog.catalog.SqlException;
import io.schemalog.sql.ddl.text.TableText;
import io.schemalog.sql.ddl.text.TargetText;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Runs a revert on empty copies of its tables, and compares the result with their former text. */
public final class RevertTrial {
  /** A MySQL server with a scratch database. */
  @FunctionalInterface
  public interface Server {
    /**
     * Returns the text of {@code tables} after {@code statements}, or throws an {@link
     * SqlException} with the reason for a refusal.
     */
    Map<String, String> tryStatements(List<String> statements, List<String> tables);
  }

  private RevertTrial() {}

  /** Returns why MySQL would refuse {@code revert}, or would not restore a table exactly. */
  public static List<String> listConflicts(Revert revert, Server server) {
    List<String> statements = new ArrayList<>();
    Map<String, TargetText> expected = new TreeMap<>();
    for (Revert.Change change : revert.changes()) {
      statements.addAll(change.statements());
      expected.putAll(change.texts());
    }
    // Dropping and renaming parts leaves the others as they are.
    expected.values().removeIf(text -> !text.hasWrittenPart());
    List<String> conflicts = new ArrayList<>();
    try {
      if (!statements.isEmpty()) {
        server
            .tryStatements(statements, List.copyOf(expected.keySet()))
            .forEach((table, sql) -> {
              TargetText text = expected.get(table);
              String difference = text == null ? null : text.findDifference(new TableText(sql));
              if (difference != null) {
                conflicts.add("table " + table + " cannot be restored exactly: " + difference);
              }
            });
      }
    } catch (SqlException refusal) {
      conflicts.add(String.valueOf(refusal.getMessage()));
    }
    return conflicts;
  }
}
