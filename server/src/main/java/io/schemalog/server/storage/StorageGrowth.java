package io.schemalog.server.storage;

/** What a write or a schema change adds to a store. Either number may be negative. */
public record StorageGrowth(long byteCount, long rowCount) {
  static final StorageGrowth NONE = new StorageGrowth(0, 0);

  StorageGrowth plus(StorageGrowth other) {
    return new StorageGrowth(byteCount + other.byteCount, rowCount + other.rowCount);
  }
}
