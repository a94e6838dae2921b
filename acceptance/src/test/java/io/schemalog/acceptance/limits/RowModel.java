package io.schemalog.acceptance.limits;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** The revision that each row of one table must have, given the acknowledged writes. */
final class RowModel {
  /** A statement, and its effect on the rows with ids in {@code firstId..lastId}. */
  record Write(Kind kind, long firstId, long lastId, long revision, String sql) {}

  enum Kind {
    INSERT,
    UPDATE,
    DELETE
  }

  private final NavigableMap<Long, Long> revisionsById = new TreeMap<>();

  /** Rows that a write with an unknown outcome covers. It may take effect at any later time. */
  private final Set<Long> uncertainIds = new HashSet<>();

  int getRowCount() {
    return revisionsById.size();
  }

  /** Returns the first id at or after {@code id}, or {@code id} if there is none. */
  long findCeilingId(long id) {
    Long ceiling = revisionsById.ceilingKey(id);
    return ceiling == null ? id : ceiling;
  }

  void applyWrite(Write write) {
    Map<Long, Long> range = revisionsById.subMap(write.firstId(), true, write.lastId(), true);
    switch (write.kind()) {
      case INSERT -> {
        for (long id = write.firstId(); id <= write.lastId(); id++) {
          range.put(id, write.revision());
        }
      }
      case UPDATE -> range.replaceAll((_, _) -> write.revision());
      case DELETE -> range.clear();
    }
  }

  void markUncertain(Write write) {
    if (write.kind() == Kind.INSERT) {
      applyWrite(write);
    }
    uncertainIds.addAll(revisionsById.subMap(write.firstId(), true, write.lastId(), true).keySet());
  }

  void checkRows(String table, Map<Long, Long> actualRevisionsById) {
    Set<Long> ids = new HashSet<>(revisionsById.keySet());
    ids.addAll(actualRevisionsById.keySet());
    ids.removeAll(uncertainIds);
    List<String> differences =
        ids.stream()
            .filter(id -> !revisionsById.getOrDefault(id, 0L).equals(actualRevisionsById.get(id)))
            .limit(5)
            .map(id ->
                "id %d: expected revision %s, found %s"
                    .formatted(id, revisionsById.get(id), actualRevisionsById.get(id)))
            .toList();
    assertThat(differences).as("rows of " + table).isEmpty();
  }
}
