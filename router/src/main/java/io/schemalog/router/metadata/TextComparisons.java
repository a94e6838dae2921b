package io.schemalog.router.metadata;

import io.schemalog.catalog.Collation;
import io.schemalog.plan.Refusals;
import io.schemalog.router.metadata.Node.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds the comparisons whose collation H2 does not have. It has two, which stand for those of
 * MySQL's table names and column names. Text that comes from no column compares in the connection's
 * collation, and the names of engines, character sets and collations in {@code utf8mb3_general_ci}.
 */
final class TextComparisons {
  /** A call of a text and a collation name. A client cannot write it, since it has a space. */
  static final String WEIGHT_CALL = "COLLATION WEIGHTS";

  private static final Collation GENERAL = new Collation("utf8mb3_general_ci");
  private static final Pattern GENERAL_COLUMNS =
      Pattern.compile(
          "(?i)ENGINE|TABLE_COLLATION|(DEFAULT_)?(CHARACTER_SET|COLLATION|COLLATE)_NAME");

  /** MySQL computes these from constants, so they compare as constants do. */
  private static final Pattern COMPUTED_COLUMNS =
      Pattern.compile(
          "(?i)CREATE_OPTIONS|(TABLE_)?COMMENT|EXTRA|(IS_)?NULLABLE|PRIVILEGES|COLLATION|IS_VISIBLE");

  private static final Set<String> OPERATORS =
      Set.of("=", "<>", "<", "<=", ">", ">=", "IS NOT DISTINCT FROM", "IN", "BETWEEN");
  private static final Set<String> ARITHMETIC_OPERATORS = Set.of("+", "-", "*", "%");
  private static final Set<String> TEXT_FUNCTIONS =
      Set.of(
          """
          UPPER UCASE LOWER LCASE LEFT RIGHT TRIM LTRIM RTRIM CONCAT CONCAT_WS REPLACE SUBSTRING
          SUBSTR MID SUBSTRING_INDEX\
          """
              .split("\\s+"));

  private final Collation connectionCollation;
  private final List<Argument> arguments;

  TextComparisons(Collation connectionCollation, List<Argument> arguments) {
    this.connectionCollation = connectionCollation;
    this.arguments = arguments;
  }

  /** Returns {@code nodes} with the operands of each such comparison replaced by their weights. */
  List<Node> rewriteComparisons(List<Node> nodes) {
    List<Node> output = new ArrayList<>(nodes);
    for (int index = 1; index + 1 < nodes.size(); index++) {
      Node operator = nodes.get(index);
      if (operator.kind() != Kind.KEYWORD || !OPERATORS.contains(operator.text())) {
        continue;
      }
      int first = index - (nodes.get(index - 1).isKeyword("NOT") ? 2 : 1);
      int last = index + (operator.isKeyword("BETWEEN") ? 3 : 1);
      if (first < 0
          || last >= nodes.size()
          || isArithmetic(nodes, first - 1)
          || isArithmetic(nodes, last + 1)) {
        continue;
      }
      Node right = nodes.get(index + 1);
      boolean isList = operator.isKeyword("IN");
      List<Node> operands = new ArrayList<>(List.of(nodes.get(first), nodes.get(last)));
      operands.add(right);
      Collation collation = findCollation(operands);
      if (collation != null) {
        output.set(first, createWeightCall(nodes.get(first), collation));
        output.set(last, createWeightCall(nodes.get(last), collation));
        output.set(
            index + 1, isList ? weighItems(right, collation) : createWeightCall(right, collation));
      }
    }
    return output;
  }

  /** Returns the collation in which {@code operands} compare, or null if H2's applies. */
  @Nullable Collation findCollation(List<Node> operands) {
    if (!operands.stream()
        .allMatch(node ->
            isCoercible(node) || isGeneralColumn(node) || isColumn(node, COMPUTED_COLUMNS))) {
      return null;
    }
    if (operands.stream().anyMatch(TextComparisons::isGeneralColumn)
        || operands.stream().noneMatch(this::isCoercible)) {
      return GENERAL;
    }
    if (!connectionCollation.isComparable()) {
      throw Refusals.create("comparing strings in the collation " + connectionCollation.name());
    }
    return connectionCollation;
  }

  /** Returns whether {@code node} is text that takes the collation of a column which it meets. */
  boolean isCoercible(Node node) {
    return switch (node.kind()) {
      case STRING -> true;
      case PARAMETER -> arguments.get(Integer.parseInt(node.text())).isText();
      case KEYWORD, NAME, NUMBER -> false;
      case GROUP -> areCoercible(Node.splitAtCommas(node.children()));
      case CASE -> areCoercible(BranchTypes.listAlternatives(node));
      case CALL ->
          TEXT_FUNCTIONS.contains(node.text())
              ? node.children().stream().allMatch(child -> isCoercible(child) || isConstant(child))
              : areCoercible(BranchTypes.listAlternatives(node));
    };
  }

  private boolean areCoercible(List<List<Node>> expressions) {
    List<List<Node>> values =
        expressions.stream()
            .filter(nodes -> nodes.size() != 1 || !nodes.getFirst().isKeyword("NULL"))
            .toList();
    return !values.isEmpty()
        && values.stream().allMatch(nodes -> nodes.size() == 1 && isCoercible(nodes.getFirst()));
  }

  private static boolean isConstant(Node node) {
    return node.kind() == Kind.KEYWORD
        || node.kind() == Kind.NUMBER
        || node.kind() == Kind.PARAMETER;
  }

  private static boolean isGeneralColumn(Node node) {
    return isColumn(node, GENERAL_COLUMNS);
  }

  private static boolean isColumn(Node node, Pattern names) {
    return node.kind() == Kind.NAME && names.matcher(node.text()).matches();
  }

  private static boolean isArithmetic(List<Node> nodes, int index) {
    return index >= 0
        && index < nodes.size()
        && nodes.get(index).kind() == Kind.KEYWORD
        && ARITHMETIC_OPERATORS.contains(nodes.get(index).text());
  }

  private static Node weighItems(Node list, Collation collation) {
    List<Node> items =
        list.children().stream()
            .map(item -> item.isKeyword(",") ? item : createWeightCall(item, collation))
            .toList();
    return new Node(list.kind(), list.text(), items, list.start(), list.end());
  }

  private static Node createWeightCall(Node operand, Collation collation) {
    Node name = new Node(Kind.STRING, collation.name(), List.of(), 0, 0);
    return new Node(Kind.CALL, WEIGHT_CALL, List.of(operand, name), operand.start(), operand.end());
  }
}
