package io.schemalog.sql.query;

/**
 * What a session's settings mean for the AUTO_INCREMENT column of one INSERT.
 *
 * @param storesZero whether 0 is stored as given, as under {@code NO_AUTO_VALUE_ON_ZERO}
 * @param isRefused whether the statement must fail rather than generate a value
 */
public record KeyGeneration(boolean storesZero, boolean isRefused) {
  static final KeyGeneration DEFAULT = new KeyGeneration(false, false);
}
