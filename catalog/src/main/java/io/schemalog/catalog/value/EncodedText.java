package io.schemalog.catalog.value;

import io.schemalog.catalog.TypeKind;

/**
 * A literal such as {@code _latin1 0xE9}, whose {@code bytes} are not the UTF-8 of its {@code
 * text}.
 */
public record EncodedText(String text, byte[] bytes) {
  /** Returns the value that the literal has beside, or stored in, a column of {@code family}. */
  public Object resolve(TypeKind.Family family) {
    return family == TypeKind.Family.BYTES || family == TypeKind.Family.BIT ? bytes : text;
  }

  @Override
  public String toString() {
    return text;
  }
}
