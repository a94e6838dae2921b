package io.schemalog.binlog.row;

import io.schemalog.binlog.event.EventReader;
import io.schemalog.binlog.event.EventTypes;
import io.schemalog.binlog.source.ServerFacts;
import io.schemalog.binlog.source.UnfollowableException;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;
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

  /**
   * {@code body} is after the table id.
   *
   * @param checksums by column name, gets a checksum of the written values other than NULL
   */
  public int countRows(int eventType, EventReader body, @Nullable Map<String, Long> checksums) {
    TableDecoder.skipHeader(body, fields.length);
    int[] firstOrdinals = readOrdinals(body);
    boolean isUpdate = eventType != EventTypes.WRITE_ROWS && eventType != EventTypes.DELETE_ROWS;
    int[] secondOrdinals = isUpdate ? readOrdinals(body) : new int[0];
    if (firstOrdinals.length == 0) {
      throw new MalformedDataException("a row image has no columns");
    }
    int rowCount = 0;
    for (; body.remaining() > 0; rowCount++) {
      readImage(firstOrdinals, body, eventType == EventTypes.WRITE_ROWS ? checksums : null);
      if (eventType == EventTypes.PARTIAL_UPDATE_ROWS) {
        var _ = TableDecoder.readPatchBitmap(body, fields);
      }
      readImage(secondOrdinals, body, checksums);
    }
    return rowCount;
  }

  private int[] readOrdinals(EventReader body) {
    return BitSet.valueOf(body.readRaw(Math.ceilDiv(fields.length, Byte.SIZE)))
        .get(0, fields.length)
        .stream()
        .toArray();
  }

  private void readImage(int[] ordinals, EventReader body, @Nullable Map<String, Long> checksums) {
    int nullBitmap = body.skip(Math.ceilDiv(ordinals.length, Byte.SIZE));
    for (int index = 0; index < ordinals.length; index++) {
      if (!TableDecoder.isSet(body.array(), nullBitmap, index)) {
        int ordinal = ordinals[index];
        if (checksums == null) {
          fields[ordinal].skipField(body, scratch);
        } else {
          checksums.merge(names.get(ordinal), readChecksum(fields[ordinal], body), Long::sum);
        }
      }
    }
  }

  private long readChecksum(FieldDecoder field, EventReader body) {
    CRC32 checksum = new CRC32();
    int start = body.position();
    if (field.isJson() || field.isHidden()) {
      field.skipField(body, scratch);
      checksum.update(body.array(), start, body.position() - start);
    } else {
      value.clear();
      field.writeField(body, value, scratch);
      checksum.update(value.array(), 0, value.size());
    }
    return checksum.getValue();
  }
}
