package io.schemalog.agent.state;

import static java.util.Objects.requireNonNull;

import io.schemalog.agent.log.LogRecord;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.query.RequestId;
import java.util.LinkedHashMap;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The results of applied writes that their senders may still retry. Owned by the event loop. */
public final class RequestResults {
  /** Beyond this many sessions, the one whose last write is oldest is forgotten. */
  static final int MAX_SESSIONS = 4096;

  /** A session with its map, and an entry of that map. */
  private static final int SESSION_BYTES = 150;

  private static final int RESULT_BYTES = 80;

  /** What is known of a request id. */
  public sealed interface Lookup {}

  /** The write was applied, with this result. */
  public record Applied(long affectedRows, long lastInsertId) implements Lookup {}

  /** No applied entry has the request id. */
  public record NotApplied() implements Lookup {}

  /** If the write was applied, its result is no longer held. */
  public record Forgotten() implements Lookup {}

  private static final class Session {
    final NavigableMap<Long, Applied> results = new TreeMap<>();
    long lowWatermark;
    long lastTerm;
  }

  /** In order of last write. */
  private final LinkedHashMap<Long, Session> sessions = new LinkedHashMap<>();

  /** No forgotten session wrote in a later term. */
  private long forgottenTerm;

  private long resultCount;

  public long getSizeBytes() {
    return (long) SESSION_BYTES * sessions.size() + RESULT_BYTES * resultCount;
  }

  public Lookup find(RequestId id) {
    Session session = sessions.get(id.sessionId());
    if (session != null) {
      Applied result = session.results.get(id.sequence());
      if (result != null) {
        return result;
      }
      if (id.sequence() < session.lowWatermark) {
        return new Forgotten();
      }
    }
    return id.firstTerm() != 0 && id.firstTerm() <= forgottenTerm
        ? new Forgotten()
        : new NotApplied();
  }

  void add(LogRecord.Transaction transaction, long term) {
    Session session = sessions.get(transaction.sessionId());
    if (session == null) {
      session = new Session();
    }
    sessions.putLast(transaction.sessionId(), session);
    resultCount -= session.results.size();
    session.lastTerm = term;
    session.lowWatermark = Math.max(session.lowWatermark, transaction.lowWatermark());
    session.results.put(
        transaction.sequence(),
        new Applied(transaction.affectedRows(), transaction.lastInsertId()));
    while (!session.results.isEmpty() && session.results.firstKey() < session.lowWatermark) {
      session.results.pollFirstEntry();
    }
    resultCount += session.results.size();
    if (sessions.size() > MAX_SESSIONS) {
      Session forgotten = requireNonNull(sessions.pollFirstEntry()).getValue();
      forgottenTerm = forgotten.lastTerm;
      resultCount -= forgotten.results.size();
    }
  }

  void encode(ByteWriter writer) {
    writer.writeVarLong(forgottenTerm);
    writer.writeVarInt(sessions.size());
    sessions.forEach((sessionId, session) -> {
      writer.writeLong(sessionId);
      writer.writeVarLong(session.lowWatermark);
      writer.writeVarLong(session.lastTerm);
      writer.writeVarInt(session.results.size());
      session.results.forEach((sequence, result) -> {
        writer.writeVarLong(sequence);
        writer.writeVarLong(result.affectedRows());
        writer.writeVarLong(result.lastInsertId());
      });
    });
  }

  static RequestResults decode(ByteReader reader) {
    RequestResults decoded = new RequestResults();
    decoded.forgottenTerm = reader.readVarLong();
    for (int sessionCount = reader.readLength(); sessionCount > 0; sessionCount--) {
      Session session = new Session();
      decoded.sessions.put(reader.readLong(), session);
      session.lowWatermark = reader.readVarLong();
      session.lastTerm = reader.readVarLong();
      for (int resultCount = reader.readLength(); resultCount > 0; resultCount--) {
        session.results.put(
            reader.readVarLong(), new Applied(reader.readVarLong(), reader.readVarLong()));
      }
      decoded.resultCount += session.results.size();
    }
    return decoded;
  }
}
