package io.schemalog.sql.routing;

import io.schemalog.sql.dml.Functions;
import io.schemalog.sql.parser.ReservedWords;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * What a stored routine may do, at most. {@code information_schema} drops the escapes of a body's
 * strings, so a word counts wherever it appears, also in a string or a comment.
 *
 * @param leavesState whether it may leave state on its connection, or call another routine
 * @param endsTransactions whether it may begin or end a transaction
 */
public record RoutineBody(boolean leavesState, boolean endsTransactions, boolean usesTables) {
  /** That of a routine whose body is not visible. */
  public static final RoutineBody UNKNOWN = new RoutineBody(true, true, true);

  /** That of a routine which only computes a value. */
  public static final RoutineBody PURE = new RoutineBody(false, false, false);

  /** With the system variables that routines usually set, whose names locals seldom have. */
  private static final Pattern STATE =
      Pattern.compile(
          """
          (?i)@|(?<![a-z_])(CALL|PREPARE|EXECUTE|TEMPORARY|(GET|RELEASE|IS)_\\w*LOCKS?\
          |SET\\s+(SESSION|LOCAL|NAMES)|autocommit|time_zone|\\w+_(checks|max_len|wait_timeout)\
          |sql_(?!calc_)\\w+|character_set_\\w+|collation_\\w+|lc_\\w+|transaction_isolation)\\b\
          """);

  /**
   * The other session variables of MySQL 8.0 to 9.6, which count only as an assignment's target.
   */
  private static final Pattern SYSTEM_VARIABLE_ASSIGNMENT =
      Pattern.compile(
          """
          (?i)(?<![\\w.])(auto_increment_(increment|offset)|big_tables|block_encryption_mode\
          |(binlog|innodb|myisam|optimizer|pseudo|session_track)_\\w+|completion_type\
          |\\w+_(buffer|buff|block|cache|mem|prealloc|table)_size|cte_max_recursion_depth\
          |connection_memory_(chunk_size|limit)|div_precision_increment|end_markers_in_json\
          |default_(collation_for_utf8mb4|(tmp_)?storage_engine|table_encryption|week_format)\
          |eq_range_index_dive_limit|explain_(format|json_format_version)\
          |explicit_defaults_for_timestamp|generated_random_password_length\
          |global_connection_memory_tracking|group_replication_consistency|gtid_next|identity\
          |(immediate|original)_server_version|original_commit_timestamp|(last_)?insert_id\
          |information_schema_stats_expiry|internal_tmp_mem_storage_engine|keep_files_on_create\
          |(interactive|wait|(mysqlx|net)_(read|write))_timeout|net_retry_count|long_query_time\
          |low_priority_updates|min_examined_row_limit|old_alter_table|print_identified_with_as_hex\
          |max_(delayed_threads|error_count|execution_time|insert_delayed_threads|join_size\
          |length_for_sort_data|points_in_geometry|seeks_for_key|sort_length|sp_recursion_depth)\
          |profiling(_history_size)?|rand_seed[12]|rbr_exec_mode|require_row_format\
          |restrict_fk_on_non_standard_key|resultset_metadata|secondary_engine_cost_threshold\
          |select_into_disk_sync(_delay)?|show_(create_table_\\w+|gipk_\\w+)|timestamp\
          |terminology_use_previous|transaction_(allow_batching|read_only)|use_secondary_engine\
          |new|show_old_temporals|transaction_write_set_extraction|external_table_\\w+\
          |enable_secondary_engine_statistics\
          |updatable_views_with_limit|windowing_use_high_precision|xa_detach_on_prepare)\
          [`"]?\\s*:?=\
          """);

  private static final Pattern TRANSACTION_CONTROL =
      createWordPattern(
          "ALTER|ANALYZE|CHECK|COMMIT|CREATE|DROP|FLUSH|GRANT|OPTIMIZE|RENAME|REPAIR|REVOKE|ROLLBACK|TRANSACTION|TRUNCATE");

  private static final Pattern TABLE_USE =
      createWordPattern("FROM|TABLE|UPDATE|(INSERT|REPLACE)(?!\\s*\\()");

  /** A word or a closing quote before a parenthesis, after INTO if it is the table of an INSERT. */
  private static final Pattern CALL =
      Pattern.compile(
          "(?is)(\\bINTO\\s++`?)?([\\w$\\P{ASCII}]++[`\"]?|[`\"])(?:\\s|/\\*.*?\\*/|(?:--|#)[^\\n]*+)*+\\(");

  private static final Set<String> UNRESERVED_KEYWORDS =
      Set.of("ANY", "BIT", "DATETIME", "ENUM", "SOME", "VALUE");

  public static RoutineBody analyze(String body) {
    boolean callsRoutine =
        CALL.matcher(body)
            .results()
            .filter(call -> call.group(1) == null)
            .anyMatch(call -> {
              String name = call.group(2).toUpperCase(Locale.ROOT);
              boolean isQualified = body.substring(0, call.start(2)).stripTrailing().endsWith(".");
              return isQualified
                  || !(Functions.isBuiltIn(name)
                      || ReservedWords.isReserved(name)
                      || UNRESERVED_KEYWORDS.contains(name));
            });
    return callsRoutine
            || STATE.matcher(body).find()
            || SYSTEM_VARIABLE_ASSIGNMENT.matcher(body).find()
        ? UNKNOWN
        : new RoutineBody(
            false, TRANSACTION_CONTROL.matcher(body).find(), TABLE_USE.matcher(body).find());
  }

  /** Returns what a statement may do that calls both routines. */
  public RoutineBody combine(RoutineBody other) {
    return new RoutineBody(
        leavesState || other.leavesState,
        endsTransactions || other.endsTransactions,
        usesTables || other.usesTables);
  }

  /** Returns whether {@code other} can do nothing that this cannot. */
  public boolean covers(RoutineBody other) {
    return combine(other).equals(this);
  }

  public int encode() {
    return (leavesState ? 1 : 0) | (endsTransactions ? 2 : 0) | (usesTables ? 4 : 0);
  }

  public static RoutineBody decode(int flags) {
    return new RoutineBody((flags & 1) != 0, (flags & 2) != 0, (flags & 4) != 0);
  }

  /** A keyword can directly follow a number, as in {@code 1e3FROM}. */
  private static Pattern createWordPattern(String words) {
    return Pattern.compile("(?i)(?<![a-z_])(" + words + ")\\b");
  }
}
