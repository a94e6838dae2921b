package io.schemalog.sql.dml;

import io.schemalog.sql.parser.SqlDialect;
import io.schemalog.sql.parser.TableName;
import java.util.List;
import java.util.Set;

/**
 * A parsed statement, with what it uses anywhere in its text. Immutable.
 *
 * @param tables each name once, in the order of the text, without those of common tables
 * @param functions in upper case; a qualified name has its database and a dot
 */
public record DmlStatement(
    Statement syntax,
    List<TableName> tables,
    Set<String> functions,
    Set<Feature> features,
    int parameterCount,
    Source source) {
  /** The arguments of {@link DmlParser#parse}. */
  public record Source(String sql, SqlDialect dialect, boolean foldsTableNames) {}

  /** A construct that affects where, or on which connection, a statement can run. */
  public enum Feature {
    EXPLAIN,
    LOCKING_READ,
    /** {@code SELECT ... INTO} variables or a file. */
    INTO,
    USER_VARIABLE,
    SYSTEM_VARIABLE,
    CALC_FOUND_ROWS,
    OUTER_JOIN,
    /** The statement {@code REPLACE}, which may delete rows. */
    REPLACE,
    ROLLUP
  }

  public boolean hasFeature(Feature feature) {
    return features.contains(feature);
  }

  /** Returns whether the statement changes rows of the tables that it names. */
  public boolean isWrite() {
    return !(syntax instanceof Query) && !hasFeature(Feature.EXPLAIN);
  }

  /** Returns the functions that are not MySQL's own, and so can use tables that are not named. */
  public List<String> listStoredFunctions() {
    return functions.stream().filter(name -> !Functions.isBuiltIn(name)).sorted().toList();
  }

  /** Returns the functions that read or change state which MySQL keeps for a connection. */
  public List<String> listConnectionFunctions() {
    return functions.stream().filter(Functions::usesConnectionState).sorted().toList();
  }

  /** Returns whether the statement calls an aggregate function, with or without a window. */
  public boolean hasAggregate() {
    return functions.stream().anyMatch(Functions::isAggregate);
  }
}
