package io.schemalog.sql.ddl.text;

/** A statement needs the definition of a part, and MySQL's exact text of it is unknown. */
public final class InexactTextException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public InexactTextException(String reason) {
    super(reason);
  }
}
