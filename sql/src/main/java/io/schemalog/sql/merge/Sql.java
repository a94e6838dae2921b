package io.schemalog.sql.merge;

import java.util.ArrayList;
import java.util.List;

/**
 * A part of a statement.
 *
 * @param text one character for each byte in the client's character set
 * @param parameters for each of its placeholders, the index of the client's parameter
 */
public record Sql(String text, List<Integer> parameters) {
  /** Returns {@code text}, which is ASCII and has no placeholder. */
  public static Sql of(String text) {
    return new Sql(text, List.of());
  }

  /** Concatenates {@code parts}, each of which is an {@code Sql} or a value to print. */
  public static Sql concatenate(Object... parts) {
    StringBuilder text = new StringBuilder();
    List<Integer> parameters = new ArrayList<>();
    for (Object part : parts) {
      if (part instanceof Sql sql) {
        text.append(sql.text);
        parameters.addAll(sql.parameters);
      } else {
        text.append(part);
      }
    }
    return new Sql(text.toString(), parameters);
  }

  /** Returns {@code prefix} and {@code elements} with commas, or nothing without elements. */
  static Sql join(String prefix, List<Sql> elements) {
    List<Object> parts = new ArrayList<>();
    for (Sql element : elements) {
      parts.add(parts.isEmpty() ? prefix : ", ");
      parts.add(element);
    }
    return concatenate(parts.toArray());
  }

  /** Returns {@code template} with this in place of each {@code $}. */
  Sql insertInto(String template) {
    List<Object> parts = new ArrayList<>();
    for (String part : template.split("\\$", -1)) {
      parts.add(this);
      parts.add(part);
    }
    return concatenate(parts.subList(1, parts.size()).toArray());
  }
}
