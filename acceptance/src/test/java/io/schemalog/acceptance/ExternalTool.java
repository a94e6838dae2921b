package io.schemalog.acceptance;

import static org.junit.jupiter.api.Assumptions.abort;

import io.schemalog.catalog.MysqlVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A program or library outside the Maven build that a test needs. Without it the test is reported
 * as skipped, or fails if the system property {@value #REQUIRED_PROPERTY} is true, as under {@code
 * .ci/run}, which installs every one of them.
 *
 * <p>Annotate the test class or method with {@link RequiresTool}. Call {@link #require} only from
 * code that tests share, and never first in a {@code @BeforeAll} method, where an abort makes the
 * class report no tests instead of skipped ones.
 */
public enum ExternalTool {
  ALEMBIC("", "python3", "-c", "import alembic, MySQLdb"),
  C_COMPILER("", "cc", "--version"),
  CHROMEDRIVER("", "chromedriver", "--version"),
  CHROMIUM("", "chromium", "--version"),
  DBD_MARIADB("", "perl", "-MDBD::MariaDB", "-e", "1"),
  DJANGO("", "python3", "-c", "import django, MySQLdb"),
  FAKETIME(
      "2001", "env", ExternalTool.FAKETIME_PRELOAD, "FAKETIME=2001-06-01 00:00:00", "date", "+%Y"),
  KNEX("", "node", "--eval", "require('knex'); require('mysql2')"),
  MARIADB_CONNECTOR_C("", "python3", "-c", "import ctypes; ctypes.CDLL('libmariadb.so.3')"),
  /** MySQL's own client. Debian installs MariaDB's, which has other options, under this name. */
  MYSQL_CLIENT("Ver 8.", "mysql", "--version"),
  /** The server under test, of any supported release. */
  MYSQL_SERVER("Ver ", "mysqld", "--version"),
  MYSQL_8_0("Ver 8.0.", getServerProgram("8_0"), "--version"),
  MYSQL_8_4("Ver 8.4.", getServerProgram("8_4"), "--version"),
  MYSQL_9("Ver 9.", getServerProgram("9"), "--version"),
  NODE_MYSQL2("", "node", "--eval", "require('mysql2')"),
  OPENSSL("OpenSSL", "openssl", "version"),
  PERCONA_TOOLKIT("", "pt-online-schema-change", "--version"),
  PHP("", "php", "--ri", "pdo_mysql"),
  PROMTOOL("", "promtool", "--version"),
  PYMYSQL("", "python3", "-c", "import pymysql"),
  RAILS("", "ruby", "-ractive_record", "-rmysql2", "-e", "1"),
  RELEASE_0_1_0("0.1.0", "sh", "-c", "\"$LEGACY_SCHEMALOG\" --version"),
  RELEASE_0_3_0("0.3.0", "sh", "-c", "\"$OLD_SCHEMALOG\" --version"),
  RELEASE_0_4_0("0.4.0", "sh", "-c", "\"$PREVIOUS_SCHEMALOG\" --version"),
  RELEASE_0_4_1("0.4.1", "sh", "-c", "\"$SCHEMALOG_0_4_1\" --version"),
  SEQUELIZE("", "node", "--eval", "require('sequelize'); require('mysql2')"),
  SQLALCHEMY("", "python3", "-c", "import sqlalchemy, MySQLdb"),
  SYSBENCH("", "sysbench", "--version");

  /**
   * Replaces the {@code faketime} wrapper, which fails if a killed process with its pid has left a
   * semaphore. The dynamic linker expands {@code $LIB}.
   */
  public static final String FAKETIME_PRELOAD = "LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1";

  static final String REQUIRED_PROPERTY = "schemalog.requireTools";

  private static final Map<ExternalTool, Boolean> PROBE_RESULTS = new ConcurrentHashMap<>();

  private final String expectedOutput;

  @SuppressWarnings("ImmutableEnumChecker") // List.of returns an immutable list.
  private final List<String> probeCommand;

  ExternalTool(String expectedOutput, String... probeCommand) {
    this.expectedOutput = expectedOutput;
    this.probeCommand = List.of(probeCommand);
  }

  /** Returns the variable {@code MYSQLD_<release>}, or else the program on {@code PATH}. */
  private static String getServerProgram(String release) {
    return System.getenv().getOrDefault("MYSQLD_" + release, "mysqld");
  }

  /** Returns the release of {@link #MYSQL_SERVER}. */
  public static MysqlVersion findServerVersion() {
    return MysqlVersion.parse(
        CommandResult.run(List.of("env", "mysqld", "--version"))
            .output()
            .replaceFirst("(?s).* Ver ", ""));
  }

  /** Returns the program that the probe runs. */
  public String getProgram() {
    return probeCommand.getFirst();
  }

  /** Skips or fails the calling test unless this tool is installed. */
  public void require() {
    if (!checkInstalled()) {
      abort(describeAbsence());
    }
  }

  /** Returns whether this tool is installed, and throws instead of false if tools are required. */
  boolean checkInstalled() {
    boolean isInstalled = PROBE_RESULTS.computeIfAbsent(this, ExternalTool::runProbe);
    if (!isInstalled && Boolean.getBoolean(REQUIRED_PROPERTY)) {
      throw new AssertionError(describeAbsence() + ", and " + REQUIRED_PROPERTY + " is true");
    }
    return isInstalled;
  }

  String describeAbsence() {
    return "%s is not installed: `%s` must succeed%s"
        .formatted(
            this,
            String.join(" ", probeCommand),
            expectedOutput.isEmpty() ? "" : " and print '" + expectedOutput + "'");
  }

  private boolean runProbe() {
    // env turns a missing executable into an exit status.
    List<String> command = new ArrayList<>(List.of("env"));
    command.addAll(probeCommand);
    CommandResult result = CommandResult.run(command);
    return result.exitStatus() == 0 && result.output().contains(expectedOutput);
  }
}
