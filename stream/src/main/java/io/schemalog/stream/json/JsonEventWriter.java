package io.schemalog.stream.json;

import io.schemalog.catalog.TableDefinition;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.stream.ChangeEvent;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Writes events as JSON lines, except {@link ChangeEvent.ChangePassed}, which has no JSON form.
 * Thread-safe: calls format in parallel, and the lines of one call are consecutive.
 */
public final class JsonEventWriter {
  private static final int FLUSH_BYTES = 1 << 20;

  private static final ThreadLocal<ByteWriter> BUFFER = ThreadLocal.withInitial(ByteWriter::new);

  /** Guarded by this object. */
  private final OutputStream destination;

  /** Guarded by this object. Later lines would hide the gap from a consumer that counts them. */
  private boolean hasIncompleteWrite;

  private final String database;
  private final Map<TableDefinition, RowTemplate> templates = new ConcurrentHashMap<>();

  public JsonEventWriter(OutputStream destination) {
    this(destination, ClusterDirectory.DATABASE);
  }

  /** {@code database} is the name that events give, which for MySQL is that of its database. */
  public JsonEventWriter(OutputStream destination, String database) {
    this.destination = destination;
    this.database = database;
  }

  /**
   * Writes {@code events} and flushes. Every write to the destination ends with a whole line. Once
   * a call has failed part-way, every later call throws.
   */
  public void write(List<ChangeEvent> events) throws IOException {
    write(events, () -> {});
  }

  /** Also runs {@code orderListener} just before the first line, so in the order of the output. */
  public void write(List<ChangeEvent> events, Runnable orderListener) throws IOException {
    ByteWriter buffer = BUFFER.get();
    JsonLines lines = new JsonLines(buffer, database, templates);
    Iterator<ChangeEvent> remaining = events.iterator();
    fillBuffer(buffer, lines, remaining);
    synchronized (this) {
      if (hasIncompleteWrite) {
        throw new IOException("an earlier write of events has failed");
      }
      hasIncompleteWrite = true;
      orderListener.run();
      while (buffer.size() > 0) {
        destination.write(buffer.array(), 0, buffer.size());
        fillBuffer(buffer, lines, remaining);
      }
      destination.flush();
      hasIncompleteWrite = false;
    }
    if (buffer.array().length > 4 * FLUSH_BYTES) {
      BUFFER.remove();
    }
  }

  private static void fillBuffer(ByteWriter buffer, JsonLines lines, Iterator<ChangeEvent> events) {
    buffer.clear();
    while (buffer.size() < FLUSH_BYTES && events.hasNext()) {
      lines.append(events.next());
    }
  }
}
