package io.schemalog.router.merge;

import static java.util.Objects.requireNonNull;

import io.schemalog.sql.merge.MergePlan;
import io.schemalog.sql.merge.MergePlan.Field;
import io.schemalog.sql.merge.MergePlanner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a merge's rows: the client's columns, the hidden ones, and the evaluated ones. The
 * client gets the columns that all shards have, in the first shard's order and the widest type.
 * They are matched by name, which the tables' versions have shown to mean one column.
 */
final class Layout {
  final Protocol protocol;

  /** The evaluated columns are added when MySQL has first returned them. */
  private final List<ResultColumn> columns = new ArrayList<>();

  private final Map<List<ResultColumn>, int[]> sourceIndexes = new HashMap<>();
  private final int visibleCount;
  private final int shardFieldCount;
  private final int fieldCount;

  /** Throws error 9001 unless the {@code shardColumns} have a common form. */
  Layout(Protocol protocol, MergePlan plan, List<List<ResultColumn>> shardColumns) {
    this.protocol = protocol;
    List<List<ResultColumn>> variants = shardColumns.stream().distinct().toList();
    if (variants.size() == 1) {
      columns.addAll(variants.getFirst());
      sourceIndexes.put(variants.getFirst(), IntStream.range(0, columns.size()).toArray());
    } else {
      matchColumns(variants, plan.needsEqualColumns());
    }
    this.shardFieldCount = columns.size();
    this.visibleCount = shardFieldCount - plan.hiddenCount();
    this.fieldCount =
        shardFieldCount + (plan.evaluation() == null ? 0 : plan.evaluation().columnCount());
    if (visibleCount == 0) {
      throw MergePlanner.createMismatch("they have no column in common");
    }
  }

  List<ResultColumn> getVisibleColumns() {
    return List.copyOf(columns.subList(0, visibleCount));
  }

  int getFieldCount() {
    return fieldCount;
  }

  int getIndex(Field field) {
    return switch (field.area()) {
      case LEADING -> field.index();
      case TRAILING -> visibleCount - 1 - field.index();
      case HIDDEN -> visibleCount + field.index();
      case EVALUATED -> shardFieldCount + field.index();
    };
  }

  /** Returns -1 for null. */
  int findIndex(@Nullable Field field) {
    return field == null ? -1 : getIndex(field);
  }

  ResultColumn getColumn(int index) {
    return columns.get(index);
  }

  void setEvaluatedColumns(List<ResultColumn> evaluated) {
    columns.subList(shardFieldCount, columns.size()).clear();
    columns.addAll(evaluated);
  }

  /** Returns whether the client can get each shard's rows as they are. */
  boolean keepsRows() {
    return visibleCount == fieldCount
        && sourceIndexes.keySet().stream().allMatch(source -> findConverter(source) == null);
  }

  /** Returns what turns the values of {@code source} into a row, or null if they are one. */
  @Nullable UnaryOperator<byte[] @Nullable []> findConverter(List<ResultColumn> source) {
    int[] indexes = requireNonNull(sourceIndexes.get(source));
    if (source.size() == indexes.length
        && IntStream.range(0, indexes.length)
            .allMatch(index ->
                indexes[index] == index
                    && !protocol.needsConversion(source.get(index), columns.get(index)))) {
      return null;
    }
    return values -> {
      byte[] @Nullable [] row = new byte[fieldCount][];
      for (int index = 0; index < indexes.length; index++) {
        byte[] value = values[indexes[index]];
        if (value != null) {
          row[index] = protocol.convert(value, source.get(indexes[index]), columns.get(index));
        }
      }
      return row;
    };
  }

  private void matchColumns(List<List<ResultColumn>> variants, boolean needsEqualColumns) {
    List<Map<String, Integer>> indexes = variants.stream().map(Layout::indexColumns).toList();
    List<String> common = new ArrayList<>(indexes.getFirst().keySet());
    indexes.forEach(other -> common.retainAll(other.keySet()));
    for (int variant = 0; variant < variants.size(); variant++) {
      List<ResultColumn> source = variants.get(variant);
      if (needsEqualColumns && source.size() != common.size()) {
        throw MergePlanner.createMismatch("DISTINCT * has other columns on some");
      }
      int[] found = common.stream().mapToInt(indexes.get(variant)::get).toArray();
      sourceIndexes.put(source, found);
      for (int index = 0; index < found.length; index++) {
        ResultColumn column = source.get(found[index]);
        if (variant == 0) {
          columns.add(column);
          continue;
        }
        ResultColumn wide = columns.get(index).widen(column);
        if (wide == null) {
          throw MergePlanner.createMismatch(
              "column '%s' has types without a common form".formatted(column.label()));
        }
        columns.set(index, wide);
      }
    }
  }

  /** A name that occurs again gets a distinct key. */
  private static Map<String, Integer> indexColumns(List<ResultColumn> source) {
    Map<String, Integer> indexes = new LinkedHashMap<>();
    for (int index = 0; index < source.size(); index++) {
      String key = source.get(index).identity();
      while (indexes.putIfAbsent(key, index) != null) {
        key += '\0';
      }
    }
    return indexes;
  }
}
