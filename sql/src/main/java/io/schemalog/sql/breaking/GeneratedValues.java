package io.schemalog.sql.breaking;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.value.TypeConversion;
import io.schemalog.sql.ddl.syntax.StoredExpression;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * MySQL computes a generated column again when it copies a table, from the new columns and in the
 * statement's session. Its values count as kept only if neither is known to matter.
 */
public final class GeneratedValues {
  /** What an expression reads of its session. One that reads the time zone may read more. */
  public enum Dependency {
    NONE,
    SETTING,
    /** The time zone, if text that it converts to a time has an offset. */
    TEXT_OFFSET,
    TIME_ZONE
  }

  /** The functions whose result depends only on their arguments, and keywords before a "(". */
  private static final Pattern PURE_FUNCTION =
      Pattern.compile(
          """
          json_\\w+ st_\\w+ regexp_\\w+ inet6?_\\w+ abs acos adddate addtime ascii asin atan atan2 bin
          bin_to_uuid bit_count bit_length cast ceil ceiling char_length character_length coalesce
          concat concat_ws conv cos crc32 date date_add date_sub datediff datetime day dayofmonth
          dayofweek dayofyear degrees elt exp extract field find_in_set floor from_base64 from_days
          greatest hex hour ifnull instr isnull last_day least length ln locate log log10 log2 lower
          lpad ltrim makedate maketime md5 microsecond mid minute month nullif octet_length ord pi
          point position pow power quarter radians reverse round rpad rtrim sec_to_time second sha
          sha1 sha2 sign sin soundex sqrt strcmp subdate substr substring_index subtime tan time
          time_to_sec timediff timestamp timestampadd timestampdiff to_base64 to_days to_seconds trim
          truncate unhex upper uuid_to_bin weekday year\
          """
              .replaceAll("\\s+", "|"));

  private static final Set<String> TIME_ZONE_FUNCTIONS = Set.of("from_unixtime", "unix_timestamp");

  /** The functions that convert an argument to a date or time. */
  private static final Pattern TEMPORAL_FUNCTION =
      Pattern.compile(
          "\\w*(date|time|day|week|month|year)\\w*|extract|hour|minute|(micro)?second|quarter|to_seconds");

  private static final Pattern OFFSET = Pattern.compile("[+-]\\d\\d:\\d\\d");

  private GeneratedValues() {}

  /**
   * Returns the columns of {@code target} whose unchanged expression has other inputs or another
   * type.
   */
  public static List<Column> listChangedResults(TableDefinition source, TableDefinition target) {
    List<Column> changed = new ArrayList<>();
    // An expression can read only the generated columns before it.
    for (Column column : target.columns()) {
      String generation = column.generation();
      Column old = generation == null ? null : source.findColumnById(column.id());
      if (generation != null
          && old != null
          && generation.equals(old.generation())
          && (!old.type().equals(column.type())
              || StoredExpression.parse(generation).listColumns(target).stream()
                  .anyMatch(input ->
                      changed.contains(input)
                          || !isSameInput(source.findColumn(input.name()), input)))) {
        changed.add(column);
      }
    }
    return changed;
  }

  /**
   * Returns the stored generated columns of both definitions that have at least {@code minimum}.
   */
  public static List<Column> listDependentColumns(
      TableDefinition source, TableDefinition target, Dependency minimum) {
    Map<Column, Dependency> dependencies = mapDependencies(target);
    return target.columns().stream()
        .filter(
            column -> dependencies.getOrDefault(column, Dependency.NONE).compareTo(minimum) >= 0)
        .filter(column -> isStored(column) && source.findColumnById(column.id()) != null)
        .toList();
  }

  /** Returns whether {@code column} of {@code table} reads no other setting than the time zone. */
  public static boolean readsOnlyTimeZone(Column column, TableDefinition table) {
    if (column.generation() == null) {
      return true;
    }
    StoredExpression expression = StoredExpression.parse(column.generation());
    return !expression.hasOperator("/")
        && expression.listFunctions().stream()
            .allMatch(PURE_FUNCTION.asMatchPredicate().or(TIME_ZONE_FUNCTIONS::contains))
        // An expression can read only the generated columns before it.
        && expression.listColumns(table).stream()
            .filter(input -> table.findOrdinal(input.name()) < table.findOrdinal(column.name()))
            .allMatch(input -> readsOnlyTimeZone(input, table));
  }

