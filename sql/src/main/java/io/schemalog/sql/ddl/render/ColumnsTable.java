package io.schemalog.sql.ddl.render;

import io.schemalog.catalog.TableVersion;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tables' columns as {@code mysql --batch} prints {@code information_schema.columns}. */
public final class ColumnsTable {
  private static final String HEADER =
      "table_name\tordinal_position\tcolumn_name\tcolumn_type\tis_nullable\tcolumn_default\n";

  private ColumnsTable() {}

  /** Tab-separated text with a header, ordered by table name and position. NULL is {@code \N}. */
  public static String format(Map<String, TableVersion> tables) {
    StringBuilder text = new StringBuilder(HEADER);
    for (Map.Entry<String, TableVersion> table : new TreeMap<>(tables).entrySet()) {
      int position = 0;
      for (ColumnDescription column :
          ColumnDescription.describeColumns(table.getValue().definition())) {
        position++;
        text.append(
            Stream.of(
                    table.getKey(),
                    Integer.toString(position),
                    column.field(),
                    column.type(),
                    column.nullable(),
                    column.defaultValue())
                .map(ColumnsTable::escapeField)
                .collect(Collectors.joining("\t", "", "\n")));
      }
    }
    return text.toString();
  }

  private static String escapeField(@Nullable String value) {
    return value == null
        ? "\\N"
        :
        // information_schema is in utf8mb3, which has no supplementary characters.
        value
            .replaceAll("[^\\x{0}-\\x{FFFF}]", "?")
            .replace("\\", "\\\\")
            .replace("\t", "\\t")
            .replace("\n", "\\n")
            .replace("\0", "\\0");
  }
}
