package io.schemalog.mysqlquery.topology;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What one MySQL server has answered to one poll.
 *
 * @param variables the row of {@link #VARIABLES_QUERY}
 * @param channels the rows of {@code SHOW REPLICA STATUS}, without their empty values
 */
record ServerReport(Map<String, String> variables, List<Map<String, String>> channels) {
  static final String VARIABLES_QUERY =
      """
      SELECT @@server_uuid AS uuid, @@read_only AS read_only, @@GLOBAL.gtid_executed AS executed,
        @@sync_binlog = 1 AND @@innodb_flush_log_at_trx_commit = 1
          AND @@replica_skip_errors = 'OFF' AND @@replica_exec_mode = 'STRICT' AS applies_safely,
        @@sync_relay_log = 1 AND NOT @@relay_log_recovery AS keeps_relay_log\
      """;

  static final List<@Nullable String> VARIABLE_NAMES =
      List.of("uuid", "read_only", "executed", "applies_safely", "keeps_relay_log");

  private static final String FILTER = "filter";
  private static final Set<String> STATUS_COLUMNS =
      Set.of("Replica_IO_Running", "Source_UUID", "Executed_Gtid_Set", "Retrieved_Gtid_Set");

  private static final Pattern LAST_NUMBER =
      Pattern.compile("([0-9a-f-]{36}):(?:\\d++[:-](?=\\d))*+(\\d+)");

  /** Returns the keys of {@link #channels} for the status's columns, or null for an unused one. */
  static List<@Nullable String> selectColumns(List<String> names) {
    List<@Nullable String> keys = new ArrayList<>();
    for (String name : names) {
      keys.add(
          name.startsWith("Replicate_") ? FILTER : STATUS_COLUMNS.contains(name) ? name : null);
    }
    return keys;
  }

  /** Returns whether the choice of a primary is the same with either report. */
  boolean hasSameRole(ServerReport other) {
    if (!getUuid().equals(other.getUuid())
        || isWritable() != other.isWritable()
        || channels.size() != other.channels.size()) {
      return false;
    }
    for (int index = 0; index < channels.size(); index++) {
      Map<String, String> own = channels.get(index);
      Map<String, String> others = other.channels.get(index);
      if (!Objects.equals(own.get("Replica_IO_Running"), others.get("Replica_IO_Running"))
          || !Objects.equals(own.get("Source_UUID"), others.get("Source_UUID"))) {
        return false;
      }
    }
    return true;
  }

  boolean keepsRelayLog() {
    return "1".equals(variables.get("keeps_relay_log"));
  }

  String getUuid() {
    return variables.getOrDefault("uuid", "");
  }

  boolean isWritable() {
    return "0".equals(variables.get("read_only"));
  }

  boolean hasRunningReceiver() {
    return channels.stream().anyMatch(channel -> !"No".equals(channel.get("Replica_IO_Running")));
  }

  ReplicationGraph.Node toNode(boolean isListed) {
    return new ReplicationGraph.Node(
        getUuid(),
        isListed,
        isWritable(),
        channels.stream()
            .filter(channel -> "Yes".equals(channel.get("Replica_IO_Running")))
            .map(channel -> channel.getOrDefault("Source_UUID", ""))
            .toList());
  }

  /** Returns whether a channel, connected or not, last received from {@code sourceUuid}. */
  boolean hasChannelFrom(String sourceUuid) {
    return channels.stream().anyMatch(channel -> sourceUuid.equals(channel.get("Source_UUID")));
  }

  /** Returns whether a receiver of this server is connected to {@code sourceUuid}. */
  boolean receivesFrom(String sourceUuid) {
    for (Map<String, String> channel : channels) {
      if ("Yes".equals(channel.get("Replica_IO_Running"))
          && sourceUuid.equals(channel.get("Source_UUID"))) {
        return !sourceUuid.equals(getUuid());
      }
    }
    return false;
  }

  /** Returns whether the server has all rows of the transactions that it counts as executed. */
  boolean appliesEverything() {
    for (Map<String, String> channel : channels) {
      if (channel.containsKey(FILTER)) {
        return false;
      }
    }
    return "1".equals(variables.get("applies_safely"));
  }

  /** Returns the number of the last untagged transaction of each origin that it has executed. */
  Map<String, Long> listLastTransactions() {
    return LAST_NUMBER
        .matcher(variables.getOrDefault("executed", ""))
        .results()
        .collect(Collectors.toMap(match -> match.group(1), match -> Long.valueOf(match.group(2))));
  }

  /** Returns whether this replica has executed another server's {@link #listLastTransactions}. */
  boolean hasExecuted(Map<String, Long> lastTransactions) {
    String executed =
        channels.isEmpty() ? "" : channels.getFirst().getOrDefault("Executed_Gtid_Set", "");
    return lastTransactions.entrySet().stream()
        .allMatch(last -> containsGtid(executed, last.getKey(), last.getValue()));
  }

  /** Returns whether the transaction {@code uuid:number} survives a crash of this server. */
  boolean hasSaved(String uuid, long number) {
    if (!appliesEverything()) {
      return false;
    }
    for (Map<String, String> channel : channels) {
      if (containsGtid(channel.getOrDefault("Executed_Gtid_Set", ""), uuid, number)
          || (keepsRelayLog()
              && containsGtid(channel.getOrDefault("Retrieved_Gtid_Set", ""), uuid, number))) {
        return true;
      }
    }
    return containsGtid(variables.getOrDefault("executed", ""), uuid, number);
  }

  /** Searches the untagged intervals, which MySQL prints right after their UUID. */
  private static boolean containsGtid(String set, String uuid, long number) {
    int index = set.indexOf(uuid);
    if (index < 0) {
      return false;
    }
    int end = set.indexOf(',', index);
    for (String interval :
        set.substring(index + uuid.length() + 1, end < 0 ? set.length() : end).split(":", -1)) {
      if (!Character.isDigit(interval.charAt(0))) {
        break;
      }
      int dash = interval.indexOf('-');
      long first = Long.parseLong(dash < 0 ? interval : interval.substring(0, dash));
      if (first <= number && number <= Long.parseLong(interval.substring(dash + 1))) {
        return true;
      }
    }
    return false;
  }
}
