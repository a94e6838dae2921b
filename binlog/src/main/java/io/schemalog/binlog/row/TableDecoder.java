package io.schemalog.binlog.row;

import io.schemalog.binlog.event.EventReader;
import io.schemalog.binlog.event.EventTypes;
import io.schemalog.binlog.source.UnfollowableException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.row.RowCodec;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.protocol.change.RowImages;
import java.util.Arrays;

/**
 * Transcodes the row events of one table map, which has been checked against a definition. Confined
 * to one thread.
 */
public final class TableDecoder {
  /** The buffers that the decoders of one thread share. */
  public static final class Buffers {
    private final ByteWriter image;
    private final ByteWriter field;
    private final ByteWriter oldKey = new ByteWriter();
    private final ByteWriter key = new ByteWriter();

    public Buffers(int maxRowBytes) {
      image = ByteWriter.createBounded(maxRowBytes);
      field = ByteWriter.createBounded(maxRowBytes);
    }
  }

  private static final int NO_PATCHES = -1;

  private final String table;
  private final FieldDecoder[] fields;

  /** By the ordinal of a declared column. */
  private final boolean[] isKeyColumn;

  /** Where the last image has each value, which a partial update refers to. */
  private final int[] valueOffsets;

  /** {@code map} must describe {@code definition}. */
  public TableDecoder(String table, TableDefinition definition, TableMap map) {
    this.table = table;
    fields = map.createDecoders();
    valueOffsets = new int[fields.length];
    isKeyColumn = new boolean[definition.columns().size()];
    definition.primaryKeyOrdinals().forEach(ordinal -> isKeyColumn[ordinal] = true);
  }

  public String getTable() {
    return table;
  }

  /**
   * Appends the rows of an event as encoded {@link RowImages}, and returns their count. An update
   * of the primary key becomes a delete and an insert, so that a consumer can store rows by key.
   *
   * @param body after the table id
   */
  public int writeRows(int eventType, EventReader body, ByteWriter output, Buffers buffers)
      throws UnfollowableException {
    skipHeader(body, fields.length);
    boolean hasBefore = eventType != EventTypes.WRITE_ROWS;
    boolean hasAfter = eventType != EventTypes.DELETE_ROWS;
    FieldDecoder[] firstFields = readPresentFields(body);
    FieldDecoder[] afterFields = hasBefore && hasAfter ? readPresentFields(body) : firstFields;
    int rowCount = 0;
    for (; body.remaining() > 0; rowCount++) {
      int flagsOffset = output.size();
      output.writeByte(
          (hasBefore ? RowImages.HAS_BEFORE : 0) | (hasAfter ? RowImages.HAS_AFTER : 0));
      if (hasBefore) {
        decodeImage(firstFields, NO_PATCHES, body, buffers.oldKey, buffers);
        writeImage(buffers.image, output);
      }
      if (hasAfter) {
        decodeImage(
            afterFields,
            eventType == EventTypes.PARTIAL_UPDATE_ROWS
                ? readPatchBitmap(body, fields)
                : NO_PATCHES,
            body,
            buffers.key,
            buffers);
        if (hasBefore && !haveEqualBytes(buffers.oldKey, buffers.key)) {
          output.array()[flagsOffset] = RowImages.HAS_BEFORE;
          output.writeByte(RowImages.HAS_AFTER);
          rowCount++;
        }
        writeImage(buffers.image, output);
      }
    }
    return rowCount;
  }

  /** Advances {@code body} from the end of the table id to the first bitmap of columns. */
  static void skipHeader(EventReader body, int columnCount) {
    // The flags, and data about partitions whose length includes itself.
    body.skip(2);
    body.skip(body.readSize(2) - 2);
    if (body.readPackedSize() != columnCount) {
      throw new MalformedDataException("a row event's column count differs from its table map's");
    }
  }

  /** Reads the bitmap of the columns that images have, among which must be all declared ones. */
  private FieldDecoder[] readPresentFields(EventReader body) throws UnfollowableException {
    int bitmap = body.skip(Math.ceilDiv(fields.length, Byte.SIZE));
    FieldDecoder[] present = new FieldDecoder[fields.length];
    int count = 0;
    for (int ordinal = 0; ordinal < fields.length; ordinal++) {
      if (isSet(body.array(), bitmap, ordinal)) {
        present[count++] = fields[ordinal];
      } else if (!fields[ordinal].isHidden()) {
        throw new UnfollowableException(
            "a row image lacks column "
                + (ordinal + 1)
                + "; binlog_row_image must be FULL in every session");
      }
    }
    return count == present.length ? present : Arrays.copyOf(present, count);
  }

  /** Returns the offset of a bitmap that says which of the JSON columns have partial updates. */
  static int readPatchBitmap(EventReader body, FieldDecoder[] fields) {
    int jsonCount = (int) Arrays.stream(fields).filter(FieldDecoder::isJson).count();
    return (body.readPackedLong() & 1) == 0
        ? NO_PATCHES
        : body.skip(Math.ceilDiv(jsonCount, Byte.SIZE));
  }

  /** Fills {@code buffers.image}, and {@code key} with the fields of the primary key. */
  private void decodeImage(
      FieldDecoder[] present, int patchBitmap, EventReader body, ByteWriter key, Buffers buffers) {
    ByteWriter image = buffers.image;
    image.clear();
    key.clear();
    int nullBitmap = body.skip(Math.ceilDiv(present.length, Byte.SIZE));
    int jsonIndex = 0;
    int ordinal = 0;
    for (int index = 0; index < present.length; index++) {
      int start = image.size();
      boolean isPatch =
          patchBitmap != NO_PATCHES
              && present[index].isJson()
              && isSet(body.array(), patchBitmap, jsonIndex++);
      if (isSet(body.array(), nullBitmap, index)) {
        RowCodec.writeNull(image);
      } else if (isPatch) {
        present[index].writePatchedJson(valueOffsets[index], body, image, buffers.field);
      } else {
        valueOffsets[index] = body.position();
        present[index].writeField(body, image, buffers.field);
      }
      if (present[index].isHidden()) {
        image.truncate(start);
      } else if (isKeyColumn[ordinal++]) {
        key.writeRaw(image.array(), start, image.size() - start);
      }
    }
  }

  private static boolean haveEqualBytes(ByteWriter first, ByteWriter second) {
    return Arrays.equals(first.array(), 0, first.size(), second.array(), 0, second.size());
  }

  private static void writeImage(ByteWriter image, ByteWriter output) {
    output.writeVarInt(image.size());
    output.writeRaw(image.array(), 0, image.size());
  }

  static boolean isSet(byte[] bytes, int bitmapOffset, int index) {
    return (bytes[bitmapOffset + (index >> 3)] >> (index & 7) & 1) != 0;
  }
}
