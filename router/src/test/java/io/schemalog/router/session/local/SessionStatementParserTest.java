package io.schemalog.router.session.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SessionStatementParserTest {
  @Provide
  Arbitrary<String> tokenSequences() {
    String tokens =
        "SELECT SET SHOW USE BEGIN START TRANSACTION COMMIT READ ONLY ISOLATION LEVEL NAMES COLLATE SESSION GLOBAL"
            + " FULL TABLES COLUMNS FROM VARIABLES WHERE LIKE LIMIT AS CONCAT DEFAULT @ @@ . , ( ) = ? + - 1 1.5 1e9 'a' x";
    return Arbitraries.of(tokens.split(" ", -1))
        .list()
        .ofMaxSize(7)
        .map(list -> String.join(" ", list));
  }

  @Property(tries = 5000)
  void anyTextParsesOrGetsASqlError(@ForAll("tokenSequences") String tail) {
    for (String head : List.of("", "SELECT ", "SET ", "SHOW ")) {
      try {
        assertThat(new SessionStatementParser(head + tail, "orders").parseStatement()).isNotNull();
      } catch (SqlException e) {
        assertThat(e.error())
            .isIn(SqlError.SYNTAX_ERROR, SqlError.EMPTY_QUERY, SqlError.NOT_SUPPORTED);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "NOW(6)",
        "CURRENT_DATE",
        "LAST_INSERT_ID(5)",
        "(SELECT 1 FROM item LIMIT 1)",
        "(SELECT id FROM item)",
        "CASE WHEN 1 THEN 2 END",
        "NOT 1",
        "1 AND 1",
        "1 IN (1)",
        "1e9",
        "0x41",
        "DATE '2020-01-02'",
        "1 IS TRUE"
      })
  void validButUnsupportedExpressionsAreNoSyntaxErrors(String expression) {
    assertThatThrownBy(
            () -> new SessionStatementParser("SELECT " + expression, "orders").parseStatement())
        .isInstanceOfSatisfying(
            SqlException.class, e -> assertThat(e.error()).isEqualTo(SqlError.NOT_SUPPORTED));
  }

  @ParameterizedTest
  @ValueSource(strings = {"CURRENT_TIMESTAMP", "UTC_TIMESTAMP", "CURRENT_USER"})
  void someFunctionsNeedNoParentheses(String name) {
    assertThat(new SessionStatementParser("SELECT " + name, "orders").parseStatement())
        .isInstanceOf(SessionStatement.SelectValues.class);
  }

  @Test
  void aLongExpressionIsRefusedBeforeItCanOverflowTheStack() {
    assertThatThrownBy(() ->
            new SessionStatementParser("SELECT 1" + "+1".repeat(90_000), "orders").parseStatement())
        .hasMessageContaining("operands");
  }
}
