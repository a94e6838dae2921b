package io.schemalog.router.metadata;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table of {@code information_schema}.
 *
 * @param <R> what one row describes
 * @param rowSource lists the rows; given a {@code TABLE_NAME}, it may omit the rows that have
 *     another
 */
record MetadataTable<R>(
    String name,
    BiFunction<TableMirror, @Nullable String, Stream<R>> rowSource,
    List<Field<R>> fields) {
  /** The types of fields. MySQL compares each text field either with or without regard to case. */
  enum Type {
    CASE_SENSITIVE_TEXT,
    CASE_INSENSITIVE_TEXT,
    INTEGER,
    DATETIME
  }

  /** A column, whose {@code getter} returns a {@code String}, a {@code Number} or null. */
  record Field<R>(String name, Type type, Function<R, @Nullable Object> getter) {}

  static <R> MetadataTable<R> of(
      String name, BiFunction<TableMirror, @Nullable String, Stream<R>> rowSource) {
    return new MetadataTable<>(name, rowSource, List.of());
  }

  /** Returns a table about objects that a cluster cannot have. */
  static MetadataTable<Object> ofNoRows(String name) {
    return of(name, (_, _) -> Stream.empty());
  }

  MetadataTable<R> withExactText(String field, Function<R, @Nullable Object> getter) {
    return withFields(field, Type.CASE_SENSITIVE_TEXT, getter);
  }

  MetadataTable<R> withText(String field, Function<R, @Nullable Object> getter) {
    return withFields(field, Type.CASE_INSENSITIVE_TEXT, getter);
  }

  MetadataTable<R> withInteger(String field, Function<R, @Nullable Object> getter) {
    return withFields(field, Type.INTEGER, getter);
  }

  /** Adds fields that are always NULL; {@code names} are separated by whitespace. */
  MetadataTable<R> withNulls(Type type, String names) {
    return withFields(names, type, _ -> null);
  }

  private MetadataTable<R> withFields(
      String names, Type type, Function<R, @Nullable Object> getter) {
    List<Field<R>> newFields = new ArrayList<>(fields);
    for (String fieldName : names.split("\\s+", -1)) {
      newFields.add(new Field<>(fieldName, type, getter));
    }
    return new MetadataTable<>(name, rowSource, List.copyOf(newFields));
  }
}
