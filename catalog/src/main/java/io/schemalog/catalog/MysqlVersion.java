package io.schemalog.catalog;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A release of MySQL, and everything in which the supported releases differ for Schemalog.
 *
 * @param id as in {@code MYSQL_VERSION_ID} and in versioned comments: 80402 for 8.4.2
 */
public record MysqlVersion(int id) {
  public static final String SUPPORTED_RELEASES = "MySQL 8.0.30 or a later 8.x or 9.x";

  /** The first release with generated invisible primary keys, whose variables each session sets. */
  public static final MysqlVersion OLDEST = new MysqlVersion(80030);

  /** Any release of 8.4, whose reading of SQL applies where no server has executed it yet. */
  public static final MysqlVersion DEFAULT = new MysqlVersion(80499);

  private static final int MAX_ID = 99999;
  private static final Pattern NUMBER = Pattern.compile("(\\d{1,2})\\.(\\d{1,2})\\.(\\d{1,2})");

  /** Other products, which report a number of MySQL or one in its range. */
  private static final Pattern OTHER_PRODUCT = Pattern.compile("(?i)MariaDB|TiDB|Vitess|OceanBase");

  /** Parses a value of {@code @@version}. Any other text gives the id 0. */
  public static MysqlVersion parse(String text) {
    Matcher number = NUMBER.matcher(text);
    int id = 0;
    if (number.lookingAt()) {
      for (int group = 1; group <= 3; group++) {
        id = id * 100 + Integer.parseInt(number.group(group));
      }
    }
    return new MysqlVersion(id);
  }

  /** Returns why a server that greets with {@code text} is refused, or null if it is supported. */
  public static @Nullable String findRefusal(String text) {
    int id = parse(text).id;
    if (id >= OLDEST.id && id <= MAX_ID && !OTHER_PRODUCT.matcher(text).find()) {
      return null;
    }
    // MariaDB 10 greets with this prefix.
    String version = text.replaceFirst("^5\\.5\\.5-", "");
    return "use " + SUPPORTED_RELEASES + " (the version is " + version + ")";
  }

  /** Returns the statement whose row has the binary log's file, offset, filters and GTID set. */
  public String getLogStatusStatement() {
    return id < 80200 ? "SHOW MASTER STATUS" : "SHOW BINARY LOG STATUS";
  }

  /** Returns the statement that deletes the binary log and the executed GTID set. */
  public String getLogResetStatement() {
    return id < 80200 ? "RESET MASTER" : "RESET BINARY LOGS AND GTIDS";
  }

  public boolean hasTaggedGtids() {
    return id >= 80300;
  }

  /** Returns whether {@code restrict_fk_on_non_standard_key} exists. */
  public boolean restrictsParentKeys() {
    return id >= 80400;
  }

  /**
   * Returns whether {@code REFERENCES} on a column creates a foreign key, and may omit the parent's
   * columns. Earlier releases ignore it, as does a replica of one.
   */
  public boolean enforcesColumnReferences() {
    return id >= 90000;
  }

  /**
   * Returns whether {@code ENUM('0', '1') DEFAULT 1} is known to mean the label, and not the first
   * member. The release that changed this is not known, so prefer the server's own definition.
   */
  public boolean readsNumericDefaultAsLabel() {
    return id >= 90600;
  }

  /** Returns whether {@code MD5} and {@code SHA1} exist without a component. */
  public boolean hasClassicHashes() {
    return id < 90600;
  }

  /**
   * Returns whether an index build may crash when one of its threads finds a duplicate in a table
   * with a {@code TIME}. 9.6.0 does, and the first release that does is not known.
   */
  public boolean mayCrashInParallelIndexBuild() {
    return id >= 90000;
  }

  public boolean hasVectors() {
    return id >= 90000;
  }

  @Override
  public String toString() {
    return id / 10000 + "." + id / 100 % 100 + "." + id % 100;
  }
}
