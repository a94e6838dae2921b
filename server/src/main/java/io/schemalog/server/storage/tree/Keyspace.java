package io.schemalog.server.storage.tree;

import java.util.Arrays;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** The keys with one four-byte prefix: a table's rows or an index. Ids are local to a process. */
public record Keyspace(int id) {
  public static final byte[] EMPTY = {};
  public static final int PREFIX_BYTES = Integer.BYTES;

  public byte[] addPrefix(byte[] key) {
    byte[] result = new byte[PREFIX_BYTES + key.length];
    for (int index = 0; index < PREFIX_BYTES; index++) {
      result[index] = (byte) (id >>> (Byte.SIZE * (PREFIX_BYTES - 1 - index)));
    }
    System.arraycopy(key, 0, result, PREFIX_BYTES, key.length);
    return result;
  }

  public boolean containsKey(byte[] prefixedKey) {
    int prefix = 0;
    for (int index = 0; index < PREFIX_BYTES; index++) {
      prefix = (prefix << Byte.SIZE) | (prefixedKey[index] & 0xFF);
    }
    return prefix == id;
  }

  public static byte[] removePrefix(byte[] prefixedKey) {
    return Arrays.copyOfRange(prefixedKey, PREFIX_BYTES, prefixedKey.length);
  }

  /** Returns the lowest key that is greater than {@code key}. */
  static byte[] computeSuccessor(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  /** Scans from {@code from} to {@code to}, or to the end if that is null. Both have no prefix. */
  public Iterator<SortedView.Entry> scan(
      SortedView view, byte[] from, byte @Nullable [] to, boolean descending) {
    byte[] end = to == null ? new Keyspace(id + 1).addPrefix(EMPTY) : addPrefix(to);
    return view.scan(addPrefix(from), end, descending);
  }

  public Iterator<SortedView.Entry> scanFrom(SortedView view, byte[] from) {
    return scan(view, from, null, false);
  }
}
