package io.schemalog.sql.ddl.syntax;

/** MySQL's column types, each with the number of numeric arguments that it takes. */
public enum TypeName {
  TINYINT(0, 1),
  SMALLINT(0, 1),
  MEDIUMINT(0, 1),
  INT(0, 1),
  BIGINT(0, 1),
  DECIMAL(0, 2),
  FLOAT(0, 2),
  DOUBLE(0, 2),
  CHAR(0, 1),
  VARCHAR(1, 1),
  TINYTEXT(0, 0),
  TEXT(0, 1),
  MEDIUMTEXT(0, 0),
  LONGTEXT(0, 0),
  ENUM(0, 0),
  SET(0, 0),
  BIT(0, 1),
  BINARY(0, 1),
  VARBINARY(1, 1),
  TINYBLOB(0, 0),
  BLOB(0, 1),
  MEDIUMBLOB(0, 0),
  LONGBLOB(0, 0),
  DATE(0, 0),
  TIME(0, 1),
  DATETIME(0, 1),
  TIMESTAMP(0, 1),
  YEAR(0, 1),
  JSON(0, 0),
  VECTOR(0, 1),
  GEOMETRY(0, 0),
  POINT(0, 0),
  LINESTRING(0, 0),
  POLYGON(0, 0),
  MULTIPOINT(0, 0),
  MULTILINESTRING(0, 0),
  MULTIPOLYGON(0, 0),
  GEOMCOLLECTION(0, 0);

  final int minArgumentCount;
  final int maxArgumentCount;

  TypeName(int minArgumentCount, int maxArgumentCount) {
    this.minArgumentCount = minArgumentCount;
    this.maxArgumentCount = maxArgumentCount;
  }

  /** Whether the type takes {@code UNSIGNED} and {@code ZEROFILL}. */
  public boolean isNumeric() {
    return compareTo(DOUBLE) <= 0;
  }

  /** Whether the type takes {@code CHARACTER SET}. */
  public boolean hasCharacterSet() {
    return compareTo(CHAR) >= 0 && compareTo(SET) <= 0;
  }
}
