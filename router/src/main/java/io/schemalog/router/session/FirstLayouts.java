package io.schemalog.router.session;

import io.schemalog.mysql.server.ResultLayout;
import io.schemalog.sql.query.Query;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * The first columns that a connection got for each {@code SELECT *}. An emulated PDO statement
 * keeps their names until a result has another number of columns. Owned by the connection's event
 * loop.
 */
final class FirstLayouts {
  private static final int MAX_LAYOUT_COUNT = 256;

  private static final int MAX_NAME_LIST_COUNT = 16;

  private record Key(String tableName, int selectListHash, int columnCount) {}

  private final SequencedMap<Key, List<ResultLayout>> layouts =
      new LinkedHashMap<>(0, 0.75f, /* accessOrder= */ true);

  /**
   * Returns whether every list of names that was sent fits {@code layout}, and if so adds its own.
   */
  boolean matchesCachedNames(Query query, ResultLayout layout) {
    List<ResultLayout> sent = listSentLayouts(query, layout);
    if (!sent.stream().allMatch(layout::hasSameColumns)) {
      return false;
    }
    return sent.stream().anyMatch(other -> other.getNames().equals(layout.getNames()))
        || sent.size() == MAX_NAME_LIST_COUNT
        || sent.add(layout);
  }

  /** Returns the first layout whose names the client may apply to a result with {@code layout}. */
  ResultLayout getFirstLayout(Query query, ResultLayout layout) {
    return listSentLayouts(query, layout).getFirst();
  }

  private List<ResultLayout> listSentLayouts(Query query, ResultLayout layout) {
    List<ResultLayout> sent =
        layouts.computeIfAbsent(
            new Key(query.getTableName(), query.hashSelectList(), layout.getNames().size()),
            _ -> new ArrayList<>(List.of(layout)));
    if (layouts.size() > MAX_LAYOUT_COUNT) {
      layouts.pollFirstEntry();
    }
    return sent;
  }
}
