package io.schemalog.router.session;

import io.schemalog.mysql.server.ResultLayout;
import io.schemalog.sql.query.Query;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The first columns that a connection got for each {@code SELECT *}. An emulated PDO statement
 * keeps their names until a result has another number of columns. Owned by the connection's event
 * loop.
 */
final class FirstLayouts {
  private static final int MAX_LAYOUT_COUNT = 256;

  private record Key(String tableName, int selectListHash, int columnCount) {}

  private final SequencedMap<Key, ResultLayout> layouts =
      new LinkedHashMap<>(0, 0.75f, /* accessOrder= */ true);

  boolean matchesCachedNames(Query query, ResultLayout layout) {
    return layout.hasSameColumns(recordLayout(query, layout));
  }

  /** Returns the layout whose names the client may apply to a result that has {@code layout}. */
  ResultLayout recordLayout(Query query, ResultLayout layout) {
    ResultLayout first =
        layouts.computeIfAbsent(
            new Key(query.getTableName(), query.hashSelectList(), layout.getNames().size()),
            _ -> layout);
    if (layouts.size() > MAX_LAYOUT_COUNT) {
      layouts.pollFirstEntry();
    }
    return first;
  }
}
