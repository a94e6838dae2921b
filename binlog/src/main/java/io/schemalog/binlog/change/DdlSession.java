package io.schemalog.binlog.change;

import static java.util.Objects.requireNonNull;

import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.sql.ddl.MysqlSettings;
import io.schemalog.sql.ddl.render.SqlText;
import java.sql.SQLException;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Runs DDL under other settings than those of the rest of {@code session}. */
record DdlSession(MysqlSession session) {
  /** Executes {@code ddl} with the session {@code variables}, and then restores their values. */
  void executeWithVariables(String ddl, Map<String, String> variables) throws SQLException {
    Map<String, String> replaced = new TreeMap<>();
    for (String name : MysqlSettings.VARIABLE_NAMES) {
      if (variables.containsKey(name)) {
        replaced.put(name, session.queryValue("SELECT @@SESSION." + name));
      }
    }
    // Setting some variables takes a privilege, even if the value stays.
    replaced
        .entrySet()
        .removeIf(old -> old.getValue().equalsIgnoreCase(variables.get(old.getKey())));
    setVariables(replaced.keySet(), variables);
    session.execute(ddl);
    setVariables(replaced.keySet(), replaced);
  }

  private void setVariables(Set<String> names, Map<String, String> values) throws SQLException {
    for (String name : names) {
      String value = requireNonNull(values.get(name));
      session.execute(
          "SET SESSION %s = %s"
              .formatted(name, value.matches("[01]") ? value : SqlText.quoteString(value)));
    }
  }
}
