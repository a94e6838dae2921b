package io.schemalog.rollout;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnLineage;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.SavedChange;
import io.schemalog.catalog.history.TableTransition;
import io.schemalog.protocol.admin.ShardProgress;
import io.schemalog.protocol.control.ControlResponse;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds what other DDL has undone of the changes that a rollout saved on a shard. Changes to other
 * columns, indexes and options of its tables do not count.
 */
final class ShardAudit {
  private ShardAudit() {}

  /** Returns an error if the {@code saved} shard no longer has a part of the rollout's effect. */
  static Optional<SqlException> findUndone(
      RolloutContext context, String rolloutId, List<String> tables, ShardProgress saved) {
    long savedIndex = requireNonNull(saved.position()).index();
    Collection<TableVersion> versions =
        context.describeTables(saved.shard(), tables).tables().values();
    if (versions.size() == tables.size()
        && versions.stream().allMatch(version -> version.index() <= savedIndex)) {
      return Optional.empty();
    }
    ControlResponse.RolloutChanges history =
        ShardRevert.fetchChanges(context, saved.shard(), rolloutId);
    Map<String, TableTransition> firstByName = new HashMap<>();
    Map<String, TableTransition> lastByName = new LinkedHashMap<>();
    for (SavedChange change : history.changes()) {
      if (rolloutId.equals(change.rolloutId())) {
        change.tables().forEach(table -> firstByName.putIfAbsent(table.name(), table));
        change.tables().forEach(table -> lastByName.put(table.name(), table));
      }
    }
    return lastByName.values().stream()
        .flatMap(last ->
            listUndone(
                last.name(),
                requireNonNull(firstByName.get(last.name())).before(),
                last.after(),
                history.current().tables().get(last.name())))
        .findFirst()
        .map(part ->
            new SqlException(
                SqlError.ROLLOUT_STOPPED,
                "other DDL has changed %s since the rollout did; repeat the change on this shard, then resume"
                    .formatted(part)));
  }

  private static Stream<String> listUndone(
      String table,
      @Nullable TableVersion before,
      @Nullable TableVersion after,
      @Nullable TableVersion current) {
    if (after == null || current == null) {
      return (after == null) == (current == null) ? Stream.empty() : Stream.of("table " + table);
    }
    if (before != null
        && before.tableId() != after.tableId()
        && before.tableId() == current.tableId()) {
      return Stream.of("table " + table);
    }
    Map<String, Part> oldParts = before == null ? Map.of() : mapParts(before.definition());
    Map<String, Part> newParts = mapParts(after.definition());
    Map<String, Part> currentParts = mapParts(current.definition());
    return Stream.concat(newParts.keySet().stream(), oldParts.keySet().stream())
        .filter(name -> isUndone(oldParts.get(name), newParts.get(name), currentParts.get(name)))
        .map(name -> name + " of table " + table);
  }

  /** {@code id} tells apart two columns with equal {@code content} that have swapped names. */
  private record Part(int id, Object content) {}

  private static boolean isUndone(
      @Nullable Part before, @Nullable Part after, @Nullable Part current) {
    if (Objects.equals(before, after)) {
      return false;
    } else if (after == null || current == null) {
      return (after == null) != (current == null);
    }
    return current.equals(before) || !current.content().equals(after.content());
  }

  private static Map<String, Part> mapParts(TableDefinition table) {
    Map<String, Part> parts = new LinkedHashMap<>();
    for (Column column : table.columns()) {
      parts.put(
          "column " + column.name(),
          new Part(column.id(), column.withId(1).withLineage(ColumnLineage.NEW)));
    }
    for (IndexDefinition index : table.indexes()) {
      List<Optional<String>> columns =
          index.parts().stream()
              .map(part -> Optional.ofNullable(table.findColumnById(part.columnId())))
              .map(column -> column.map(Column::name))
              .toList();
      parts.put("index " + index.name(), new Part(0, List.of(index.kind(), columns)));
    }
    parts.put("the collation", new Part(0, table.collation()));
    parts.put("the comment", new Part(0, table.comment()));
    return parts;
  }
}
