package io.schemalog.router.statistics;

import io.schemalog.sql.parser.StatementDigest;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Caches the digests of short statements without tables, such as {@code COMMIT}, for which no
 * parser has a cache. Owned by one event loop.
 */
final class KeywordDigests {
  private static final int SLOT_COUNT = 64;
  private static final int MAX_LENGTH = 64;

  private record Slot(byte[] text, StatementDigest digest) {}

  private final @Nullable Slot[] slots = new Slot[SLOT_COUNT];

  StatementDigest getDigest(byte[] sql, int offset, int length, StatementTrace.Digester digester) {
    int end = offset + length;
    int index = length == 0 ? 0 : (length + 7 * sql[offset] + 3 * sql[end - 1]) & (SLOT_COUNT - 1);
    Slot slot = slots[index];
    if (slot != null && Arrays.equals(slot.text, 0, slot.text.length, sql, offset, end)) {
      return slot.digest;
    }
    StatementDigest digest = digester.createDigest(sql, offset, length).withTables(List.of());
    if (length <= MAX_LENGTH && isReadAlikeBySessions(sql, offset, end)) {
      slots[index] = new Slot(Arrays.copyOfRange(sql, offset, end), digest);
    }
    return digest;
  }

  /** Quotes depend on a session's {@code sql_mode}, and other than ASCII on its character set. */
  private static boolean isReadAlikeBySessions(byte[] sql, int offset, int end) {
    for (int index = offset; index < end; index++) {
      if (sql[index] < 0 || sql[index] == '\'' || sql[index] == '"') {
        return false;
      }
    }
    return true;
  }
}
