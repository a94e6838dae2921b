package io.schemalog.stream.json;

import io.schemalog.catalog.row.RowCursor;
import io.schemalog.codec.ByteWriter;
import io.schemalog.stream.Row;
import java.util.Arrays;

/**
 * Writes row images as JSON objects. An update changes few columns, so its after image copies the
 * text of the others from its before image. Not thread-safe.
 */
final class ImageWriter {
  private final ByteWriter output;
  private final RowCursor cursor = new RowCursor();

  // Of the last image of writeImage: its encoding, and where each column starts there and in
  // output.
  private byte[] previous = {};
  private int[] fieldOffsets = {};
  private int[] memberOffsets = {};

  ImageWriter(ByteWriter output) {
    this.output = output;
  }

  void writeImage(Row row, RowTemplate template) {
    int columnCount = template.getColumnCount();
    if (fieldOffsets.length <= columnCount) {
      fieldOffsets = new int[2 * columnCount + 1];
      memberOffsets = new int[fieldOffsets.length];
    }
    previous = row.open(cursor).array();
    memberOffsets[0] = output.size();
    for (int ordinal = 0; ordinal < columnCount; ordinal++) {
      template.writeMember(ordinal, cursor.next(), output);
      fieldOffsets[ordinal + 1] = cursor.position();
      memberOffsets[ordinal + 1] = output.size();
    }
    closeObject(memberOffsets[0]);
  }

  /** Writes another image of the row that {@link #writeImage} has just written. */
  void writeUpdatedImage(Row row, RowTemplate template) {
    int columnCount = template.getColumnCount();
    byte[] encoded = row.open(cursor).array();
    int start = output.size();
    for (int ordinal = 0, offset = 0; ordinal < columnCount; ) {
      int first = ordinal;
      int mismatch =
          Arrays.mismatch(
              previous, fieldOffsets[first], previous.length, encoded, offset, encoded.length);
      int equalEnd = mismatch < 0 ? previous.length : fieldOffsets[first] + mismatch;
      while (ordinal < columnCount && fieldOffsets[ordinal + 1] <= equalEnd) {
        ordinal++;
      }
      output.writeRaw(
          output.array(), memberOffsets[first], memberOffsets[ordinal] - memberOffsets[first]);
      offset += fieldOffsets[ordinal] - fieldOffsets[first];
      if (ordinal < columnCount) {
        template.writeMember(
            ordinal++, cursor.reset(encoded, offset, encoded.length - offset).next(), output);
        offset = cursor.position();
      }
    }
    closeObject(start);
  }

  void writeKey(Row row, RowTemplate template) {
    if (template.keyOrdinals.length == 0) {
      output.writeRaw(JsonText.NULL);
      return;
    }
    int start = output.size();
    row.open(cursor);
    for (int ordinal : template.keyOrdinals) {
      template.writeMember(ordinal, cursor.seek(ordinal), output);
    }
    closeObject(start);
  }

  /**
   * Puts the opening brace in place of the comma of the member at {@code start}, if there is one.
   */
  private void closeObject(int start) {
    if (output.size() == start) {
      output.writeByte(',');
    }
    output.array()[start] = '{';
    output.writeByte('}');
  }
}
