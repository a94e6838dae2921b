package io.schemalog.catalog.row;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.collation.Collator;
import io.schemalog.codec.ByteWriter;

/** Maps a row's first primary-key value to its shard. Stored data depends on this function. */
public final class ShardHash {
  private static final ColumnType BYTES = ColumnType.of(TypeKind.LONGBLOB);

  private ShardHash() {}

  /** Returns the shard of {@code value}, which must already be coerced to {@code type}. */
  public static int computeShard(Object value, ColumnType type, int shardCount) {
    ByteWriter key = new ByteWriter(24);
    Collator collator = KeyCodec.findCollator(type);
    if (collator == null) {
      KeyCodec.writePart(value, type, key);
    } else {
      KeyCodec.writePart(collator.encodeShardKey((String) value), BYTES, key);
    }
    // FNV-1a, then MurmurHash3's finalizer, because FNV alone mixes short keys poorly.
    long hash = 0xCBF29CE484222325L;
    for (int index = 0; index < key.size(); index++) {
      hash = (hash ^ (key.array()[index] & 0xFF)) * 0x100000001B3L;
    }
    hash = (hash ^ (hash >>> 33)) * 0xFF51AFD7ED558CCDL;
    hash = (hash ^ (hash >>> 33)) * 0xC4CEB9FE1A85EC53L;
    return (int) Math.unsignedMultiplyHigh(hash ^ (hash >>> 33), shardCount);
  }
}
