package io.schemalog.rollout.audit;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.SavedChange;
import io.schemalog.catalog.history.TableTransition;
import io.schemalog.sql.ddl.render.ColumnMapping;
import io.schemalog.sql.ddl.render.DefinitionParts;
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
  /**
   * A column, index, constraint or option.
   *
   * @param id tells apart two columns with equal {@code content} that have swapped names
   * @param content the attributes that a statement can change independently
   */
  private record Part(int id, List<?> content) {}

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

    /**
     * Returns what the rollout's {@code next} change of this part would have made of it, had no
     * other DDL undone an attribute in between.
     */
    @Nullable Part computeExpected(PartChange next) {
      if (after == null || next.before() == null || next.after() == null) {
        return next.after();
      }
      List<@Nullable Object> content = new ArrayList<>(next.after().content());
      for (int index = 0; index < content.size(); index++) {
        Object attribute = after.content().get(index);
        if (Objects.equals(content.get(index), next.before().content().get(index))
            && (before == null || !Objects.equals(before.content().get(index), attribute))) {
          content.set(index, attribute);
        }
      }
      return new Part(next.after().id(), content);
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

  /** Returns the effects of those {@code changes} that the rollout has made, by table name. */
  static Map<String, TableEffect> mapEffects(String rolloutId, List<SavedChange> changes) {
    Map<String, TableEffect> effects = new LinkedHashMap<>();
    changes.stream()
        .filter(change -> rolloutId.equals(change.rolloutId()))
        .forEach(change -> addChange(change, effects));
    return effects;
  }

  private static void addChange(SavedChange change, Map<String, TableEffect> effects) {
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
                : Stream.of(DefinitionParts.COLUMN_ORDER))
        .map(name -> name + " of table " + table);
  }

  private void addDifferences(@Nullable TableVersion source, TableDefinition target) {
    Map<String, Part> oldParts = source == null ? Map.of() : mapParts(source.definition());
    Map<String, Part> newParts = mapParts(target);
    Map<String, PartChange> earlierChanges = Map.copyOf(partChanges);
    for (String name :
        Stream.concat(newParts.keySet().stream(), oldParts.keySet().stream()).distinct().toList()) {
      Part part = newParts.get(name);
      if (Objects.equals(oldParts.get(name), part)) {
        continue;
      }
      Column oldColumn =
          source == null || part == null ? null : source.definition().findColumnById(part.id());
      String oldName = oldColumn == null ? name : "column " + oldColumn.name();
      PartChange earlier = earlierChanges.get(oldName);
      if (earlier != null) {
        part = earlier.computeExpected(new PartChange(oldParts.get(oldName), part));
      }
      partChanges.merge(
          name,
          new PartChange(oldParts.get(name), part),
          (first, last) -> new PartChange(first.before(), last.after()));
    }
    List<Integer> ids = target.columns().stream().map(Column::id).toList();
    List<Integer> keptIds =
        source == null
            ? List.of()
            : source.definition().columns().stream().map(Column::id).filter(ids::contains).toList();
    if (source != null
        && !isOrdered(columnOrder.stream().map(source.definition()::findOrdinalById))) {
      // Other DDL has undone the earlier order, which is still expected of the unmoved columns.
      ColumnMapping mapping = ColumnMapping.matchById(source.definition(), target);
      columnOrder =
          columnOrder.stream()
              .filter(id -> ids.contains(id) && !mapping.isMoved(ids.indexOf(id)))
              .toList();
    } else if (source == null || !ids.subList(0, keptIds.size()).equals(keptIds)) {
      columnOrder = ids;
    }
  }

  /** Compares by name, since a column that is dropped and added again has another id. */
  private boolean hasColumnOrder(TableDefinition expected, TableDefinition current) {
    return isOrdered(
        columnOrder.stream()
            .flatMap(id -> Stream.ofNullable(expected.findColumnById(id)))
            .flatMap(column -> Stream.ofNullable(current.findColumn(column.name())))
            .map(column -> current.findOrdinalById(column.id())));
  }

  /** Ignores the negative ordinals of absent columns. */
  private static boolean isOrdered(Stream<Integer> ordinals) {
    List<Integer> present = ordinals.filter(ordinal -> ordinal >= 0).toList();
    return present.equals(present.stream().sorted().toList());
  }

  private static Map<String, Part> mapParts(TableDefinition table) {
    Map<String, Part> parts = new LinkedHashMap<>();
    for (Column column : table.columns()) {
      parts.put(
          "column " + column.name(),
          new Part(
              column.id(),
              Arrays.asList(
                  column.name(),
                  column.type(),
                  column.nullable(),
                  column.defaultValue(),
                  column.onUpdateCurrentTimestamp(),
                  column.autoIncrement(),
                  column.comment(),
                  column.generation(),
                  column.alias(),
                  column.invisible())));
    }
    for (IndexDefinition index : table.indexes()) {
      List<Object> keyParts = new ArrayList<>();
      for (IndexDefinition.KeyPart part : index.parts()) {
        keyParts.add(Optional.ofNullable(table.findColumnById(part.columnId())).map(Column::name));
        keyParts.add(Arrays.asList(part.prefixLength(), part.descending(), part.expression()));
      }
      parts.put(
          "index " + index.name(),
          new Part(
              0,
              List.of(index.kind(), index.visible(), index.comment(), index.parser(), keyParts)));
    }
    for (Constraint constraint : table.constraints()) {
      parts.put(DefinitionParts.formatName(constraint), new Part(0, List.of(constraint.sql())));
    }
    parts.put("the collation", new Part(0, List.of(table.collation())));
    parts.put("the comment", new Part(0, List.of(table.comment())));
    return parts;
  }
}
