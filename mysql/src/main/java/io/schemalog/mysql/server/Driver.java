package io.schemalog.mysql.server;

import java.util.Collections;
import java.util.EnumSet;
import java.util.Set;

/**
 * The drivers whose behaviour a router takes into account, by their connection attribute {@code
 * _client_name}. Any other client, also one without that attribute, gets the safest treatment.
 */
public enum Driver {
  CONNECTOR_J(
      "MySQL Connector/J",
      Trait.SYNCHRONOUS,
      Trait.READS_COLUMN_NAMES,
      Trait.DISCARDS_PREPARE_ERRORS),
  MARIADB_CONNECTOR_J(
      "MariaDB Connector/J", Trait.READS_COLUMN_NAMES, Trait.DISCARDS_PREPARE_ERRORS),
  MYSQL2("Node-MySQL-2", Trait.READS_COLUMN_NAMES, Trait.NEEDS_INTEGER_PARAMETERS),
  LIBMYSQL("libmysql", Trait.SYNCHRONOUS, Trait.C_LIBRARY),
  LIBMARIADB("libmariadb", Trait.SYNCHRONOUS, Trait.C_LIBRARY),
  MYSQLND("mysqlnd", Trait.SYNCHRONOUS, Trait.CACHES_TEXT_COLUMN_NAMES),
  PYMYSQL("pymysql", Trait.SYNCHRONOUS),
  GO("Go-MySQL-Driver", Trait.SYNCHRONOUS),
  UNKNOWN("");

  /** A behaviour that several drivers may share. */
  enum Trait {
    /** Sends a statement only after the application or batch has seen the previous reply. */
    SYNCHRONOUS,
    /** Reads the column names of every execution; see {@link CachedColumnNames}. */
    READS_COLUMN_NAMES,
    /** Discards the error of a prepare, and prepares the statement on the client. */
    DISCARDS_PREPARE_ERRORS,
    /** Sends an integer as a DOUBLE unless its parameter is declared as an integer. */
    NEEDS_INTEGER_PARAMETERS,
    /** May be PHP's PDO, whose emulated statements keep their first column names. */
    CACHES_TEXT_COLUMN_NAMES,
    /** May be used by DBD::MariaDB; see {@link CachedColumnTypes}. */
    C_LIBRARY
  }

  private final String clientName;

  @SuppressWarnings("ImmutableEnumChecker")
  private final Set<Trait> traits;

  Driver(String clientName, Trait... traits) {
    this.clientName = clientName;
    this.traits = EnumSet.noneOf(Trait.class);
    Collections.addAll(this.traits, traits);
  }

  static Driver forClientName(String name) {
    for (Driver driver : values()) {
      if (driver.clientName.equals(name)) {
        return driver;
      }
    }
    return UNKNOWN;
  }

  boolean hasTrait(Trait trait) {
    return traits.contains(trait);
  }

  /** Returns whether the driver may send statements that were issued before the previous reply. */
  public boolean queuesStatements() {
    return !hasTrait(Trait.SYNCHRONOUS);
  }
}
