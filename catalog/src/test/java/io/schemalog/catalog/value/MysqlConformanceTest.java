package io.schemalog.catalog.value;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.row.FieldText;
import io.schemalog.catalog.row.RowCodec;
import io.schemalog.catalog.row.RowCursor;
import io.schemalog.codec.ByteWriter;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/**
 * Compares coercion, conversion and rendering with the output of {@code record-mysql-results.py}.
 */
class MysqlConformanceTest {
  private static final Pattern TYPE =
      Pattern.compile("(\\w+)(?:\\((\\d+)(?:,(\\d+))?\\)|\\('(.*)'\\))?(.*)");

  private record Case(
      String operation, ColumnType source, String value, ColumnType target, String expected) {
    String run() {
      try {
        Object result =
            operation.equals("insert")
                ? ValueCoercion.coerce(parseValue(), target, "c")
                : TypeConversion.convert(parseValue(), source, target, "c");
        Object stored =
            RowCodec.decode(
                List.of(target), RowCodec.encode(List.of(target), new Object[] {result}))[0];
        return stored instanceof byte[] bytes
            ? HexFormat.of().withUpperCase().formatHex(bytes)
            : render(stored);
      } catch (SqlException e) {
        return "!" + e.error().number();
      }
    }

    Object parseValue() {
      boolean isNumber = source.kind() == TypeKind.BIT || source.kind() == TypeKind.YEAR;
      return ValueCoercion.coerce(isNumber ? (Object) Long.parseLong(value) : value, source, "c");
    }

    private String render(Object stored) {
      if (target.kind() == TypeKind.BIT) {
        return ValueText.format(stored);
      }
      ByteWriter text = new ByteWriter();
      FieldText.write(
          new RowCursor().reset(RowCodec.encode(List.of(target), new Object[] {stored})).next(),
          target,
          text);
      return new String(text.toByteArray(), UTF_8).replace("\0", "\\0");
    }
  }

  @Test
  void storesWhatMysqlStoresOrRefuses() throws IOException {
    List<String> differences = new ArrayList<>();
    for (Case recorded : readCases()) {
      String actual = recorded.run();
      boolean refusalIsAllowed =
          recorded.expected().startsWith("!") || isDeliberatelyRefused(recorded);
      if (!actual.equals(recorded.expected()) && !(actual.startsWith("!") && refusalIsAllowed)) {
        differences.add(recorded + " gave " + actual);
      }
    }
    assertThat(differences).isEmpty();
  }

  /**
   * The cases in which MySQL invents or discards data, or depends on the date, even in strict mode.
   */
  private static boolean isDeliberatelyRefused(Case recorded) {
    TypeKind.Family source = recorded.source().family();
    boolean isApproximate = source == TypeKind.Family.FLOAT || source == TypeKind.Family.DOUBLE;
    return switch (recorded.target().family()) {
      case STRING, BYTES ->
          isApproximate && recorded.operation().equals("insert") && recorded.target().length() < 10;
      case INTEGER -> isApproximate && recorded.value().equals("1e20");
      case BIT ->
          source == TypeKind.Family.TIME
              || (isApproximate && recorded.value().contains("e"))
              || (recorded.operation().equals("alter")
                  && recorded.parseValue() instanceof String text
                  && !text.matches("\\d+"));
      case DECIMAL -> source == TypeKind.Family.JSON;
      case TIME -> recorded.value().matches("1e\\d+");
      case DATE, DATETIME -> source == TypeKind.Family.TIME;
      case ENUM -> recorded.expected().isEmpty();
      case FLOAT, DOUBLE, YEAR, SET, JSON -> false;
    };
  }

  @Test
  void keepsTheBytesWhereverItClaimsToPreserveTheEncoding() throws IOException {
    List<Case> preserving =
        readCases().stream()
            .filter(
                recorded -> TypeConversion.preservesEncoding(recorded.source(), recorded.target()))
            .toList();
    assertThat(preserving).hasSizeGreaterThan(100);
    for (Case recorded : preserving) {
      Object converted =
          TypeConversion.convert(recorded.parseValue(), recorded.source(), recorded.target(), "c");
      assertThat(RowCodec.encode(List.of(recorded.target()), new Object[] {converted}))
          .as("%s", recorded)
          .isEqualTo(
              RowCodec.encode(List.of(recorded.source()), new Object[] {recorded.parseValue()}));
    }
  }

  private static List<Case> readCases() throws IOException {
    List<String[]> rows;
    try (InputStream input = MysqlConformanceTest.class.getResourceAsStream("mysql-results.tsv")) {
      rows =
          new String(input.readAllBytes(), UTF_8)
              .lines()
              .map(line -> line.split("\t", -1))
              .toList();
    }
    String[] header = rows.getFirst();
    List<Case> cases = new ArrayList<>();
    for (String[] row : rows.subList(1, rows.size())) {
      for (int column = 3; column < header.length; column++) {
        cases.add(
            new Case(row[0], parseType(row[1]), row[2], parseType(header[column]), row[column]));
      }
    }
    return cases;
  }

  private static ColumnType parseType(String text) {
    Matcher matcher = TYPE.matcher(text);
    assertThat(matcher.matches()).isTrue();
    TypeKind kind = TypeKind.valueOf(matcher.group(1).toUpperCase(Locale.ROOT));
    int first = matcher.group(2) == null ? 0 : Integer.parseInt(matcher.group(2));
    int second = matcher.group(3) == null ? 0 : Integer.parseInt(matcher.group(3));
    boolean temporal = kind == TypeKind.TIME || kind == TypeKind.DATETIME;
    String attributes = matcher.group(5).strip();
    Collation collation =
        attributes.isEmpty() ? Collation.DEFAULT : new Collation(attributes + "_bin");
    return new ColumnType(
        kind,
        temporal ? 0 : first,
        temporal ? first : second,
        attributes.contains("unsigned"),
        attributes.contains("zerofill"),
        kind.hasCollation() ? collation : null,
        matcher.group(4) == null ? List.of() : List.of(matcher.group(4).split("','")));
  }
}
