package io.schemalog.stream;

import io.schemalog.catalog.FillValue;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.row.RowConverter;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The effect of a statement on one table, followed through a rename. The operations of a statement
 * take effect together.
 *
 * @param previousName equals {@code name} unless the table was renamed
 * @param before the definition under {@code previousName}; null if the table was created
 * @param after null if the table was dropped
 * @param keepsRows whether the table's rows remain: false for CREATE, TRUNCATE and DROP
 * @param previouslySelected false if the reader's filter excludes {@code previousName}, so that the
 *     consumer has not received the table's rows
 * @param fillValues the values of the existing rows in added columns; NULL if there is none
 */
public record TableOperation(
    String previousName,
    String name,
    @Nullable TableDefinition before,
    @Nullable TableDefinition after,
    boolean keepsRows,
    boolean previouslySelected,
    List<FillValue> fillValues) {
  public TableOperation {
    fillValues = List.copyOf(fillValues);
  }

  /**
   * Returns what changed rows without events, such as {@code DROP PARTITION}, or null. After such a
   * statement of MySQL, {@link #createRowConverter} does not give the table's rows.
   */
  public @Nullable String findUnloggedCause() {
    return FillValue.findUnloggedCause(fillValues);
  }

  public boolean isRename() {
    return !previousName.equals(name);
  }

  /**
   * Returns the function that converts a row of {@link #before} to {@link #after} as the server
   * does: it fills added columns, and rounds or converts the values of modified ones. The function
   * throws {@link IllegalArgumentException} for a row of another definition.
   *
   * @throws IllegalStateException unless {@link #keepsRows}
   */
  public UnaryOperator<Row> createRowConverter() {
    if (!keepsRows || before == null || after == null) {
      throw new IllegalStateException("table " + name + " keeps no rows to convert");
    }
    TableDefinition source = before;
    RowConverter converter = RowConverter.between(source, after, fillValues);
    return row -> {
      if (!row.definition().equals(source)) {
        throw new IllegalArgumentException(
            "expected a row of " + source + ", found one of " + row.definition());
      }
      return row.convert(converter);
    };
  }
}
