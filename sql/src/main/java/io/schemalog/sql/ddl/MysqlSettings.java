package io.schemalog.sql.ddl;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.value.ValueCoercion;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.sql.ddl.syntax.DdlParser;
import io.schemalog.sql.ddl.syntax.DdlStatement;
import io.schemalog.sql.ddl.syntax.DefaultSpec;
import io.schemalog.sql.ddl.syntax.TableClause;
import io.schemalog.sql.script.SessionSettings;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The session variables under which MySQL is to execute DDL.
 *
 * @param variables a value for each of {@link #VARIABLE_NAMES} that was read or assigned
 * @param offsetSeconds the time zone's offset from UTC at each local time that the DDL contains
 */
public record MysqlSettings(
    Map<String, String> variables, NavigableMap<LocalDateTime, Integer> offsetSeconds) {
  /** The defaults of MySQL 8.4, in UTC. */
  public static final MysqlSettings DEFAULT = new MysqlSettings(Map.of(), new TreeMap<>());

  public static final String TIME_ZONE = "time_zone";
  public static final String FOREIGN_KEY_CHECKS = "foreign_key_checks";

  /** Not a variable: the application's account, if that and not the cluster's runs the DDL. */
  public static final String ACCOUNT = "account";

  private static final String SQL_MODE = "sql_mode";
  private static final String EXPLICIT_DEFAULTS = "explicit_defaults_for_timestamp";
  private static final String UTF8MB4_COLLATION = "default_collation_for_utf8mb4";
  private static final String DEFAULT_ENGINE = "default_storage_engine";
  private static final String GENERATES_KEY = "sql_generate_invisible_primary_key";

  public static final List<String> VARIABLE_NAMES = SessionSettings.SERVER_VARIABLE_NAMES;

  /** The modes that decide which values are valid, and how MySQL converts them. */
  private static final Set<String> VALUE_MODES =
      Set.of(
          "ALLOW_INVALID_DATES",
          "ERROR_FOR_DIVISION_BY_ZERO",
          "NO_AUTO_VALUE_ON_ZERO",
          "NO_DIR_IN_CREATE",
          "NO_UNSIGNED_SUBTRACTION",
          "NO_ZERO_DATE",
          "NO_ZERO_IN_DATE",
          "PAD_CHAR_TO_FULL_LENGTH",
          "STRICT_ALL_TABLES",
          "TIME_TRUNCATE_FRACTIONAL",
          "TRADITIONAL");

  private static final List<TableClause> GENERATED_KEY =
      ((DdlStatement.CreateTable)
              DdlParser.parseStatement(
                  "CREATE TABLE t (my_row_id BIGINT UNSIGNED NOT NULL AUTO_INCREMENT INVISIBLE PRIMARY KEY)"))
          .clauses();

  /** {@code offsetSeconds} has the text of each local time as its key. */
  public static MysqlSettings parse(
      Map<String, String> variables, Map<String, Integer> offsetSeconds) {
    NavigableMap<LocalDateTime, Integer> offsets = new TreeMap<>();
    offsetSeconds.forEach((time, offset) -> offsets.put(LocalDateTime.parse(time), offset));
    return new MysqlSettings(variables, offsets);
  }

  /** Returns these settings after a script's {@code assignments}, which override the server's. */
  public MysqlSettings withAssignments(Map<String, String> assignments) {
    if (assignments.isEmpty()) {
      return this;
    }
    Map<String, String> merged = new TreeMap<>(variables);
    // The script's statements are already spelled for the default sql_mode.
    assignments.forEach(
        (name, value) -> merged.put(name, name.equals(SQL_MODE) ? selectModes(value) : value));
    return new MysqlSettings(
        merged, assignments.containsKey(TIME_ZONE) ? new TreeMap<>() : offsetSeconds);
  }

  /**
   * Returns the variables for the executing session. Its {@code sql_mode} is strict, so that a
   * statement fails instead of truncating a value, and reads statements in the default syntax.
   */
  public Map<String, String> mapSessionVariables() {
    Map<String, String> session = new TreeMap<>(variables);
    session.computeIfPresent(SQL_MODE, (_, modes) -> selectModes(modes));
    return session;
  }

  public List<String> listSqlModes() {
    return List.of(variables.getOrDefault(SQL_MODE, "").split(",", -1));
  }

  /** Returns the literal defaults in {@code statement} that are valid as a DATETIME. */
  public static Stream<LocalDateTime> streamLocalTimes(DdlStatement statement) {
    List<TableClause> clauses =
        switch (statement) {
          case DdlStatement.CreateTable create -> create.clauses();
          case DdlStatement.AlterTable alter -> alter.clauses();
          default -> List.of();
        };
    return clauses.stream().flatMap(clause -> Stream.ofNullable(findLocalTime(clause)));
  }

  Collation getUtf8mb4Collation() {
    String name = variables.get(UTF8MB4_COLLATION);
    return name == null ? Collation.SERVER_DEFAULT : new Collation(name.toLowerCase(Locale.ROOT));
  }

  public boolean hasExplicitTimestampDefaults() {
    return isOn(variables.getOrDefault(EXPLICIT_DEFAULTS, "1"));
  }

  /** Returns the stored default of a column of {@code type} whose literal reads {@code time}. */
  LocalDateTime convertDefault(LocalDateTime time, boolean hasOffset, ColumnType type) {
    Map.Entry<LocalDateTime, Integer> offset = offsetSeconds.floorEntry(time);
    if (offset == null || hasOffset == (type.kind() == TypeKind.TIMESTAMP)) {
      return time;
    }
    return time.plusSeconds(hasOffset ? offset.getValue() : -offset.getValue());
  }

  /** Returns the {@code clauses} of a {@code CREATE TABLE} with the engine and key that it gets. */
  List<TableClause> completeClauses(List<TableClause> clauses) {
    List<TableClause> completed = new ArrayList<>(clauses);
    String engine = variables.getOrDefault(DEFAULT_ENGINE, "InnoDB");
    if (!engine.equalsIgnoreCase("InnoDB")
        && clauses.stream().noneMatch(TableClause.SetEngine.class::isInstance)) {
      completed.add(new TableClause.SetEngine(engine));
    }
    if (isOn(variables.getOrDefault(GENERATES_KEY, "0"))
        && completed.stream().noneMatch(MysqlSettings::excludesGeneratedKey)) {
      completed.addAll(0, GENERATED_KEY);
    }
    return completed;
  }

  public void encode(ByteWriter writer) {
    writer.writeMap(new TreeMap<>(variables), (value, _) -> writer.writeString(value));
    writer.writeList(
        offsetSeconds.entrySet(),
        (offset, _) -> {
          writer.writeString(offset.getKey().toString());
          writer.writeInt(offset.getValue());
        });
  }

  public static MysqlSettings decode(ByteReader reader) {
    MysqlSettings settings =
        new MysqlSettings(reader.readMap(ByteReader::readString), new TreeMap<>());
    for (int count = reader.readLength(); count > 0; count--) {
      settings.offsetSeconds.put(LocalDateTime.parse(reader.readString()), reader.readInt());
    }
    return settings;
  }

  private static boolean excludesGeneratedKey(TableClause clause) {
    return (clause instanceof TableClause.AddIndex add
            && add.index().kind() == IndexDefinition.Kind.PRIMARY)
        || (clause instanceof TableClause.SetEngine set
            && !set.engine().equalsIgnoreCase("InnoDB"));
  }

  private static @Nullable LocalDateTime findLocalTime(TableClause clause) {
    DefaultSpec spec =
        switch (clause) {
          case TableClause.AddColumn add -> add.column().defaultValue();
          case TableClause.ChangeColumn change -> change.column().defaultValue();
          case TableClause.AlterDefault alter -> alter.value();
          default -> null;
        };
    if (!(spec instanceof DefaultSpec.Literal(Object value)) || value == null) {
      return null;
    }
    ColumnType type = ColumnType.of(TypeKind.DATETIME, 0, 6);
    try {
      return ValueCoercion.coerce(DefaultLiterals.resolveEncoding(value, type, null), type, "")
              instanceof LocalDateTime time
          ? time.withNano(0)
          : null;
    } catch (SqlException _) {
      return null;
    }
  }

  private static String selectModes(String modes) {
    return Stream.of(modes.toUpperCase(Locale.ROOT).split(",", -1))
        .filter(VALUE_MODES::contains)
        .reduce("STRICT_TRANS_TABLES,NO_ENGINE_SUBSTITUTION", (list, mode) -> list + "," + mode);
  }

  private static boolean isOn(String value) {
    return value.matches("(?i)1|on|true");
  }
}
