package io.schemalog.rollout;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnLineage;
import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.SavedChange;
import io.schemalog.catalog.history.TableTransition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the statements of one rollout have done to one table name on a shard. */
final class TableEffect {
  /** {@code id} tells apart two columns with equal {@code content} that have swapped names. */
  private record Part(int id, Object content) {}

  /** A part before the first statement that changed it, and after the last. */
  private record PartChange(@Nullable Part before, @Nullable Part after) {
    boolean isUndone(@Nullable Part current) {
      if (Objects.equals(before, after)) {
        return false;
      } else if (after == null || current == null) {
        return (after == null) != (current == null);
      }
      return current.equals(before) || !current.content().equals(after.content());
    }
  }

  private final Map<String, PartChange> partChanges = new LinkedHashMap<>();
  private final @Nullable TableVersion initial;
  private final @Nullable TableVersion result;

  /** The column ids after the last statement that moved a column, or added one before others. */
  private List<Integer> columnOrder = List.of();

  private TableEffect(@Nullable TableVersion initial, @Nullable TableVersion result) {
    this.initial = initial;
    this.result = result;
  }

  /** Adds the rollout's next {@code change} to {@code effects}, which are by table name. */
  static void addChange(SavedChange change, Map<String, TableEffect> effects) {
    Map<String, TableEffect> updated = new LinkedHashMap<>();
    for (TableTransition table : change.tables()) {
      TableEffect earlier = effects.get(table.name());
      TableEffect effect =
          new TableEffect(earlier == null ? table.before() : earlier.initial, table.after());
      if (table.after() != null) {
        String sourceName = Objects.requireNonNullElse(table.sourceName(), table.name());
        TableEffect inherited = effects.get(sourceName);
        if (inherited != null) {
          effect.partChanges.putAll(inherited.partChanges);
          effect.columnOrder = inherited.columnOrder;
        }
        effect.addDifferences(
            requireNonNull(change.findTable(sourceName)).before(), table.after().definition());
      }
      updated.put(table.name(), effect);
    }
    effects.putAll(updated);
  }

  /** Names what {@code current}, the version of {@code table}, lacks of this effect. */
  Stream<String> listUndone(String table, @Nullable TableVersion current) {
    if (result == null || current == null) {
      return (result == null) == (current == null) ? Stream.empty() : Stream.of("table " + table);
    }
    if (initial != null
        && initial.tableId() != result.tableId()
        && initial.tableId() == current.tableId()) {
      return Stream.of("table " + table);
    }
    Map<String, Part> currentParts = mapParts(current.definition());
    return Stream.concat(
            partChanges.entrySet().stream()
                .filter(part -> part.getValue().isUndone(currentParts.get(part.getKey())))
                .map(Map.Entry::getKey),
            hasColumnOrder(result.definition(), current.definition())
                ? Stream.empty()
                : Stream.of("the column order"))
        .map(name -> name + " of table " + table);
  }

  boolean changesPart(String name) {
    return partChanges.keySet().stream().anyMatch(name::equalsIgnoreCase);
  }

  /** Returns a value by which two versions of the part {@code name} can be compared. */
  static @Nullable Object findContent(TableDefinition table, String name) {
    return mapParts(table).entrySet().stream()
        .filter(part -> part.getKey().equalsIgnoreCase(name))
        .map(part -> part.getValue().content())
        .findFirst()
        .orElse(null);
  }

  private void addDifferences(@Nullable TableVersion source, TableDefinition target) {
    Map<String, Part> oldParts = source == null ? Map.of() : mapParts(source.definition());
    Map<String, Part> newParts = mapParts(target);
    Stream.concat(newParts.keySet().stream(), oldParts.keySet().stream())
        .filter(name -> !Objects.equals(oldParts.get(name), newParts.get(name)))
        .forEach(name ->
            partChanges.merge(
                name,
                new PartChange(oldParts.get(name), newParts.get(name)),
                (first, last) -> new PartChange(first.before(), last.after())));
    List<Integer> ids = target.columns().stream().map(Column::id).toList();
    List<Integer> keptIds =
        source == null
            ? List.of()
            : source.definition().columns().stream().map(Column::id).filter(ids::contains).toList();
    if (source == null || !ids.subList(0, keptIds.size()).equals(keptIds)) {
      columnOrder = ids;
    }
  }

  /** Compares by name, since a column that is dropped and added again has another id. */
  private boolean hasColumnOrder(TableDefinition expected, TableDefinition current) {
    List<Integer> ordinals =
        columnOrder.stream()
            .flatMap(id -> Stream.ofNullable(expected.findColumnById(id)))
            .flatMap(column -> Stream.ofNullable(current.findColumn(column.name())))
            .map(column -> current.findOrdinalById(column.id()))
            .toList();
    return ordinals.equals(ordinals.stream().sorted().toList());
  }

  private static Map<String, Part> mapParts(TableDefinition table) {
    Map<String, Part> parts = new LinkedHashMap<>();
    for (Column column : table.columns()) {
      parts.put(
          "column " + column.name(),
          new Part(column.id(), column.withId(1).withLineage(ColumnLineage.NEW)));
    }
    for (IndexDefinition index : table.indexes()) {
      List<Object> content =
          new ArrayList<>(List.of(index.kind(), index.visible(), index.comment(), index.parser()));
      for (IndexDefinition.KeyPart part : index.parts()) {
        content.add(Optional.ofNullable(table.findColumnById(part.columnId())).map(Column::name));
        content.add(Arrays.asList(part.prefixLength(), part.descending(), part.expression()));
      }
      parts.put("index " + index.name(), new Part(0, content));
    }
    for (Constraint constraint : table.constraints()) {
      String name =
          switch (constraint.kind()) {
            case FOREIGN_KEY -> "foreign key " + constraint.name();
            case CHECK -> "check " + constraint.name();
            case ENGINE -> "the engine";
          };
      parts.put(name, new Part(0, constraint.sql()));
    }
    parts.put("the collation", new Part(0, table.collation()));
    parts.put("the comment", new Part(0, table.comment()));
    return parts;
  }
}
