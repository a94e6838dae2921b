package io.schemalog.catalog;

/** MySQL's data types without their parameters. Ordinals are stored: only append constants. */
public enum TypeKind {
  TINYINT(Family.INTEGER, 1),
  SMALLINT(Family.INTEGER, 2),
  MEDIUMINT(Family.INTEGER, 3),
  INT(Family.INTEGER, 4),
  BIGINT(Family.INTEGER, 8),
  DECIMAL(Family.DECIMAL, 0),
  FLOAT(Family.FLOAT, 0),
  DOUBLE(Family.DOUBLE, 0),
  BIT(Family.BIT, 0),
  CHAR(Family.STRING, 0),
  VARCHAR(Family.STRING, 0),
  TINYTEXT(Family.STRING, 1),
  TEXT(Family.STRING, 2),
  MEDIUMTEXT(Family.STRING, 3),
  LONGTEXT(Family.STRING, 4),
  BINARY(Family.BYTES, 0),
  VARBINARY(Family.BYTES, 0),
  TINYBLOB(Family.BYTES, 1),
  BLOB(Family.BYTES, 2),
  MEDIUMBLOB(Family.BYTES, 3),
  LONGBLOB(Family.BYTES, 4),
  DATE(Family.DATE, 0),
  TIME(Family.TIME, 0),
  DATETIME(Family.DATETIME, 0),
  TIMESTAMP(Family.DATETIME, 0),
  YEAR(Family.YEAR, 0),
  ENUM(Family.ENUM, 0),
  SET(Family.SET, 0),
  JSON(Family.JSON, 0),
  /** Any spatial type. A stand-in table has none. */
  SPATIAL(Family.BYTES, 4),
  /** Little-endian 4-byte floats, from MySQL 9.0. A stand-in table has none. */
  VECTOR(Family.BYTES, 4);

  /** Kinds that share a Java representation and a field encoding; see {@link Values}. */
  public enum Family {
    INTEGER,
    DECIMAL,
    FLOAT,
    DOUBLE,
    BIT,
    STRING,
    BYTES,
    DATE,
    TIME,
    DATETIME,
    YEAR,
    ENUM,
    SET,
    JSON
  }

  private final Family family;
  private final int width;

  TypeKind(Family family, int width) {
    this.family = family;
    this.width = width;
  }

  public Family family() {
    return family;
  }

  /** Returns the bytes of an integer, or of a large object's length prefix; otherwise 0. */
  public int width() {
    return width;
  }

  /** Returns whether this is one of the TEXT, BLOB, spatial or VECTOR types. */
  public boolean isLargeObject() {
    return width > 0 && family != Family.INTEGER;
  }

  public boolean hasCollation() {
    return family == Family.STRING || this == ENUM || this == SET;
  }
}
