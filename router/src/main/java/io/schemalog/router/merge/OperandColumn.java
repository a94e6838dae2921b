package io.schemalog.router.merge;

import static io.schemalog.sql.routing.SpreadQuery.createRefusal;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.schemalog.mysql.server.CharacterSet;
import io.schemalog.router.merge.ResultColumn.Family;
import io.schemalog.sql.merge.MergePlan.Operand;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** One operand of an evaluation, as a column of {@code JSON_TABLE} with the operand's own type. */
final class OperandColumn {
  /** The default {@code div_precision_increment}. With another, the results' scales differ. */
  private static final int DIVISION_SCALE = 4;

  /** The scale of an operand's precise field. */
  private static final int PRECISE_SCALE = 30;

  /** MySQL truncates a quotient to whole words of this many digits. */
  private static final int WORD_DIGITS = 9;

  private final Layout layout;
  private final ResultColumn column;
  private final int index;
  private final int collationIndex;

  /** Whether it is passed as a quotient, which has hidden digits as the original value had. */
  private final boolean isQuotient;

  private String collation = "binary";

  /** The most significant digits after the point that a quotient has had. */
  private int fractionDigitCount;

  OperandColumn(Layout layout, Operand operand) {
    this.layout = layout;
    this.column = layout.getColumn(layout.getIndex(operand.value()));
    this.collationIndex = layout.findIndex(operand.collation());
    int preciseIndex = layout.findIndex(operand.precise());
    Family family = column.getFamily();
    this.isQuotient = preciseIndex >= 0 && column.getExactScale() >= DIVISION_SCALE;
    this.index =
        preciseIndex >= 0 && (isQuotient || family != Family.EXACT)
            ? preciseIndex
            : layout.getIndex(operand.value());
    if (family == Family.OTHER
        || column.hasLabels()
        || (family == Family.FLOAT && preciseIndex < 0 && layout.protocol == Protocol.TEXT)
        || (family == Family.STRING && collationIndex < 0 && !column.isBinary())) {
      throw createRefusal(
          "an expression of aggregates with a value of the type BIT, ENUM, SET, FLOAT or JSON");
    }
  }

  /** Returns the type for the rows that {@link #appendValue} has had. */
  String formatType() {
    return switch (column.getFamily()) {
      case EXACT -> {
        if (column.isDecimal()) {
          yield "DECIMAL(65, %d)".formatted(column.scale() - (isQuotient ? DIVISION_SCALE : 0));
        }
        yield column.isUnsigned() ? "BIGINT UNSIGNED" : "BIGINT";
      }
      case FLOAT, DOUBLE, DATE -> column.getFamily().name();
      case DATETIME, TIME -> column.getFamily() + "(" + column.scale() + ")";
      default ->
          collation.equals("binary")
              ? "LONGTEXT"
              : "LONGTEXT CHARACTER SET %s COLLATE %s"
                  .formatted(collation.substring(0, collation.indexOf('_')), collation);
    };
  }

  /** Returns the operand's value, given the {@code name} of its column. */
  String formatExpression(String name) {
    if (isQuotient) {
      // Each word of the divisor's fraction adds one to the quotient, and nothing to its scale.
      int wordCount =
          Math.ceilDiv(fractionDigitCount, WORD_DIGITS) - Math.ceilDiv(column.scale(), WORD_DIGITS);
      return name
          + " / 1"
          + "0".repeat(getShift())
          + (wordCount > 0 ? "." + "0".repeat(wordCount * WORD_DIGITS) : "");
    } else if (column.getFamily() == Family.TIME) {
      // MySQL compares a string as a time with a column, but as text with an aggregate.
      return "COALESCE(" + name + ")";
    }
    return column.getFamily() == Family.STRING && collation.equals("binary")
        ? "UNHEX(" + name + ")"
        : name;
  }

  /** Appends the value that {@code row} has, as JSON in ASCII. */
  void appendValue(byte[] @Nullable [] row, StringBuilder json) {
    byte[] name = collationIndex < 0 ? null : row[collationIndex];
    if (name != null && column.getFamily() == Family.STRING) {
      collation = new String(name, US_ASCII);
    }
    byte[] value = row[index];
    if (value == null) {
      json.append("null");
      return;
    }
    json.append('"');
    switch (column.getFamily()) {
      case EXACT, FLOAT, DOUBLE -> {
        Number number = layout.protocol.decodeNumber(layout.getColumn(index), value);
        json.append(number instanceof Double ? number.toString() : formatExact(number));
      }
      case DATE, DATETIME, TIME ->
          json.append(
              Temporals.format(
                  column.getFamily(), Temporals.decode(layout.protocol, column, value)));
      default -> appendString(value, json);
    }
    json.append('"');
  }

  private String formatExact(Number number) {
    BigDecimal value = Protocol.toDecimal(number);
    if (!isQuotient) {
      return value.toPlainString();
    }
    fractionDigitCount = Math.max(fractionDigitCount, value.stripTrailingZeros().scale());
    return value
        .movePointRight(getShift())
        .setScale(column.scale() - DIVISION_SCALE, RoundingMode.DOWN)
        .toPlainString();
  }

  /** Returns the power of ten by which the dividend exceeds a quotient, to hold all its digits. */
  private int getShift() {
    return PRECISE_SCALE - (column.scale() - DIVISION_SCALE);
  }

  private void appendString(byte[] value, StringBuilder json) {
    if (collation.equals("binary")) {
      HexFormat.of().formatHex(json, value);
      return;
    }
    String sent = column.findCharacterSet();
    CharacterSet decoder = "latin1".equals(sent) ? CharacterSet.LATIN1 : CharacterSet.UTF8MB4;
    // A conversion gives a question mark for what the client's character set lacks.
    boolean isLossless = "utf8mb4".equals(sent) || collation.startsWith(sent + "_");
    for (char character : decoder.decodeLeniently(value, 0, value.length).toCharArray()) {
      boolean isPrintable = character >= ' ' && character <= '~';
      if ((sent == null && !isPrintable) || (!isLossless && character == '?')) {
        throw createRefusal("an expression of aggregates with this text, other than in utf8mb4");
      } else if (isPrintable && character != '"' && character != '\\') {
        json.append(character);
      } else {
        json.append("\\u").append(HexFormat.of().toHexDigits(character));
      }
    }
  }
}
