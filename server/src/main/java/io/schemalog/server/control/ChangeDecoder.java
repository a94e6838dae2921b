package io.schemalog.server.control;

import io.schemalog.agent.log.LogRecord;
import io.schemalog.replication.LogEntry;
import io.schemalog.server.primary.ServerContext;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the log entry of a large schema change on the worker thread, since thousands of
 * definitions would keep the event loop from its peers and readers. Owned by the event loop.
 */
public final class ChangeDecoder {
  /** A shorter change takes a few milliseconds. */
  static final int MIN_LARGE_CHANGE_BYTES = 64 << 10;

  private final ServerContext context;
  private @Nullable CompletableFuture<LogRecord> decoding;
  private long decodedIndex;

  public ChangeDecoder(ServerContext context) {
    this.context = context;
  }

  /** Returns the record of the committed {@code entry}, or null and resumes the log later. */
  public @Nullable LogRecord tryDecode(LogEntry entry) {
    byte[] payload = entry.payload();
    if (payload.length < MIN_LARGE_CHANGE_BYTES || payload[0] != LogRecord.SCHEMA_CHANGED_TAG) {
      decoding = null;
      return LogRecord.decode(payload);
    }
    if (decoding == null || decodedIndex != entry.index()) {
      decodedIndex = entry.index();
      decoding = CompletableFuture.supplyAsync(() -> LogRecord.decode(payload), context.worker());
      decoding.whenCompleteAsync((_, _) -> context.log().resumeApply(), context.loop());
    }
    return decoding.getNow(null);
  }
}
