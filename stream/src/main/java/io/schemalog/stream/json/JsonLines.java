package io.schemalog.stream.json;

import static io.schemalog.stream.json.JsonText.toBytes;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.value.TextWriter;
import io.schemalog.codec.ByteWriter;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.ChangeEvent.RowChanged;
import io.schemalog.stream.Row;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Appends the JSON lines of one batch of events to a buffer. Not thread-safe. */
final class JsonLines {
  private static final int MAX_TEMPLATES = 20_000;

  private static final byte[] BEFORE = toBytes("{\"before\":");
  private static final byte[] AFTER = toBytes(",\"after\":");
  private static final byte[] OPERATION = toBytes(",\"op\":\"");
  private static final byte[] NO_TRANSACTION = toBytes(",\"transaction\":null");
  private static final byte[] TRANSACTION = toBytes(",\"transaction\":{\"id\":");
  private static final byte[] LAST = toBytes(",\"last\":true}");
  private static final byte[] NOT_LAST = toBytes(",\"last\":false}");
  private static final byte[] GTID = toBytes(",\"gtid\":");
  private static final byte[] SHARD = toBytes(",\"shard\":");
  private static final byte[] POSITION = toBytes(",\"position\":");
  private static final byte[] ROW = toBytes(",\"row\":");
  private static final byte[] END = toBytes("}}\n");

  private final ByteWriter output;
  private final String database;
  private final byte[] sourcePrefix;
  private final ByteWriter gtidText = new ByteWriter();
  private @Nullable String formattedGtid;
  private final Map<TableDefinition, RowTemplate> templates;
  private final ImageWriter images;
  private final ByteWriter positionText = new ByteWriter();
  private final byte[] writeTime =
      toBytes("\",\"ts_ms\":" + System.currentTimeMillis() + ",\"key\":");

  /** {@code templates} is a thread-safe cache. */
  JsonLines(ByteWriter output, String database, Map<TableDefinition, RowTemplate> templates) {
    this.output = output;
    this.database = database;
    this.sourcePrefix =
        (",\"source\":{\"db\":" + JsonText.quote(database) + ",\"table\":").getBytes(UTF_8);
    this.images = new ImageWriter(output);
    this.templates = templates;
  }

  void append(ChangeEvent event) {
    switch (event) {
      case ChangeEvent.SchemaChanged change -> writeLine(SchemaEventJson.format(change, database));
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
            + JsonText.quote(database)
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
    writeImages(event.before(), event.after(), template);
    output.writeRaw(OPERATION);
    output.writeByte(
        switch (event.operation()) {
          case INSERT -> 'c';
          case UPDATE -> 'u';
          case DELETE -> 'd';
          case SNAPSHOT -> 'r';
        });
    output.writeRaw(writeTime);
    images.writeKey(event.latestImage(), template);
    formatPosition(event.position());
    if (event.operation() == ChangeEvent.Operation.SNAPSHOT) {
      output.writeRaw(NO_TRANSACTION);
    } else {
      ByteWriter id = event.gtid() == null ? positionText : formatGtid(event.gtid());
      output.writeRaw(TRANSACTION);
      output.writeRaw(id.array(), 0, id.size());
      output.writeRaw(event.lastInTransaction() ? LAST : NOT_LAST);
    }
    writeSource(event, template);
  }

  private void writeImages(@Nullable Row before, @Nullable Row after, RowTemplate template) {
    output.writeRaw(BEFORE);
    if (before == null) {
      output.writeRaw(JsonText.NULL);
    } else {
      images.writeImage(before, template);
    }
    output.writeRaw(AFTER);
    if (after == null) {
      output.writeRaw(JsonText.NULL);
    } else if (before == null) {
      images.writeImage(after, template);
    } else {
      images.writeUpdatedImage(after, template);
    }
  }

  private void writeSource(RowChanged event, RowTemplate template) {
    output.writeRaw(sourcePrefix);
    JsonText.writeString(event.table(), output);
    output.writeRaw(SHARD);
    TextWriter.writeLong(event.position().shard(), output);
    output.writeRaw(POSITION);
    output.writeRaw(positionText.array(), 0, positionText.size());
    if (event.gtid() != null) {
      output.writeRaw(GTID);
      output.writeRaw(gtidText.array(), 0, gtidText.size());
    }
    output.writeRaw(ROW);
    TextWriter.writeLong(event.rowNumber(), output);
    output.writeRaw(template.fingerprintMember);
    TextWriter.writeLong(event.timestampMillis(), output);
    output.writeRaw(END);
  }

  private ByteWriter formatGtid(String gtid) {
    if (!gtid.equals(formattedGtid)) {
      formattedGtid = gtid;
      gtidText.clear();
      JsonText.writeString(gtid, gtidText);
    }
    return gtidText;
  }

  private void formatPosition(LogPosition position) {
    positionText.clear();
    positionText.writeByte('"');
    TextWriter.writeLong(position.shard(), positionText);
    positionText.writeByte(':');
    TextWriter.writeLong(position.term(), positionText);
    positionText.writeByte(':');
    TextWriter.writeLong(position.index(), positionText);
    positionText.writeByte('"');
  }
}
