package io.schemalog.binlog.row;

import io.schemalog.binlog.event.BinlogEvent;
import io.schemalog.binlog.event.EventReader;
import io.schemalog.binlog.event.EventTypes;
import io.schemalog.binlog.event.EventWindow;
import io.schemalog.binlog.source.ServerFacts;
import io.schemalog.binlog.source.UnfollowableException;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** Counts the rows in the events of one table map, without a definition. Confined to one thread. */
public final class RowCounter {
  private final FieldDecoder[] fields;
  private final RowLayout layout;
  private final List<String> names;
  private final ByteWriter value = new ByteWriter();
  private final ByteWriter scratch = new ByteWriter();
  private final CRC32 checksum = new CRC32();

  /**
   * Reads the part of a table map's {@code body} after the table's name.
   *
   * @throws UnfollowableException if it lacks the full metadata
   */
  public RowCounter(EventReader body, ServerFacts server) throws UnfollowableException {
    TableMap map = new TableMap(body, server);
    fields = map.createDecoders();
    names = map.listNames();
    layout = map.createLayout();
  }

  public RowLayout getLayout() {
    return layout;
  }

  /** Returns the size of a row event's images. {@code head} is after the table id. */
  public static long countImageBytes(BinlogEvent event, EventReader head) {
    int unreadBytes = event.getHead().remaining();
    // The flags, and data about partitions whose length includes itself.
    head.skip(2);
    head.skip(head.readSize(2) - 2);
    head.skip(Math.ceilDiv(head.readPackedSize(), Byte.SIZE) * (isUpdate(event.getType()) ? 2 : 1));
    return event.getBodyLength() - (unreadBytes - head.remaining());
  }

  /**
   * {@code body} is after the table id.
   *
   * @param checksums by column name, gets a checksum of the written values other than NULL
   */
  public int countRows(int eventType, EventWindow body, Map<String, Long> checksums)
      throws IOException {
    EventReader head = body.getReader();
    TableDecoder.skipHeader(head, fields.length);
    int[] firstOrdinals = readOrdinals(head);
    int[] secondOrdinals = isUpdate(eventType) ? readOrdinals(head) : new int[0];
    if (firstOrdinals.length == 0) {
      throw new MalformedDataException("a row image has no columns");
    }
    int rowCount = 0;
    for (; body.countRemainingBytes() > 0; rowCount++) {
      readImage(firstOrdinals, body, eventType == EventTypes.WRITE_ROWS ? checksums : null);
      if (eventType == EventTypes.PARTIAL_UPDATE_ROWS) {
        var _ = TableDecoder.readPatchBitmap(body.getReader(), fields);
      }
      readImage(secondOrdinals, body, checksums);
    }
    return rowCount;
  }

  private static boolean isUpdate(int eventType) {
    return eventType != EventTypes.WRITE_ROWS && eventType != EventTypes.DELETE_ROWS;
  }

  private int[] readOrdinals(EventReader body) {
    return BitSet.valueOf(body.readRaw(Math.ceilDiv(fields.length, Byte.SIZE)))
        .get(0, fields.length)
        .stream()
        .toArray();
  }

  private void readImage(int[] ordinals, EventWindow body, @Nullable Map<String, Long> checksums)
      throws IOException {
    byte[] nullBitmap = body.getReader().readRaw(Math.ceilDiv(ordinals.length, Byte.SIZE));
    for (int index = 0; index < ordinals.length; index++) {
      if (!TableDecoder.isSet(nullBitmap, 0, index)) {
        long fieldChecksum = readChecksum(fields[ordinals[index]], body);
        if (checksums != null) {
          checksums.merge(names.get(ordinals[index]), fieldChecksum, Long::sum);
        }
      }
    }
  }

  /** A long text counts with its character set, since it is not transcoded. */
  private long readChecksum(FieldDecoder field, EventWindow body) throws IOException {
    checksum.reset();
    EventReader reader = body.getReader();
    int length = field.findEncodedLength(reader);
    if (length >= 0 && (length > EventWindow.MIN_BYTES || field.isJson() || field.isHidden())) {
      body.skipBytes(length, checksum);
      return checksum.getValue() + field.getCharset().hashCode();
    }
    value.clear();
    try {
      field.writeField(reader, value, scratch);
    } catch (ArrayIndexOutOfBoundsException _) {
      // A replica logs the number of a label that it lacks.
      return -1;
    }
    checksum.update(value.array(), 0, value.size());
    return checksum.getValue();
  }
}
