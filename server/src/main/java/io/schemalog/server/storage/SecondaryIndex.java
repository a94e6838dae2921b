package io.schemalog.server.storage;

import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.row.KeyCodec;
import io.schemalog.catalog.row.RowCursor;
import io.schemalog.codec.ByteWriter;
import io.schemalog.server.storage.tree.KeyValueSink;
import io.schemalog.server.storage.tree.Keyspace;
import io.schemalog.server.storage.tree.SortedView;
import java.util.Arrays;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * The entries of one index. An entry's key is the index key, the primary key, and the primary key's
 * length in two bytes; its value is empty.
 *
 * @param complete false until a build has added the rows that preceded the index
 */
record SecondaryIndex(
    IndexDefinition definition, KeyCodec keyCodec, Keyspace keyspace, boolean complete) {
  static SecondaryIndex create(
      TableDefinition table, IndexDefinition index, Keyspace keyspace, boolean complete) {
    return new SecondaryIndex(index, KeyCodec.of(table, index), keyspace, complete);
  }

  SecondaryIndex markComplete() {
    return complete ? this : new SecondaryIndex(definition, keyCodec, keyspace, true);
  }

  byte[] encodeEntry(byte[] primaryKey, byte[] row) {
    ByteWriter writer = new ByteWriter(48);
    writeEntry(primaryKey, 0, new RowCursor().reset(row), writer);
    return writer.toByteArray();
  }

  /** The primary key is {@code key} from {@code keyOffset} on. Overwrites {@code writer}. */
  void writeEntry(byte[] key, int keyOffset, RowCursor row, ByteWriter writer) {
    int length = key.length - keyOffset;
    writer.clear();
    writer.writeInt(keyspace.id());
    keyCodec.writeKey(row, writer);
    writer.writeRaw(key, keyOffset, length);
    writer.writeByte(length >>> Byte.SIZE);
    writer.writeByte(length);
  }

  static byte[] decodePrimaryKey(byte[] entry) {
    int end = entry.length - Short.BYTES;
    int length = ((entry[end] & 0xFF) << Byte.SIZE) | (entry[end + 1] & 0xFF);
    return Arrays.copyOfRange(entry, end - length, end);
  }

  void update(
      byte[] primaryKey, byte @Nullable [] before, byte @Nullable [] after, KeyValueSink sink) {
    byte[] oldEntry = before == null ? null : encodeEntry(primaryKey, before);
    byte[] newEntry = after == null ? null : encodeEntry(primaryKey, after);
    if (Arrays.equals(oldEntry, newEntry)) {
      return;
    }
    if (oldEntry != null) {
      sink.write(oldEntry, null);
    }
    if (newEntry != null) {
      sink.write(newEntry, Keyspace.EMPTY);
    }
  }

  /** Returns whether another row has the index key of {@code row}. Keys with a NULL all differ. */
  boolean hasDuplicate(SortedView view, byte[] primaryKey, byte[] row) {
    ByteWriter writer = new ByteWriter(48);
    if (keyCodec.writeKey(row, writer)) {
      return false;
    }
    byte[] from = writer.toByteArray();
    // No key part starts with 0xFF, so this bound follows every entry with the index key.
    writer.writeByte(0xFF);
    Iterator<SortedView.Entry> entries = keyspace.scan(view, from, writer.toByteArray(), false);
    while (entries.hasNext()) {
      if (!Arrays.equals(decodePrimaryKey(entries.next().key()), primaryKey)) {
        return true;
      }
    }
    return false;
  }
}
