package io.schemalog.sql.query.syntax;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.SqlException;
import io.schemalog.plan.BinaryLiteral;
import io.schemalog.sql.parser.SqlLexer;
import io.schemalog.sql.parser.Token;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ShapeScannerTest {
  private final ShapeScanner scanner = new ShapeScanner();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          SELECT c FROM sbtest7 WHERE id=42;                  | SELECT c FROM t WHERE id=?
          select /* trace 9 */ a+1  from orders.`x y`         | select a+1 from t
          SELECT a FROM x WHERE 1st='it''s' ORDER BY 2 LIMIT 5 | SELECT a FROM t WHERE 1st=? ORDER BY 2 LIMIT?
          SELECT x.from FROM x WHERE x.order=.5e3             | SELECT x.from FROM t WHERE x.order=?
          UPDATE x SET a=NOW(6),b=x'00' /*!50000 LIMIT 1 */   | UPDATE t SET a=NOW(6),b=? LIMIT?
          INSERT INTO x VALUES (1,'a'), (-2, NULL),(3,DEFAULT) | INSERT INTO t VALUES(?,?)
          INSERT x VALUES (1,2),(3,NOW()),(4,5),(6,NOW())     | INSERT t VALUES(?,?),(?,NOW())
          """)
  void liftsWhatDoesNotDetermineThePlan(String sql, String shape) {
    assertThat(scan(sql).key()).hasToString(shape);
  }

  @Test
  void decodesLiterals() {
    ScannedStatement scanned =
        scan(
            "INSERT INTO orders.`a``b` VALUES (7, -9223372036854775808, 9223372036854775808, 1.50,"
                + " 2e1, 'é\\n\\%''', _binary'a', NULL, TRUE)");
    assertThat(scanned.databaseName()).isEqualTo("orders");
    assertThat(scanned.tableName()).isEqualTo("a`b");
    assertThat(scanned.values())
        .containsExactly(
            7L,
            Long.MIN_VALUE,
            new BigDecimal("9223372036854775808"),
            new BigDecimal("1.50"),
            20.0,
            "é\n\\%'",
            new byte[] {'a'},
            null,
            1L);
  }

  @Test
  void keepsBytesThatAreNotUtf8() {
    byte[] sql = "..UPDATE x SET a='?'..".getBytes(UTF_8);
    sql[sql.length - 4] = (byte) 0xFF;
    assertThat(scanner.scan(sql, 2, sql.length - 4, false).values())
        .containsExactly((Object) new byte[] {(byte) 0xFF});
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "SELECT 1",
        "SELECT 'FROM x'",
        "SELECT 1 FROM dual",
        "SET a=1",
        "DROP TABLE x"
      })
  void leavesOtherStatementsAlone(String sql) {
    assertThat(scan(sql)).isNull();
  }

  /** A token that the two lexers read differently could change the meaning of a statement. */
  @Property(tries = 20_000)
  void agreesWithTheStringLexer(@ForAll("fragments") List<String> fragments) {
    String sql = String.join("", fragments);
    assertThat(listTokens(() -> tokenizeBytes(sql)))
        .as(sql)
        .isEqualTo(listTokens(() -> tokenizeString(sql)));
  }

  @Provide
  Arbitrary<List<String>> fragments() {
    return Arbitraries.of(
            "a", "e", "x", "b", "N", "0", "1", "41", ".", "'", "\"", "`", "\\", " ", "\n", "-", "+",
            "#", "/*", "*/", "!", "80000", "90000", "_", "%")
        .list()
        .ofMaxSize(8);
  }

  private static List<String> listTokens(Supplier<List<String>> tokenizer) {
    try {
      return tokenizer.get();
    } catch (SqlException error) {
      return List.of(error.error().name());
    }
  }

  private static List<String> tokenizeString(String sql) {
    SqlLexer lexer = new SqlLexer(sql);
    List<String> tokens = new ArrayList<>();
    for (Token token = lexer.readToken();
        token.kind() != Token.Kind.END;
        token = lexer.readToken()) {
      boolean quoted =
          token.kind() == Token.Kind.STRING || token.kind() == Token.Kind.QUOTED_IDENTIFIER;
      tokens.add(
          token.kind() + " " + token.start() + "-" + token.end() + (quoted ? token.value() : ""));
    }
    return tokens;
  }

  private static List<String> tokenizeBytes(String sql) {
    ByteLexer lexer = new ByteLexer();
    List<String> tokens = new ArrayList<>();
    for (lexer.reset(sql.getBytes(UTF_8), 0, sql.length());
        lexer.kind() != ByteLexer.Kind.END;
        lexer.advance()) {
      Object value =
          switch (lexer.kind()) {
            case STRING -> Literals.decodeValue(lexer);
            case QUOTED_IDENTIFIER -> Literals.decodeIdentifier(lexer);
            case HEX_DIGITS, BINARY_DIGITS ->
                Literals.decodeValue(lexer) instanceof BinaryLiteral ? "" : "not binary";
            default -> "";
          };
      String kind = Literals.isNumber(lexer.kind()) ? "NUMBER" : lexer.kind().name();
      tokens.add(kind + " " + lexer.start() + "-" + lexer.end() + value);
    }
    return tokens;
  }

  private ScannedStatement scan(String sql) {
    byte[] text = sql.getBytes(UTF_8);
    return scanner.scan(text, 0, text.length, false);
  }
}
