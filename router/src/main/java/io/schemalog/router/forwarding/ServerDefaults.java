package io.schemalog.router.forwarding;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The global settings of MySQL that decide how a session's statements are read. */
public record ServerDefaults(String sqlMode, boolean foldsTableNames) {
  /** Selects the values of {@link #fromRow}. */
  public static final String QUERY = "SELECT @@global.sql_mode, @@lower_case_table_names";

  /** Stands for the defaults in the settings under which {@link #QUERY} runs. */
  public static final ServerDefaults UNKNOWN = new ServerDefaults("", false);

  public static ServerDefaults fromRow(List<@Nullable String> row) {
    return new ServerDefaults(requireNonNull(row.getFirst()), !"0".equals(row.get(1)));
  }
}
