package io.schemalog.router.session;

import java.util.HashMap;
import java.util.Map;

/**
 * Numbers the lists of column names that {@link FirstLayouts} evicts, so that a connection needs
 * one bit for each. Owned by the event loop of the connections that share it.
 */
final class NameListIds {
  /** A full instance takes about 1/32 of the heap. */
  private static final long MAX_ID_COUNT = Runtime.getRuntime().maxMemory() / 8192;

  private final Map<Long, Map<Long, Integer>> idsByKeyDigest = new HashMap<>();
  private int idCount;

  /** Returns the ids of the lists that a key had, by the digests of their names. */
  Map<Long, Integer> getIds(long keyDigest) {
    return idsByKeyDigest.getOrDefault(keyDigest, Map.of());
  }

  /** Returns the id of a list, or -1 if it has none and this instance is full. */
  int findOrAddId(long keyDigest, long namesDigest) {
    return isFull()
        ? getIds(keyDigest).getOrDefault(namesDigest, -1)
        : idsByKeyDigest
            .computeIfAbsent(keyDigest, _ -> new HashMap<>(2))
            .computeIfAbsent(namesDigest, _ -> idCount++);
  }

  boolean isFull() {
    return idCount >= MAX_ID_COUNT;
  }
}
