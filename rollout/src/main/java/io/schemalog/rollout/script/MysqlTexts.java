package io.schemalog.rollout.script;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.history.StatementTexts;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.rollout.context.LeaderCaller;
import io.schemalog.sql.revert.ShardTexts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Gatherers;

/**
 * Asks a shard for MySQL's own {@code SHOW CREATE TABLE}. Every method throws an {@link
 * UncheckedIOException} while the shard cannot ask its MySQL primary.
 */
public record MysqlTexts(LeaderCaller control, int shard) {
  public static MysqlTexts create(ControlClient control, int shard) {
    return new MysqlTexts(control::callLeader, shard);
  }

  /** Returns the current text of those {@code tables} that exist. */
  public Map<String, String> readTexts(Collection<String> tables) {
    Map<String, String> texts = new TreeMap<>();
    tables.stream()
        .gather(Gatherers.windowFixed(MysqlInspection.MAX_REQUEST_TABLES))
        .forEach(page -> texts.putAll(sendRequest(new ControlRequest.ReadTableTexts(page))));
    return texts;
  }

  /** Returns those {@code tables} whose writes no statement may block. */
  Set<String> findLargeTables(List<String> tables) {
    Set<String> large = new HashSet<>();
    tables.stream()
        .gather(Gatherers.windowFixed(MysqlInspection.MAX_REQUEST_TABLES))
        .forEach(
            page -> large.addAll(sendRequest(new ControlRequest.FindLargeTables(page)).keySet()));
    return large;
  }

  /** Returns a hash of the current text of every table. */
  public Map<String, String> hashTexts() {
    NavigableMap<String, String> hashes = new TreeMap<>();
    for (int count = -1; count < hashes.size(); ) {
      count = hashes.size();
      hashes.putAll(
          sendRequest(new ControlRequest.HashTableTexts(count == 0 ? "" : hashes.lastKey())));
    }
    return hashes;
  }

  /** Returns the texts after {@code trial}, or throws an {@link SqlException} with its refusal. */
  public Map<String, String> tryStatements(ControlRequest.Trial trial) {
    while (true) {
      try {
        return control.callLeader(shard, trial, ControlResponse.TableTexts.class).texts();
      } catch (UncheckedIOException _) {
        // A long trial outlasts the request; a shard that is down fails this call too.
        control.callLeader(shard, new ControlRequest.DescribeTables(List.of()));
      } catch (SqlException failure) {
        throw failure.error() == SqlError.NO_PRIMARY ? createUnavailable(failure) : failure;
      }
    }
  }

  /** Returns what the shard has stored for the statements of {@code rolloutId}, by change id. */
  public Map<String, StatementTexts> readStoredTexts(String rolloutId) {
    String prefix = StatementTexts.getKeyPrefix(rolloutId);
    Map<String, StatementTexts> texts = new HashMap<>();
    control
        .callLeader(shard, new ControlRequest.ReadRecords(prefix), ControlResponse.Records.class)
        .records()
        .forEach(record ->
            texts.put(
                record.key().substring(prefix.length()), StatementTexts.fromBytes(record.value())));
    return texts;
  }

  /** Returns what the revert of {@code rolloutId}, which has {@code history}, needs. */
  ShardTexts readForRevert(String rolloutId, ControlResponse.RolloutChanges history) {
    return new ShardTexts(
        readStoredTexts(rolloutId), readTexts(history.current().tables().keySet()));
  }

  private Map<String, String> sendRequest(ControlRequest.TextRequest request) {
    try {
      return control.callLeader(shard, request, ControlResponse.TableTexts.class).texts();
    } catch (SqlException failure) {
      throw createUnavailable(failure);
    }
  }

  private UncheckedIOException createUnavailable(SqlException failure) {
    return new UncheckedIOException(
        "shard " + shard + ": " + failure.getMessage(), new IOException(failure));
  }
}
