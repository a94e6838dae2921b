package io.schemalog.sql.ddl.syntax;

import io.schemalog.catalog.IndexDefinition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A key or index as written; {@code name} is null if MySQL is to generate it. */
public record IndexSpec(
    @Nullable String name,
    IndexDefinition.Kind kind,
    List<Part> parts,
    String comment,
    boolean visible,
    IndexDefinition.Origin origin,
    String parser) {

  public IndexSpec(
      @Nullable String name,
      IndexDefinition.Kind kind,
      List<Part> parts,
      String comment,
      boolean visible,
      IndexDefinition.Origin origin) {
    this(name, kind, parts, comment, visible, origin, "");
  }

  /**
   * One key part.
   *
   * @param column null for an expression
   * @param prefixLength 0 for the whole column
   */
  public record Part(
      @Nullable String column, int prefixLength, boolean descending, @Nullable String expression) {
    public static Part of(String column) {
      return new Part(column, 0, false, null);
    }
  }
}
