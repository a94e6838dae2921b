package io.schemalog.router.session.local;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.Values;
import io.schemalog.catalog.value.ValueText;
import io.schemalog.mysql.server.MysqlServer;
import io.schemalog.plan.Refusals;
import io.schemalog.sql.parser.Token.Kind;
import io.schemalog.sql.parser.TokenCursor;
import java.math.BigDecimal;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Parses literals, variables, placeholders, sums and the functions that describe a session. */
final class ScalarExpressionParser {
  /** Bounds the depth of an evaluation and, with the next, the memory of its result. */
  private static final int MAX_OPERAND_COUNT = 256;

  private static final int MAX_CONCATENATED_LENGTH = 65_535;
  private static final int MAX_NUMBER_LENGTH = ColumnType.MAX_DECIMAL_PRECISION;

  private final TokenCursor cursor;
  private int parameterCount;
  private int operandCount;

  ScalarExpressionParser(TokenCursor cursor) {
    this.cursor = cursor;
  }

  int getParameterCount() {
    return parameterCount;
  }

  ScalarExpression readExpression() {
    ScalarExpression sum = readOperand();
    while (cursor.isAtAny("+", "-")) {
      sum = createSum(sum, cursor.readToken().matches("-"), readOperand());
    }
    if (cursor.isAtAny("*", "/", "%", "=", "<", ">", "<=", ">=", "<>", "!=")
        || cursor.isAtAny("<=>", "&", "|", "^", "&&", "||", "<<", ">>", "DIV", "MOD")
        || cursor.isAtAny("AND", "OR", "XOR", "NOT", "IN", "BETWEEN", "LIKE", "REGEXP", "RLIKE")) {
      throw Refusals.create("the operator " + cursor.readToken().value() + " without a table");
    }
    return cursor.accept("IS") ? readNullTest(sum) : sum;
  }

  private ScalarExpression readNullTest(ScalarExpression operand) {
    boolean isNegated = cursor.accept("NOT");
    if (cursor.isAtAny("TRUE", "FALSE", "UNKNOWN")) {
      throw Refusals.create("IS " + cursor.readToken().value() + " without a table");
    }
    cursor.expect("NULL");
    return scope -> (operand.evaluate(scope) == null) != isNegated ? 1L : 0L;
  }

  /** Reads {@code @name} as "@name", or {@code @@[scope.]name} as "name" or "global.name". */
  String readVariableName() {
    cursor.expect("@");
    String prefix = "@";
    if (cursor.accept("@")) {
      prefix = cursor.accept("GLOBAL", ".") ? SessionVariables.GLOBAL_PREFIX : "";
      if (!cursor.accept("SESSION", ".")) {
        cursor.accept("LOCAL", ".");
      }
    }
    return prefix + cursor.readToken().value().toLowerCase(Locale.ROOT);
  }

  private ScalarExpression readOperand() {
    if (++operandCount > MAX_OPERAND_COUNT) {
      throw new SqlException(
          SqlError.LIMIT_EXCEEDED,
          "A statement without a table can have at most " + MAX_OPERAND_COUNT + " operands");
    }
    if (cursor.isAt("@")) {
      String name = readVariableName();
      return scope -> scope.session().getVariables().get(name);
    }
    if (cursor.accept("?")) {
      int index = parameterCount++;
      return scope -> scope.arguments()[index];
    }
    if (cursor.accept("(")) {
      // A subquery without a table is its one expression.
      if (cursor.accept("SELECT")
          && (cursor.isAt("*") || (cursor.isAtIdentifier() && !isAtCall()))) {
        throw Refusals.create("subqueries");
      }
      ScalarExpression inner = readExpression();
      if (cursor.isAt("FROM")) {
        throw Refusals.create("subqueries");
      }
      cursor.expect(")");
      return inner;
    }
    if (cursor.accept("-")) {
      return createSum(ScalarExpression.ofConstant(0L), /* subtract= */ true, readOperand());
    }
    if (isAtCall() || cursor.isAtAny("CURRENT_TIMESTAMP", "UTC_TIMESTAMP", "CURRENT_USER")) {
      return readFunctionCall();
    }
    return ScalarExpression.ofConstant(readLiteral());
  }

  private boolean isAtCall() {
    return cursor.isAt(Kind.WORD) && cursor.peekToken(1).matches("(");
  }

