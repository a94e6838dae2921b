package io.schemalog.sql.query.syntax;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.plan.Expression;
import io.schemalog.plan.Operator;
import io.schemalog.plan.Refusals;
import io.schemalog.sql.parser.Token;
import io.schemalog.sql.parser.TokenCursor;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The operators of expressions, with one method for each level of MySQL's grammar. */
final class OperatorParser {
  /** Longer symbols come before their prefixes. */
  private static final List<Map.Entry<String, Operator>> COMPARISONS =
      List.of(
          Map.entry("<=>", Operator.NULL_SAFE_EQUAL),
          Map.entry("<=", Operator.LESS_OR_EQUAL),
          Map.entry(">=", Operator.GREATER_OR_EQUAL),
          Map.entry("<>", Operator.NOT_EQUAL),
          Map.entry("!=", Operator.NOT_EQUAL),
          Map.entry("<", Operator.LESS),
          Map.entry(">", Operator.GREATER),
          Map.entry("=", Operator.EQUAL));

  private static final List<Map.Entry<String, Operator>> SUMS =
      List.of(Map.entry("+", Operator.ADD), Map.entry("-", Operator.SUBTRACT));

  private static final List<Map.Entry<String, Operator>> PRODUCTS =
      List.of(
          Map.entry("*", Operator.MULTIPLY),
          Map.entry("/", Operator.DIVIDE),
          Map.entry("%", Operator.MODULO),
          Map.entry("MOD", Operator.MODULO),
          Map.entry("DIV", Operator.INTEGER_DIVIDE));

  private static final List<String> UNSUPPORTED_OPERATORS =
      List.of("<<", ">>", "->", "|", "&", "^", "COLLATE", "REGEXP", "RLIKE", "ESCAPE", "OVER");

  private final TokenCursor tokens;
  private final Supplier<Expression> operandParser;
  private final IdentityHashMap<Expression, Integer> depths = new IdentityHashMap<>();
  private int nestedBetweenCount;

  OperatorParser(TokenCursor tokens, Supplier<Expression> operandParser) {
    this.tokens = tokens;
    this.operandParser = operandParser;
  }

  Expression parseDisjunction() {
    return parseJunction(Operator.OR, "||", this::parseExclusiveDisjunction);
  }

  /** Chains such as {@code 1 + 1 + 1} nest without parentheses, so their depth is checked here. */
  Expression createCall(Operator operator, List<Expression> operands) {
    int depth =
        1 + operands.stream().mapToInt(operand -> depths.getOrDefault(operand, 0)).max().orElse(0);
    checkDepth(depth);
    Expression call = new Expression.Call(operator, operands);
    depths.put(call, depth);
    return call;
  }

  private Expression parseExclusiveDisjunction() {
    return parseChain(
        List.of(Map.entry("XOR", Operator.XOR)),
        () -> parseJunction(Operator.AND, "&&", this::parseNegation));
  }

  private Expression parseJunction(Operator operator, String symbol, Supplier<Expression> parser) {
    List<Expression> operands = new ArrayList<>();
    do {
      operands.add(parser.get());
    } while (tokens.accept(operator.name()) || acceptOperator(symbol));
    return operands.size() == 1 ? operands.getFirst() : createCall(operator, operands);
  }

  private Expression parseNegation() {
    return tokens.accept("NOT") ? negateIf(true, parseNegation()) : parseComparison();
  }

  private Expression parseComparison() {
    Expression left = parsePredicate();
    while (true) {
      Operator operator = acceptOperator(COMPARISONS);
      if (operator != null) {
        left = createCall(operator, List.of(left, parsePredicate()));
      } else if (tokens.accept("IS")) {
        boolean negated = tokens.accept("NOT");
        left = negateIf(negated, parseTruthTest(left));
      } else {
        return left;
      }
    }
  }

