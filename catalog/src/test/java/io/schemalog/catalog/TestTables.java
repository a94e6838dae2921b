package io.schemalog.catalog;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/** Builds small definitions for tests. */
public final class TestTables {
  private TestTables() {}

  /** Returns a table of {@code id BIGINT PRIMARY KEY}, with column id 1, and {@code columns}. */
  public static TableDefinition createDefinition(Column... columns) {
    List<Column> all = new ArrayList<>(List.of(Column.of(1, "id", ColumnType.BIGINT, false)));
    all.addAll(List.of(columns));
    return TableDefinition.of(all, List.of(IndexDefinition.primaryKey(1)));
  }

  /** Returns a different definition for each {@code number}. */
  public static TableDefinition createShape(int number) {
    return createDefinition(Column.of(2, "column" + number, ColumnType.INT, true));
  }

  /** Returns a definition that uses every part of the encoding. */
  public static TableDefinition createComplexDefinition() {
    return TableDefinition.of(
        List.of(
            new Column(
                1,
                "id",
                ColumnType.BIGINT.withUnsigned(true),
                false,
                ColumnDefault.NONE,
                false,
                true,
                "key",
                null),
            new Column(
                4,
                "updated",
                ColumnType.of(TypeKind.TIMESTAMP, 0, 3),
                false,
                ColumnDefault.CURRENT_TIMESTAMP,
                true,
                false,
                "",
                null),
            Column.of(
                2,
                "state",
                ColumnType.of(TypeKind.ENUM)
                    .withLabels(List.of("new", "paid"))
                    .withCollation(new Collation("latin1_bin")),
                true),
            Column.of(3, "token", ColumnType.of(TypeKind.BINARY, 2, 0), true)
                .withDefault(new ColumnDefault.Literal(new byte[] {1, 2})),
            Column.of(5, "total", ColumnType.decimal(10, 2), false)
                .withDefault(new ColumnDefault.Literal(new BigDecimal("1.50")))),
        List.of(
            IndexDefinition.primaryKey(1),
            IndexDefinition.of("by_state", IndexDefinition.Kind.UNIQUE, 2, 1)));
  }

  /** Returns a copy of {@code bytes} with a few bytes overwritten and perhaps its end cut off. */
  public static byte[] corrupt(byte[] bytes, Random random) {
    byte[] corrupted =
        Arrays.copyOf(
            bytes, random.nextInt(4) == 0 ? 1 + random.nextInt(bytes.length) : bytes.length);
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      corrupted[random.nextInt(corrupted.length)] = (byte) random.nextInt();
    }
    return corrupted;
  }
}
