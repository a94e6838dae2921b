package io.schemalog.binlog.row;

import io.schemalog.binlog.event.EventReader;
import io.schemalog.binlog.event.EventTypes;
import io.schemalog.binlog.source.ServerFacts;
import io.schemalog.binlog.source.UnfollowableException;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;
import java.util.BitSet;

/** Counts the rows in the events of one table map, without a definition. Confined to one thread. */
public final class RowCounter {
  private final FieldDecoder[] fields;
  private final RowLayout layout;
  private final ByteWriter scratch = new ByteWriter();

  /**
   * Reads the part of a table map's {@code body} after the table's name.
   *
   * @throws UnfollowableException if it lacks the full metadata
   */
  public RowCounter(EventReader body, ServerFacts server) throws UnfollowableException {
    TableMap map = new TableMap(body, server);
    fields = map.createDecoders();
    layout = map.createLayout();
  }

  public RowLayout getLayout() {
    return layout;
  }

  /** {@code body} is after the table id. */
  public int countRows(int eventType, EventReader body) {
    TableDecoder.skipHeader(body, fields.length);
    int[] firstOrdinals = readOrdinals(body);
    boolean isUpdate = eventType != EventTypes.WRITE_ROWS && eventType != EventTypes.DELETE_ROWS;
    int[] secondOrdinals = isUpdate ? readOrdinals(body) : new int[0];
    if (firstOrdinals.length == 0) {
      throw new MalformedDataException("a row image has no columns");
    }
    int rowCount = 0;
    for (; body.remaining() > 0; rowCount++) {
      skipImage(firstOrdinals, body);
      if (eventType == EventTypes.PARTIAL_UPDATE_ROWS) {
        var _ = TableDecoder.readPatchBitmap(body, fields);
      }
      skipImage(secondOrdinals, body);
    }
    return rowCount;
  }

  private int[] readOrdinals(EventReader body) {
    return BitSet.valueOf(body.readRaw(Math.ceilDiv(fields.length, Byte.SIZE)))
        .get(0, fields.length)
        .stream()
        .toArray();
  }

  private void skipImage(int[] ordinals, EventReader body) {
    int nullBitmap = body.skip(Math.ceilDiv(ordinals.length, Byte.SIZE));
    for (int index = 0; index < ordinals.length; index++) {
      if (!TableDecoder.isSet(body.array(), nullBitmap, index)) {
        fields[ordinals[index]].skipField(body, scratch);
      }
    }
  }
}
