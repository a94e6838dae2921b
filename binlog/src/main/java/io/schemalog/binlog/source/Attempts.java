package io.schemalog.binlog.source;

import io.schemalog.agent.log.LogRecord;
import io.schemalog.agent.log.LogRecord.StatementAttempt;
import io.schemalog.binlog.event.QueryEvent;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.change.Gtid;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a shard's log says about the statements that rollouts have sent to MySQL. Immutable.
 *
 * @param open the attempts whose transactions may still reach the log, oldest first
 * @param unknownChangeIds the changes that a resynchronization may have skipped
 */
public record Attempts(List<StatementAttempt> open, List<String> unknownChangeIds) {
  public static final Attempts EMPTY = new Attempts(List.of(), List.of());

  /** Returns the result of applying {@code record}. */
  public Attempts advance(LogRecord record) {
    return switch (record) {
      case StatementAttempt attempt ->
          new Attempts(Stream.concat(open.stream(), Stream.of(attempt)).toList(), unknownChangeIds);
      case LogRecord.AttemptsEnded(String rolloutId) ->
          new Attempts(
              open.stream().filter(attempt -> !attempt.rolloutId().equals(rolloutId)).toList(),
              unknownChangeIds);
      case LogRecord.Attached _ ->
          new Attempts(
              open,
              Stream.concat(
                      unknownChangeIds.stream(), open.stream().map(StatementAttempt::changeId))
                  .distinct()
                  .toList());
      default -> this;
    };
  }

  public List<StatementAttempt> listOpen(String rolloutId) {
    return open.stream().filter(attempt -> attempt.rolloutId().equals(rolloutId)).toList();
  }

  /** Returns an error if a resynchronization may have skipped the change. */
  public @Nullable SqlException findUnknownOutcome(String changeId) {
    return unknownChangeIds.contains(changeId)
        ? new SqlException(
            SqlError.ROLLOUT_STOPPED,
            "the shard was resynchronized after the statement was sent, so its outcome is unknown; cancel the rollout, and see 'schema diff'")
        : null;
  }

  /** Returns the attempt that has executed {@code event}. A replica logs all three values too. */
  public @Nullable StatementAttempt findOrigin(Gtid gtid, QueryEvent event) {
    for (StatementAttempt attempt : open) {
      if (attempt.serverUuid().equals(gtid.source())
          && attempt.connectionId() == event.connectionId()
          && attempt.epochSecond() == event.startTime().getEpochSecond()) {
        return attempt;
      }
    }
    return null;
  }

  public void encode(ByteWriter writer) {
    writer.writeList(open, StatementAttempt::encode);
    writer.writeStrings(unknownChangeIds);
  }

  public static Attempts decode(ByteReader reader) {
    return new Attempts(reader.readList(StatementAttempt::decode), reader.readStrings());
  }
}
