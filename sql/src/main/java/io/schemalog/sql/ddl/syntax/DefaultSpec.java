package io.schemalog.sql.ddl.syntax;

import org.jspecify.annotations.Nullable;

/** The operand of {@code DEFAULT}. */
public sealed interface DefaultSpec {
  DefaultSpec NULL = new Literal(null);

  /**
   * A {@code String}, {@code BigDecimal}, {@code Double}, {@code byte[]}, {@code EncodedText},
   * {@link IntroducedBytes} or null.
   */
  record Literal(@Nullable Object value) implements DefaultSpec {}

  /**
   * A literal after {@code _binary}, or after the introducer of a {@code charset} that only MySQL
   * can decode.
   */
  record IntroducedBytes(byte[] bytes, String charset) {}

  /** A string after {@code DATE}, {@code TIME} or {@code TIMESTAMP}; MySQL needs parentheses. */
  record TemporalLiteral(String text) implements DefaultSpec {}

  /** {@code CURRENT_TIMESTAMP} or a synonym. */
  record CurrentTimestamp(int precision) implements DefaultSpec {}

  /**
   * An expression in parentheses.
   *
   * @param text its tokens, spelled as {@code information_schema} spells simple expressions
   * @param constant the value, if the expression is only a literal or the current timestamp
   */
  record Expression(String text, @Nullable DefaultSpec constant) implements DefaultSpec {}
}
