package io.schemalog.sql.query.syntax;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The text of a statement with its literals and its table name replaced; see {@link ShapeScanner}.
 */
public record ShapeKey(byte[] text) {
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ShapeKey key && Arrays.equals(text, key.text);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(text);
  }

  @Override
  public String toString() {
    return new String(text, UTF_8);
  }
}
