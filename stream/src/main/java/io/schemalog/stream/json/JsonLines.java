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
import java.util.Map;

/** Appends the JSON lines of one batch of events to a buffer. Not thread-safe. */
final class JsonLines {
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

  private final ByteWriter output;
  private final Map<TableDefinition, RowTemplate> templates;
  private final RowCursor cursor = new RowCursor();
  private final byte[] writeTime = toBytes(Long.toString(System.currentTimeMillis()));

  /** {@code templates} is a thread-safe cache. */
  JsonLines(ByteWriter output, Map<TableDefinition, RowTemplate> templates) {
    this.output = output;
    this.templates = templates;
  }

  void append(ChangeEvent event) {
    switch (event) {
      case ChangeEvent.SchemaChanged change -> writeLine(SchemaEventJson.format(change));
      case ChangeEvent.SnapshotStarted started ->
          writeSnapshotMarker("\"started\",\"restarted\":" + started.restarted(), started);
      case ChangeEvent.SnapshotCompleted completed ->
          writeSnapshotMarker("\"completed\"", completed);
      case RowChanged row -> writeRow(row);
      case ChangeEvent.ChangePassed _ -> {}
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

  private void writeRow(RowChanged event) {
    RowTemplate template = templates.get(event.definition());
    if (template == null) {
      if (templates.size() > MAX_TEMPLATES) {
        templates.clear();
      }
      template = templates.computeIfAbsent(event.definition(), RowTemplate::new);
    }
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
