package io.schemalog.stream.json;

import static io.schemalog.stream.json.JsonText.toBytes;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.row.RowCursor;
import io.schemalog.catalog.value.TextWriter;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.ChangeEvent.RowChanged;
import java.io.IOException;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Writes events as JSON lines, except {@link ChangeEvent.ChangePassed}, which has no JSON form. Not
 * thread-safe.
 */
public final class JsonEventWriter {
  private static final int FLUSH_BYTES = 60 << 10;
  private static final int MAX_TEMPLATES = 20_000;

  private static final byte[] BEFORE = toBytes("{\"before\":");
  private static final byte[] AFTER = toBytes(",\"after\":");
  private static final byte[] OPERATION = toBytes(",\"op\":\"");
  private static final byte[] WRITE_TIME = toBytes("\",\"ts_ms\":");
  private static final byte[] KEY = toBytes(",\"key\":");
  private static final byte[] NO_TRANSACTION = toBytes(",\"transaction\":null");
  private static final byte[] TRANSACTION = toBytes(",\"transaction\":{\"id\":");
  private static final byte[] LAST = toBytes(",\"last\":true}");
  private static final byte[] NOT_LAST = toBytes(",\"last\":false}");
  private static final byte[] SOURCE =
      toBytes(",\"source\":{\"db\":\"" + ClusterDirectory.DATABASE + "\",\"table\":");
  private static final byte[] SHARD = toBytes(",\"shard\":");
  private static final byte[] POSITION = toBytes(",\"position\":");
  private static final byte[] ROW = toBytes(",\"row\":");
  private static final byte[] LOG_TIME = toBytes(",\"ts_ms\":");
  private static final byte[] END = toBytes("}}\n");

  private final OutputStream destination;
  private final ByteWriter output = new ByteWriter(2 * FLUSH_BYTES);
  private final RowCursor cursor = new RowCursor();
  private final Map<TableDefinition, RowTemplate> templates = new HashMap<>();

  public JsonEventWriter(OutputStream destination) {
    this.destination = destination;
  }

  /** Writes {@code events} and flushes. Every write to the destination ends with a whole line. */
  public void write(List<ChangeEvent> events) throws IOException {
    byte[] writeTime = toBytes(Long.toString(System.currentTimeMillis()));
    for (ChangeEvent event : events) {
      if (event instanceof RowChanged row) {
        writeRow(row, writeTime);
      } else {
        writeOtherEvent(event);
      }
      if (output.size() >= FLUSH_BYTES) {
        drain();
      }
    }
    drain();
    destination.flush();
  }

  private void writeOtherEvent(ChangeEvent event) {
    switch (event) {
      case ChangeEvent.SchemaChanged change -> writeLine(SchemaEventJson.format(change));
      case ChangeEvent.SnapshotStarted started ->
          writeSnapshotMarker("\"started\",\"restarted\":" + started.restarted(), started);
      case ChangeEvent.SnapshotCompleted completed ->
          writeSnapshotMarker("\"completed\"", completed);
      case RowChanged _, ChangeEvent.ChangePassed _ -> {}
    }
  }

  private void writeSnapshotMarker(String members, ChangeEvent event) {
    writeLine(
        "{\"snapshot\":"
            + members
            + ",\"source\":{\"db\":"
            + JsonText.quote(ClusterDirectory.DATABASE)
            + ",\"shard\":"
            + event.position().shard()
            + ",\"position\":\""
            + event.position()
            + "\"}}");
  }

  private void writeLine(String json) {
    output.writeRaw(json.getBytes(UTF_8));
    output.writeByte('\n');
  }

  private void drain() throws IOException {
    if (output.size() > 0) {
      destination.write(output.array(), 0, output.size());
      output.clear();
    }
  }

  private void writeRow(RowChanged event, byte[] writeTime) {
    if (templates.size() > MAX_TEMPLATES) {
      templates.clear();
    }
    RowTemplate template = templates.computeIfAbsent(event.definition(), RowTemplate::new);
    output.writeRaw(BEFORE);
    template.writeImage(event.before(), cursor, output);
    output.writeRaw(AFTER);
    template.writeImage(event.after(), cursor, output);
    output.writeRaw(OPERATION);
    output.writeByte(
        switch (event.operation()) {
          case INSERT -> 'c';
          case UPDATE -> 'u';
          case DELETE -> 'd';
          case SNAPSHOT -> 'r';
        });
    output.writeRaw(WRITE_TIME);
    output.writeRaw(writeTime);
    output.writeRaw(KEY);
    template.writeKey(event.latestImage(), cursor, output);
    if (event.operation() == ChangeEvent.Operation.SNAPSHOT) {
      output.writeRaw(NO_TRANSACTION);
    } else {
      output.writeRaw(TRANSACTION);
      writePosition(event.position());
      output.writeRaw(event.lastInTransaction() ? LAST : NOT_LAST);
    }
    writeSource(event, template);
  }

  private void writeSource(RowChanged event, RowTemplate template) {
    output.writeRaw(SOURCE);
    JsonText.writeString(event.table(), output);
    output.writeRaw(SHARD);
    TextWriter.writeLong(event.position().shard(), output);
    output.writeRaw(POSITION);
    writePosition(event.position());
    output.writeRaw(ROW);
    TextWriter.writeLong(event.rowNumber(), output);
    template.writeFingerprintMember(output);
    output.writeRaw(LOG_TIME);
    TextWriter.writeLong(event.timestampMillis(), output);
    output.writeRaw(END);
  }

  private void writePosition(LogPosition position) {
    output.writeByte('"');
    TextWriter.writeLong(position.shard(), output);
    output.writeByte(':');
    TextWriter.writeLong(position.term(), output);
    output.writeByte(':');
    TextWriter.writeLong(position.index(), output);
    output.writeByte('"');
  }
}
