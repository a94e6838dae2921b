package io.schemalog.mysql.wire;

/** Connection attributes that Schemalog defines. */
public final class ConnectionAttribute {
  /** With the value 1, the client takes the column names from every execution of a statement. */
  public static final String READS_RESULT_METADATA = "reads_result_metadata";

  private ConnectionAttribute() {}
}