  /**
   * Returns the indexes whose entries MySQL computes in the time zone of the session that builds
   * them.
   */
  static List<IndexDefinition> listTimeZoneIndexes(TableDefinition table) {
    Map<Column, Dependency> dependencies = mapDependencies(table);
    dependencies.keySet().removeIf(GeneratedValues::isStored);
    Predicate<IndexDefinition.KeyPart> readsTimeZone =
        part -> {
          String sql = part.expression();
          Dependency dependency =
              sql == null
                  ? dependencies.get(table.findColumnById(part.columnId()))
                  : findDependency(sql, false, table, dependencies);
          return dependency == Dependency.TIME_ZONE || dependency == Dependency.TEXT_OFFSET;
        };
    return table.indexes().stream()
        .filter(index -> index.parts().stream().anyMatch(readsTimeZone))
        .toList();
  }

  private static Map<Column, Dependency> mapDependencies(TableDefinition table) {
    Map<Column, Dependency> dependencies = new HashMap<>();
    for (Column column : table.columns()) {
      String sql = column.generation();
      if (sql != null) {
        dependencies.put(
            column,
            isTimestamp(column)
                ? Dependency.TIME_ZONE
                : findDependency(sql, isTemporal(column), table, dependencies));
      }
    }
    return dependencies;
  }

  private static Dependency findDependency(
      String sql,
      boolean hasTemporalResult,
      TableDefinition table,
      Map<Column, Dependency> dependencies) {
    StoredExpression expression = StoredExpression.parse(sql);
    List<Column> inputs = expression.listColumns(table);
    List<String> functions = expression.listFunctions();
    if (functions.stream().anyMatch(TIME_ZONE_FUNCTIONS::contains)
        || inputs.stream()
            .anyMatch(
                input -> isTimestamp(input) || dependencies.get(input) == Dependency.TIME_ZONE)) {
      return Dependency.TIME_ZONE;
    }
    if ((readsText(expression, inputs) && (hasTemporalResult || convertsToTime(expression, inputs)))
        || inputs.stream().anyMatch(input -> dependencies.get(input) == Dependency.TEXT_OFFSET)) {
      return Dependency.TEXT_OFFSET;
    }
    // A quotient has the digits of div_precision_increment.
    return !expression.hasOperator("/")
            && functions.stream().allMatch(PURE_FUNCTION.asMatchPredicate())
            && inputs.stream().noneMatch(input -> dependencies.get(input) == Dependency.SETTING)
        ? Dependency.NONE
        : Dependency.SETTING;
  }

  private static boolean readsText(StoredExpression expression, List<Column> inputs) {
    return expression.tokens().stream().anyMatch(token -> OFFSET.matcher(token.value()).find())
        || inputs.stream()
            .anyMatch(input ->
                switch (input.type().family()) {
                  case STRING, BYTES, JSON, ENUM, SET -> true;
                  default -> false;
                });
  }

  /** A cast, a temporal function and a comparison with a temporal column convert their operands. */
  private static boolean convertsToTime(StoredExpression expression, List<Column> inputs) {
    return Stream.of("DATE", "TIME", "DATETIME", "TIMESTAMP", "INTERVAL")
            .anyMatch(expression::hasOperator)
        || expression.listFunctions().stream().anyMatch(TEMPORAL_FUNCTION.asMatchPredicate())
        || (inputs.stream().anyMatch(GeneratedValues::isTemporal)
            && Stream.of("=", "<", ">", "BETWEEN", "IN", "CASE", "GREATEST", "LEAST", "NULLIF")
                .anyMatch(expression::hasOperator));
  }

  private static boolean isTemporal(Column column) {
    return switch (column.type().family()) {
      case DATE, TIME, DATETIME -> true;
      default -> false;
    };
  }

  /** An expression can read a value's text, bytes, collation or label number. */
  private static boolean isSameInput(@Nullable Column old, Column column) {
    if (old == null
        || old.id() != column.id()
        || !Objects.equals(old.generation(), column.generation())) {
      return false;
    }
    ColumnType from = old.type();
    ColumnType to = column.type();
    return from.equals(to)
        || (from.family() == to.family()
            && Objects.equals(from.collation(), to.collation())
            && switch (from.family()) {
              case INTEGER, DECIMAL ->
                  from.unsigned() == to.unsigned()
                      && from.scale() == to.scale()
                      && !from.zerofill()
                      && !to.zerofill();
              case STRING -> TypeConversion.preservesEncoding(from, to);
              case ENUM, SET -> Collections.indexOfSubList(to.labels(), from.labels()) == 0;
              default -> false;
            });
  }

  private static boolean isStored(Column column) {
    return column.generation() != null && column.generation().endsWith("STORED");
  }

  private static boolean isTimestamp(Column column) {
    return column.type().kind() == TypeKind.TIMESTAMP;
  }
}