  /** Returns whether an operand begins here that MySQL has, and {@link #readLiteral} lacks. */
  private boolean isAtUnsupportedOperand() {
    return cursor.isAt(Kind.NUMBER)
        || cursor.isAt(Kind.HEX_DIGITS)
        || cursor.isAt(Kind.BINARY_DIGITS)
        || (cursor.isAt(Kind.WORD) && cursor.peekToken(1).kind() == Kind.STRING)
        || cursor.isAtAny("CASE", "NOT", "BINARY", "INTERVAL", "+", "~", "!", "{")
        || cursor.isAtAny("CURRENT_DATE", "CURRENT_TIME", "UTC_DATE", "UTC_TIME")
        || cursor.isAtAny("LOCALTIME", "LOCALTIMESTAMP");
  }

  private @Nullable Object readLiteral() {
    if (cursor.isAt(Kind.STRING)) {
      return cursor.readString();
    }
    String text = cursor.peekToken(0).value();
    if (cursor.isAt(Kind.NUMBER) && text.length() <= MAX_NUMBER_LENGTH && text.matches("[\\d.]+")) {
      return narrowNumber(new BigDecimal(cursor.readToken().value()));
    }
    if (cursor.isAtAny("TRUE", "FALSE")) {
      return cursor.readToken().matches("TRUE") ? 1L : 0L;
    }
    if (cursor.accept("NULL")) {
      return null;
    }
    if (isAtUnsupportedOperand()) {
      throw Refusals.create("this kind of expression without a table");
    }
    throw cursor.createError("expected a literal, a variable or a function call");
  }

  private ScalarExpression readFunctionCall() {
    String name = cursor.readToken().value().toUpperCase(Locale.ROOT);
    if (name.equals("CONCAT")) {
      List<ScalarExpression> parts = cursor.readParenthesizedList(this::readExpression);
      return scope -> concatenate(parts, scope);
    }
    if (name.equals("CONVERT_TZ")) {
      List<ScalarExpression> arguments = cursor.readParenthesizedList(this::readExpression);
      if (arguments.size() != 3) {
        throw cursor.createError("CONVERT_TZ takes 3 arguments, found " + arguments.size());
      }
      return scope ->
          TimeZoneConversion.convert(
              arguments.get(0).evaluate(scope),
              arguments.get(1).evaluate(scope),
              arguments.get(2).evaluate(scope));
    }
    ScalarExpression function =
        switch (name) {
          case "DATABASE", "SCHEMA" -> scope -> scope.session().formatTarget(scope.defaultTarget());
          case "VERSION" -> ScalarExpression.ofConstant(MysqlServer.VERSION);
          case "USER", "CURRENT_USER", "SESSION_USER" ->
              scope -> scope.session().getConnection().getUser() + "@%";
          case "CONNECTION_ID" -> scope -> (long) scope.session().getConnection().getId();
          case "LAST_INSERT_ID" ->
              scope -> Values.fromUnsignedBits(scope.session().getLastInsertId());
          case "ROW_COUNT" -> scope -> scope.session().getConnection().getLastAffectedRows();
          case "NOW", "CURRENT_TIMESTAMP", "UTC_TIMESTAMP" ->
              _ -> LocalDateTime.now(ZoneOffset.UTC).truncatedTo(ChronoUnit.SECONDS);
          default -> throw Refusals.create("the function " + name);
        };
    if (cursor.accept("(") && !cursor.accept(")")) {
      throw cursor.isAt(Kind.END)
          ? cursor.createError("expected )")
          : Refusals.create("an argument of " + name + " without a table");
    }
    return function;
  }

  private static @Nullable String concatenate(
      List<ScalarExpression> parts, ScalarExpression.Scope scope) {
    StringBuilder text = new StringBuilder();
    for (ScalarExpression part : parts) {
      Object value = part.evaluate(scope);
      if (value == null) {
        return null;
      }
      if (text.append(ValueText.format(value)).length() > MAX_CONCATENATED_LENGTH) {
        throw new SqlException(
            SqlError.LIMIT_EXCEEDED,
            "The result of CONCAT is longer than " + MAX_CONCATENATED_LENGTH + " characters");
      }
    }
    return text.toString();
  }

  private static ScalarExpression createSum(
      ScalarExpression left, boolean subtract, ScalarExpression right) {
    return scope -> {
      Object first = left.evaluate(scope);
      Object second = right.evaluate(scope);
      if (first == null || second == null) {
        return null;
      }
      BigDecimal addend = toDecimal(second);
      return narrowNumber(toDecimal(first).add(subtract ? addend.negate() : addend));
    };
  }

  private static BigDecimal toDecimal(Object value) {
    if (value instanceof Number) {
      return new BigDecimal(value.toString());
    }
    throw Refusals.create("arithmetic on values other than numbers");
  }

  private static Object narrowNumber(BigDecimal number) {
    return number.scale() == 0 && number.unscaledValue().bitLength() < Long.SIZE
        ? (Object) number.longValue()
        : number;
  }
}
