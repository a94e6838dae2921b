package io.schemalog.workload.dataset;

/** The column types of the dataset. A value of each is represented by one non-negative number. */
public enum ValueType {
  INT("INT"),
  BIGINT("BIGINT"),
  /** The number is in hundredths. */
  DECIMAL("DECIMAL(12,2)"),
  /** The text is the column's name, a hyphen and the number. */
  VARCHAR("VARCHAR(48)"),
  /** The number is YYYYMMDDhhmmss. */
  DATETIME("DATETIME");

  private final String sqlType;

  ValueType(String sqlType) {
    this.sqlType = sqlType;
  }

  String getSqlType() {
    return sqlType;
  }

  /** Maps a non-negative {@code hash} to a valid value. */
  long toValue(long hash) {
    return switch (this) {
      case INT, DECIMAL, VARCHAR -> hash >>> 33;
      case BIGINT -> hash >>> 23;
      case DATETIME -> {
        long date = 20_200_101 + (hash & 7) * 10_000 + (hash >>> 3 & 7) * 100 + (hash >>> 6 & 15);
        yield date * 1_000_000
            + (hash >>> 10 & 15) * 10_000
            + (hash >>> 14 & 31) * 100
            + (hash >>> 19 & 31);
      }
    };
  }
}
