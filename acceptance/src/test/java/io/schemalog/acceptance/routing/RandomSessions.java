package io.schemalog.acceptance.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Interleaves random statements of several {@link SessionPair}s. Each session writes rows of its
 * own, so that none waits for a lock.
 */
final class RandomSessions {
  private static final int SESSION_COUNT = 3;
  private static final Pattern PLACEHOLDER = Pattern.compile("<(\\w+)>");

  private static final List<String> VALUES =
      List.of(
          "1",
          "-7",
          "2.50",
          "1e0 / 3",
          "'pear'",
          "'É'",
          "X'00FF'",
          "NULL",
          "18446744073709551615",
          "@<name>",
          "CONCAT(@<name>, 'x')",
          "LAST_INSERT_ID()",
          "ROW_COUNT()",
          "@@time_zone");

  private static final List<String> SETTINGS =
      List.of(
          "time_zone = '+0<digit>:00'",
          "time_zone = DEFAULT",
          "sql_mode = ''",
          "sql_mode = DEFAULT",
          "div_precision_increment = <digit>",
          "wait_timeout = 10<digit>0",
          "last_insert_id = <digit>",
          "sql_select_limit = 1 + <digit>",
          "autocommit = 0",
          "autocommit = 1",
          "autocommit = 1");

  private static final String PREPARATION =
      "PREPARE <name> FROM 'SELECT id FROM item WHERE seller_id = <seller> AND name > HEX(?) ORDER BY id'";

  /** Those that begin with {@code ?} are prepared. */
  private static final List<String> STATEMENTS =
      """
      SET @<name> = <value>
      SET @<name> = <value>, <setting>
      ?SET @<name> = <value>
      SET <setting>
      SELECT @<name>, @<name>, LAST_INSERT_ID(), ROW_COUNT()
      ?SELECT HEX(@<name>), code, LAST_INSERT_ID() + 1 FROM currency ORDER BY code
      SELECT @@autocommit, @@time_zone, @@sql_mode, @@wait_timeout, 1 / 3, @@warning_count
      SHOW VARIABLES WHERE Variable_name IN ('autocommit', 'last_insert_id', 'time_zone')
      SELECT name INTO @<name> FROM item WHERE seller_id = <seller> AND id = <digit>
      SELECT SQL_CALC_FOUND_ROWS id FROM item WHERE seller_id = <seller> ORDER BY id LIMIT 1; SELECT FOUND_ROWS(); DO 0
      SELECT * FROM item WHERE seller_id = <seller> ORDER BY id; SELECT FOUND_ROWS() + 0; DO 0
      SELECT code + 1 FROM currency ORDER BY code; SHOW WARNINGS
      INSERT INTO item (seller_id, id, name) VALUES (<seller>, <digit>, REPEAT('ab', <digit>)); SHOW WARNINGS
      ?REPLACE INTO item (seller_id, id, name) VALUES (<seller>, <digit>, LEFT(HEX(@<name>), 8))
      DELETE FROM item WHERE seller_id = <seller> AND id = <digit>
      <write>INSERT INTO local_cart (sku) VALUES (<sku>)
      <write>INSERT INTO local_cart (sku) VALUES (<sku>), (<sku>) ON DUPLICATE KEY UPDATE n = <digit>
      <write>UPDATE local_cart SET n = LAST_INSERT_ID(id) WHERE sku = <sku>
      DO LAST_INSERT_ID(<digit>)
      SELECT missing FROM currency
      SHOW COUNT(*) ERRORS
      BEGIN
      COMMIT
      COMMIT
      ROLLBACK
      SAVEPOINT <name>
      ROLLBACK TO <name>
      CREATE TEMPORARY TABLE IF NOT EXISTS t<name> (id SERIAL, n INT)
      DROP TEMPORARY TABLE IF EXISTS t<name>
      ?INSERT INTO t<name> (n) VALUES (<digit>)
      SELECT * FROM t<name> ORDER BY id
      SELECT COUNT(*) FROM t<name> JOIN item ON item.id = n WHERE seller_id = <seller>
      SELECT GET_LOCK('<lock>', 0)
      ?SELECT RELEASE_LOCK('<lock>')
      SELECT IS_USED_LOCK('<lock>') = CONNECTION_ID()
      DO RELEASE_ALL_LOCKS()
      <preparation>
      EXECUTE <name> USING @<name>
      DEALLOCATE PREPARE <name>\
      """
          .lines()
          .toList();

  private final RoutedFleet fleet;
  private final int seed;
  private final Random random;
  private int sessionIndex;

  RandomSessions(RoutedFleet fleet, int seed) {
    this.fleet = fleet;
    this.seed = seed;
    this.random = new Random(seed);
  }

  void compare(int statementCount) throws SQLException {
    List<SessionPair> sessions = new ArrayList<>();
    try {
      for (int index = 0; index < SESSION_COUNT; index++) {
        sessions.add(new SessionPair(fleet, "orders"));
        sessions.getLast().compare("SET @seed = " + seed + ", @a = 0, @b = 'b', @c = NULL");
        // Without gap locks.
        sessions.getLast().compare("SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED");
      }
      int errorCount = 0;
      for (int step = 0; step < statementCount; step++) {
        sessionIndex = random.nextInt(SESSION_COUNT);
        errorCount +=
            run(sessions.get(sessionIndex), choose(STATEMENTS)).contains("error ") ? 1 : 0;
      }
      assertThat(errorCount).isLessThan(statementCount / 2);
    } finally {
      for (SessionPair session : sessions) {
        session.close();
      }
    }
  }

  private String run(SessionPair session, String template) {
    if (template.startsWith("<write>")) {
      // The sessions share this table, so no transaction keeps its locks.
      String outcome = session.compare(expand(template.substring("<write>".length())));
      session.compare("SELECT LAST_INSERT_ID(), ROW_COUNT(); COMMIT");
      return outcome;
    }
    if (template.startsWith("EXECUTE")) {
      String sql = expand(template);
      // The router refuses an argument that MySQL would convert to the type of an earlier one.
      return session.compareAfterRefusal(
          sql,
          "PREPARE the statement again",
          expand(PREPARATION.replace("<name>", sql.split(" ", -1)[1])));
    }
    return template.startsWith("?")
        ? session.comparePrepared(expand(template.substring(1)))
        : session.compare(expand(template));
  }

  private String expand(String template) {
    return PLACEHOLDER
        .matcher(template)
        .replaceAll(match -> Matcher.quoteReplacement(expand(generate(match.group(1)))));
  }

  private String generate(String placeholder) {
    return switch (placeholder) {
      case "name" -> choose(List.of("a", "b", "c"));
      case "digit" -> "" + random.nextInt(7);
      case "preparation" -> PREPARATION;
      case "value" -> choose(VALUES);
      case "setting" -> choose(SETTINGS);
      case "lock" -> "seed " + seed + " <name>";
      case "sku" -> "" + (seed * 100 + random.nextInt(20));
      // On shard 0, with the temporary tables.
      case "seller" -> "" + 2 * (seed * 100 + sessionIndex * 10);
      default -> throw new IllegalArgumentException(placeholder);
    };
  }

  private String choose(List<String> options) {
    return options.get(random.nextInt(options.size()));
  }
}
