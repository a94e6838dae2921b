package io.schemalog.workload.dataset;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table as it is created, before any schema change. Its index determines everything, and lower
 * indexes are busier.
 *
 * @param columnMask the union of the columns' masks
 */
public record Table(int index, String name, List<DatasetColumn> columns, long columnMask) {
  /** Appended to a table's name to name the copy that a cut-over swaps in. */
  public static final String SHADOW_SUFFIX = "_shadow";

  private static final int SHAPE_COUNT = 300;
  private static final List<String> NAME_PREFIXES =
      List.of("orders", "listing", "invoice", "payment", "basket", "parcel", "payout", "review");
  private static final Pattern NAME = Pattern.compile("[a-z]+_(\\d{4,6})(" + SHADOW_SUFFIX + ")?");
  private static final List<List<DatasetColumn>> SHAPES =
      IntStream.range(0, SHAPE_COUNT).mapToObj(Table::chooseColumns).toList();

  public static Table ofIndex(int index) {
    List<DatasetColumn> columns = SHAPES.get(index % SHAPE_COUNT);
    String name = NAME_PREFIXES.get(index % NAME_PREFIXES.size()) + "_" + "%04d".formatted(index);
    return new Table(index, name, columns, DatasetColumn.combineMasks(columns));
  }

  /** Returns the table with this name or shadow name, or null if it is not part of the dataset. */
  public static @Nullable Table findByName(String name) {
    Matcher matcher = NAME.matcher(name);
    Table table = matcher.matches() ? ofIndex(Integer.parseInt(matcher.group(1))) : null;
    return table != null && name.startsWith(table.name) ? table : null;
  }

  /** Returns a copy under the shadow name. */
  public Table toShadow() {
    return new Table(index, name + SHADOW_SUFFIX, columns, columnMask);
  }

  public String buildCreate() {
    return columns.stream()
        .map(DatasetColumn::getDefinition)
        .collect(
            Collectors.joining(
                ", ", "CREATE TABLE IF NOT EXISTS " + name + " (", ", PRIMARY KEY (id))"));
  }

  /** Returns one INSERT of the rows {@code ids}, each at {@code revision}. */
  public String buildInsert(long[] ids, long revision) {
    StringBuilder sql =
        new StringBuilder(256 * (ids.length + 1)).append("INSERT INTO ").append(name);
    for (int column = 0; column < columns.size(); column++) {
      sql.append(column == 0 ? " (" : ", ").append(columns.get(column).getName());
    }
    for (int row = 0; row < ids.length; row++) {
      sql.append(row == 0 ? ") VALUES (" : "), (");
      for (DatasetColumn column : columns) {
        column.appendLiteral(sql, column.computeValue(index, ids[row], revision));
        sql.append(',');
      }
      sql.setLength(sql.length() - 1);
    }
    return sql.append(')').toString();
  }

  /** Returns 13 to 17 columns. {@link Random}'s sequence is specified, so every JVM agrees. */
  private static List<DatasetColumn> chooseColumns(int shape) {
    List<DatasetColumn> optional = new ArrayList<>(DatasetColumn.OPTIONAL);
    Collections.shuffle(optional, new Random(shape * 7919L));
    return Stream.concat(DatasetColumn.COMMON.stream(), optional.stream().limit(6 + shape % 5))
        .toList();
  }
}
