package io.schemalog.router.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.catalog.value.ValueText;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * The value of a parameter.
 *
 * @param literal in H2's dialect
 * @param isText whether it takes the collation of a column that it meets
 */
record Argument(String literal, boolean isText) {
  static Argument of(@Nullable Object value) {
    String literal =
        switch (value) {
          case null -> "NULL";
          case Long number -> number.toString();
          case BigDecimal number -> number.toPlainString();
          case byte[] bytes -> QueryTranslator.quoteString(new String(bytes, UTF_8));
          default -> QueryTranslator.quoteString(ValueText.format(value));
        };
    return new Argument(literal, value instanceof String);
  }

  void encode(ByteWriter writer) {
    writer.writeString(literal);
    writer.writeBoolean(isText);
  }

  static Argument decode(ByteReader reader) {
    return new Argument(reader.readString(), reader.readBoolean());
  }
}