  private Expression parseTruthTest(Expression operand) {
    if (tokens.acceptAny("NULL", "UNKNOWN")) {
      return createCall(Operator.IS_NULL, List.of(operand));
    }
    boolean testsFalse = tokens.isAt("FALSE");
    tokens.expectAny("TRUE", "FALSE");
    return createCall(Operator.IS_TRUE, List.of(negateIf(testsFalse, operand)));
  }

  private Expression parsePredicate() {
    List<Expression> operands = new ArrayList<>(List.of(parseSum()));
    boolean negated = tokens.accept("NOT");
    if (tokens.accept("IN")) {
      operands.addAll(tokens.readParenthesizedList(this::parseDisjunction));
      return negateIf(negated, createCall(Operator.IN, operands));
    } else if (tokens.accept("BETWEEN")) {
      operands.add(parseSum());
      tokens.expect("AND");
      checkDepth(++nestedBetweenCount);
      operands.add(parsePredicate());
      nestedBetweenCount--;
      return negateIf(negated, createCall(Operator.BETWEEN, operands));
    } else if (tokens.accept("LIKE")) {
      operands.add(parseUnary());
      return negateIf(negated, createCall(Operator.LIKE, operands));
    } else if (negated) {
      refuseUnsupportedOperator();
      throw tokens.createError("expected IN, BETWEEN or LIKE");
    }
    return operands.getFirst();
  }

  private Expression parseSum() {
    return parseChain(SUMS, () -> parseChain(PRODUCTS, this::parseUnary));
  }

  private Expression parseChain(
      List<Map.Entry<String, Operator>> operators, Supplier<Expression> parser) {
    Expression left = parser.get();
    for (Operator operator = acceptOperator(operators);
        operator != null;
        operator = acceptOperator(operators)) {
      left = createCall(operator, List.of(left, parser.get()));
    }
    return left;
  }

  private Expression parseUnary() {
    if (tokens.accept("+")) {
      return parseUnary();
    } else if (tokens.accept("-")) {
      return createCall(Operator.NEGATE, List.of(parseUnary()));
    } else if (tokens.accept("!")) {
      return negateIf(true, parseUnary());
    }
    Expression operand = operandParser.get();
    refuseUnsupportedOperator();
    return operand;
  }

  private void refuseUnsupportedOperator() {
    for (String operator : UNSUPPORTED_OPERATORS) {
      if (isAtOperator(operator) && !isAtOperator("||") && !isAtOperator("&&")) {
        throw Refusals.create("the operator " + operator);
      }
    }
  }

  private Expression negateIf(boolean negated, Expression operand) {
    return negated ? createCall(Operator.NOT, List.of(operand)) : operand;
  }

  private @Nullable Operator acceptOperator(List<Map.Entry<String, Operator>> operators) {
    for (Map.Entry<String, Operator> operator : operators) {
      if (acceptOperator(operator.getKey())) {
        return operator.getValue();
      }
    }
    return null;
  }

  private boolean acceptOperator(String operator) {
    return isAtOperator(operator)
        && (tokens.accept(operator) || tokens.accept(operator.split("", operator.length())));
  }

  /** Each character of a symbolic operator is a token, and no space may separate them. */
  private boolean isAtOperator(String operator) {
    if (Character.isLetter(operator.charAt(0))) {
      return tokens.isAt(operator);
    }
    for (int index = 0; index < operator.length(); index++) {
      Token token = tokens.peekToken(index);
      if (token.kind() != Token.Kind.SYMBOL
          || token.value().charAt(0) != operator.charAt(index)
          || token.start() != tokens.peekToken(0).start() + index) {
        return false;
      }
    }
    return true;
  }

  private static void checkDepth(int depth) {
    if (depth > Expression.MAX_DEPTH) {
      throw new SqlException(
          SqlError.NESTING_TOO_DEEP,
          "An expression is nested deeper than the limit of " + Expression.MAX_DEPTH);
    }
  }
}
