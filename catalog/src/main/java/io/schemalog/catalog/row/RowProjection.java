package io.schemalog.catalog.row;

import io.schemalog.codec.ByteWriter;

/** Selects and reorders the fields of encoded rows by copying their bytes. Immutable. */
public final class RowProjection {
  private final int[] ordinals;

  public RowProjection(int[] ordinals) {
    this.ordinals = ordinals.clone();
  }

  /** Appends the selected fields of {@code row} to {@code writer}. */
  public void project(byte[] row, ByteWriter writer) {
    RowCursor cursor = new RowCursor().reset(row);
    for (int ordinal : ordinals) {
      cursor.seek(ordinal).copyField(writer);
    }
  }
}
