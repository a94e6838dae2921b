package io.schemalog.binlog.copy;

import static io.schemalog.sql.ddl.render.SqlText.quoteIdentifier;
import static java.util.stream.Collectors.joining;

import io.schemalog.binlog.source.MysqlSession;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;

/**
 * The triggers that repeat each write in a {@link ShadowTable}. Unlike those of
 * pt-online-schema-change, they replace no other row, take no gap lock, and record an error instead
 * of failing the write. See journal/online-table-copies.md.
 */
public record CopyTriggers(ShadowTable shadow) {
  /** Routers exempt the triggers whose names start with {@code pt_osc_} from their checks. */
  private static final String NAME_PREFIX = "pt_osc_schemalog_";

  private static final List<String> EVENTS = List.of("DELETE", "UPDATE", "INSERT");

  /** It has the SQLSTATE of a warning, so SQLEXCEPTION does not include it. */
  private static final int DATA_TRUNCATED_ERROR = 1265;

  /** Returns whether the trigger {@code name} belongs to an online copy. */
  public static boolean isOwn(String name) {
    return name.startsWith(NAME_PREFIX);
  }

  static boolean belongsTo(String name, String token) {
    return name.startsWith(NAME_PREFIX + token + "_");
  }

  static List<String> listNames(MysqlSession session, String database, String table)
      throws SQLException {
    return session
        .queryRows(
            "SELECT trigger_name FROM information_schema.triggers WHERE event_object_schema = ? AND event_object_table = ?",
            database,
            table)
        .stream()
        .map(List::getFirst)
        .toList();
  }

  static void dropTrigger(MysqlSession session, String database, String name) throws SQLException {
    session.execute(
        "DROP TRIGGER IF EXISTS " + quoteIdentifier(database) + "." + quoteIdentifier(name));
  }

  void createTriggers() throws SQLException {
    for (String event : EVENTS) {
      shadow
          .session()
          .execute(
              """
              CREATE TRIGGER %s.%s AFTER %s ON %s FOR EACH ROW BEGIN
                DECLARE EXIT HANDLER FOR SQLEXCEPTION, %d BEGIN
                  DECLARE error_number INT;
                  DECLARE error_text TEXT CHARACTER SET utf8mb4;
                  DECLARE CONTINUE HANDLER FOR 1049, 1146 BEGIN END;
                  GET STACKED DIAGNOSTICS CONDITION 1 error_number = MYSQL_ERRNO, error_text = MESSAGE_TEXT;
                  INSERT IGNORE INTO %s VALUES (CONNECTION_ID(), error_number, error_text);
                END;
                %s
              END\
              """
                  .formatted(
                      quoteIdentifier(shadow.database()),
                      formatName(event),
                      event,
                      shadow.formatSource(),
                      DATA_TRUNCATED_ERROR,
                      shadow.formatViolations(),
                      formatBody(event)));
    }
  }

  boolean areComplete() throws SQLException {
    return listNames(shadow.session(), shadow.database(), shadow.plan().table())
        .containsAll(EVENTS.stream().map(this::formatName).toList());
  }

  /** Also drops those of earlier copies of the table. */
  void dropTriggers() throws SQLException {
    for (String name : listNames(shadow.session(), shadow.database(), shadow.plan().table())) {
      if (isOwn(name)) {
        dropTrigger(shadow.session(), shadow.database(), name);
      }
    }
  }

  private String formatName(String event) {
    return NAME_PREFIX + shadow.token() + "_" + event;
  }

  /** A row is inserted before it is changed, since a search for an absent one locks a gap. */
  private String formatBody(String event) {
    CopyPlan plan = shadow.plan();
    String insert = formatInsert("", "NEW");
    String delete =
        formatPlaceholder("OLD")
            + " DELETE FROM %s WHERE %s;"
                .formatted(shadow.formatName(), plan.formatKeyMatch("OLD", shadow.formatName()));
    return switch (event) {
      case "DELETE" -> delete;
      case "INSERT" -> insert + formatValueCheck();
      default ->
          "IF %s THEN %s UPDATE %s SET %s WHERE %s; ELSE %s %s END IF;%s"
              .formatted(
                  formatSameKey(),
                  formatPlaceholder("NEW"),
                  shadow.formatName(),
                  formatAssignments(),
                  plan.formatKeyMatch("NEW", shadow.formatName()),
                  delete,
                  insert,
                  formatValueCheck());
    };
  }

  /** The next statement overwrites or deletes this row, so its values need not fit. */
  private String formatPlaceholder(String row) {
    return "BEGIN DECLARE CONTINUE HANDLER FOR %d BEGIN END; %s END;"
        .formatted(DATA_TRUNCATED_ERROR, formatInsert("IGNORE ", row));
  }

  private String formatInsert(String modifier, String row) {
    return "INSERT %sINTO %s (%s) VALUES (%s);"
        .formatted(
            modifier,
            shadow.formatName(),
            shadow.plan().formatTargetColumns(),
            shadow.plan().formatSourceColumns(row + "."));
  }

  private String formatSameKey() {
    return Stream.concat(
            shadow.plan().listSourceKey().stream(),
            shadow.plan().listTargetKey().stream()
                .map(pair -> quoteIdentifier(pair.source().name())))
        .distinct()
        .map(column -> "CAST(OLD.%s AS BINARY) <=> CAST(NEW.%1$s AS BINARY)".formatted(column))
        .collect(joining(" AND "));
  }

  private String formatAssignments() {
    return Stream.concat(
            shadow.plan().listCopiedColumns().stream()
                .map(pair ->
                    quoteIdentifier(pair.target().name())
                        + " = NEW."
                        + quoteIdentifier(pair.source().name())),
            shadow.plan().listAddedColumns().stream()
                .map(column -> quoteIdentifier(column.name()) + " = DEFAULT"))
        .collect(joining(", "));
  }

  /** Strict mode rounds numbers and times, and the verification may have passed this row. */
  private String formatValueCheck() {
    CopyPlan plan = shadow.plan();
    return !plan.mayChangeValues()
        ? ""
        : " IF (SELECT %s FROM %s AS original WHERE %s FOR SHARE) THEN SIGNAL SQLSTATE '45000' SET MESSAGE_TEXT = 'a value would change'; END IF;"
            .formatted(
                plan.formatMismatch(shadow.formatName(), " FOR SHARE"),
                shadow.formatSource(),
                plan.listSourceKey().stream()
                    .map(column -> "original.%s = NEW.%1$s".formatted(column))
                    .collect(joining(" AND ")));
  }
}
