package io.schemalog.router.metadata;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toUnmodifiableSet;

import io.schemalog.catalog.Catalog;
import io.schemalog.catalog.Collation;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.mysql.server.MysqlServer;
import io.schemalog.router.metadata.Node.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * Writes a query for H2. Every name and string is quoted anew and every function comes from a fixed
 * list, so no text of the client reaches H2 as syntax. Used for one query.
 */
final class QueryTranslator {
  /** The schema of the {@link EngineTable}s. H2 reserves {@code INFORMATION_SCHEMA} for its own. */
  static final String ENGINE_SCHEMA = "information schema";

  /** Bounds the text that long arguments and the aliases in HAVING can expand to. */
  private static final int MAX_OUTPUT_LENGTH = 1 << 20;

  private static final Set<String> CASE_SENSITIVE_COLUMNS =
      CatalogTables.ALL.stream()
          .<MetadataTable.Field<?>>flatMap(table -> table.fields().stream())
          .filter(field -> field.type() == MetadataTable.Type.CASE_SENSITIVE_TEXT)
          .map(MetadataTable.Field::name)
          .collect(toUnmodifiableSet());

  private final SelectRewriter rewriter;
  private final JoinColumns joinColumns;
  private final TextComparisons comparisons;
  private final String databaseName;
  private final List<Argument> arguments;
  private long outputLength;

  QueryTranslator(
      String sql, String databaseName, List<Argument> arguments, Collation connectionCollation) {
    this.comparisons = new TextComparisons(connectionCollation, arguments);
    this.rewriter = new SelectRewriter(sql);
    this.joinColumns = new JoinColumns(sql);
    this.databaseName = databaseName;
    this.arguments = arguments;
  }

  String translate(List<Node> written) {
    List<Node> nodes =
        comparisons.rewriteComparisons(
            joinColumns.qualifyColumns(rewriter.rewriteSelects(written)));
    List<String> terms = new ArrayList<>();
    for (int index = 0; index < nodes.size(); index++) {
      Node node = nodes.get(index);
      if (node.isKeyword("LIKE")) {
        boolean isNegated = index > 0 && nodes.get(index - 1).isKeyword("NOT");
        int leftIndex = index - (isNegated ? 2 : 1);
        if (leftIndex < 0 || ++index == nodes.size() || terms.size() < (isNegated ? 2 : 1)) {
          throw new SqlException(SqlError.SYNTAX_ERROR, "LIKE needs two operands");
        }
        String negation = isNegated ? terms.removeLast() + " " : "";
        String pattern = translateOperand(nodes.get(leftIndex), nodes.get(index));
        String collation = formatCollation(List.of(nodes.get(leftIndex), nodes.get(index)));
        terms.add(
            "(" + negation + formatOwnCall("LIKE", terms.removeLast(), pattern, collation) + ")");
      } else if (node.isKeyword("BINARY")) {
        checkRedundantBinary(nodes, index);
      } else if (index >= 2 && nodes.get(index - 1).isKeyword("=")) {
        terms.add(translateOperand(nodes.get(index - 2), node));
      } else {
        terms.add(translateNode(node));
      }
    }
    return String.join(" ", terms);
  }

  /** Returns the collation of {@code operands} as an argument, which is NULL if H2's applies. */
  private String formatCollation(List<Node> operands) {
    Collation collation = comparisons.findCollation(operands);
    return collation == null ? "NULL" : quoteString(collation.name());
  }

  /** Refuses a construct that would compare {@code operands} exactly, in place of MySQL's rule. */
  private void checkComparesColumn(String construct, List<Node> operands) {
    if (operands.stream().allMatch(node -> node.isKeyword(",") || comparisons.isCoercible(node))) {
      throw NodeReader.createRefusal(construct + " on text that comes from no column");
    }
  }

  private String translateCase(Node node) {
    List<Node> operand = node.children().subList(0, Node.findKeyword(node.children(), "WHEN"));
    if (!operand.isEmpty()) {
      checkComparesColumn("CASE", operand);
    }
    return "CASE " + translate(BranchTypes.unifyAlternatives(node).children()) + " END";
  }

  /** As in a qualified table name, {@code orders} means the session's target. */
  private String translateOperand(Node left, Node right) {
    String text = translateNode(right);
    boolean isSchemaColumn =
        left.kind() == Kind.NAME && left.text().matches("(?i).*_SCHEMA|SCHEMA_NAME");
    return isSchemaColumn && text.equals(quoteString(Catalog.DATABASE_NAME))
        ? quoteString(databaseName)
        : text;
  }

  /** Accepts {@code BINARY name = 'x'} and {@code name = BINARY 'x'} for a case-sensitive name. */
  private static void checkRedundantBinary(List<Node> nodes, int index) {
    boolean precedesColumn = index + 1 < nodes.size() && isCaseSensitive(nodes.get(index + 1));
    if (!precedesColumn && !(index >= 2 && isCaseSensitive(nodes.get(index - 2)))) {
      throw NodeReader.createRefusal("BINARY with a case-insensitive column");
    }
  }

  private String translateNode(Node node) {
    String text =
        switch (node.kind()) {
          case KEYWORD, NUMBER -> node.text();
          case NAME -> translateName(node);
          case STRING -> quoteString(node.text());
          case PARAMETER -> arguments.get(Integer.parseInt(node.text())).literal();
          case GROUP -> "(" + translate(node.children()) + ")";
          case CASE -> translateCase(node);
          case CALL -> translateCall(BranchTypes.unifyAlternatives(node));
        };
    outputLength += node.children().isEmpty() ? text.length() : 1;
    if (outputLength > MAX_OUTPUT_LENGTH) {
      throw new SqlException(
          SqlError.LIMIT_EXCEEDED,
          "With its arguments, the information_schema query exceeds the limit of %d characters"
              .formatted(MAX_OUTPUT_LENGTH));
    }
    return text;
  }

  /** H2 takes no schema in the name of a virtual table's column. */
  private static String translateName(Node name) {
    boolean isQualifiedColumn =
        name.children().size() == 2 && isInformationSchema(name.children().getFirst().text());
    String qualifiers =
        name.children().stream()
            .skip(isQualifiedColumn ? 1 : 0)
            .map(Node::text)
            .map(part -> isInformationSchema(part) ? ENGINE_SCHEMA : part)
            .map(part -> quoteName(part) + ".")
            .collect(joining());
    return qualifiers
        + (name.text().equals("*") && !qualifiers.isEmpty() ? "*" : quoteName(name.text()));
  }

  /** Converts to upper case as H2 does, which also maps a few other letters to ASCII. */
  private static boolean isInformationSchema(String name) {
    return name.toUpperCase(Locale.ROOT).equalsIgnoreCase(CatalogTables.SCHEMA_NAME);
  }

  private String translateCall(Node call) {
    String name = call.text();
    List<Node> inside = call.children();
    if (name.matches("NULLIF|LEAST|GREATEST|LOCATE|INSTR")) {
      checkComparesColumn(name, inside);
    }
    return switch (name) {
      case TextComparisons.WEIGHT_CALL ->
          formatOwnCall(
              "WEIGHT_STRING", translateNode(inside.getFirst()), translateNode(inside.getLast()));
      case "DATABASE", "SCHEMA" -> quoteString(databaseName);
      case "VERSION" -> quoteString(MysqlServer.VERSION);
      case "COUNT", "SUM", "MIN", "MAX", "ABS", "COALESCE", "IFNULL", "NULLIF" ->
          name + "(" + translate(inside) + ")";
      case "LEAST", "GREATEST" -> name + "(" + translate(inside) + ")";
      case "CHAR_LENGTH" -> name + "(" + translateAsText(inside) + ")";
      case "LENGTH" -> "OCTET_LENGTH(" + translateAsText(inside) + ")";
      case "UPPER", "UCASE", "LOWER", "LCASE", "LEFT", "RIGHT", "TRIM", "LTRIM", "RTRIM" ->
          applyCaseRule(call, name + "(" + translateAsText(inside) + ")");
      case "CONCAT" -> applyCaseRule(call, formatOwnCall(name, translate(inside)));
      case "CONCAT_WS", "REPLACE", "SUBSTRING", "SUBSTRING_INDEX" ->
          applyCaseRule(call, formatOwnCall(name, translateAsText(inside)));
      case "SUBSTR", "MID" ->
          applyCaseRule(call, formatOwnCall("SUBSTRING", translateAsText(inside)));
      case "LOCATE" -> formatOwnCall(name, translate(inside));
      case "INSTR" -> {
        List<String> operands = translateArguments(call, 2);
        yield formatOwnCall("LOCATE", operands.get(1), operands.get(0));
      }
      case "IF" ->
          "CASE WHEN %s THEN %s ELSE %s END".formatted(translateArguments(call, 3).toArray());
      case "ISNULL" -> "((" + translateArguments(call, 1).getFirst() + ") IS NULL)";
      case "CAST", "CONVERT" -> translateCast(call);
      case "COLLATE" -> translateCollate(inside);
      case "GROUP_CONCAT" -> translateGroupConcat(inside);
      default -> throw NodeReader.createRefusal(name + "(...)");
    };
  }

  /** Translates a list of expressions. As text, a truth value is 1 or 0, where H2 has a word. */
  private String translateAsText(List<Node> expressions) {
    return Node.splitAtCommas(expressions).stream()
        .map(nodes ->
            nodes.size() == 1
                    && (BranchTypes.isText(nodes.getFirst())
                        || nodes.getFirst().kind() == Kind.NUMBER)
                ? translate(nodes)
                : formatOwnCall("CONCAT", translate(nodes)))
        .collect(joining(", "));
  }

  private List<String> translateArguments(Node call, int expectedCount) {
    List<List<Node>> operands = Node.splitAtCommas(call.children());
    if (operands.size() != expectedCount) {
      throw new SqlException(
          SqlError.SYNTAX_ERROR, call.text() + " takes " + expectedCount + " arguments");
    }
    return operands.stream().map(this::translate).toList();
  }

  private String translateCollate(List<Node> operandAndName) {
    if (operandAndName.size() != 2 || !operandAndName.getFirst().isOperand()) {
      throw new SqlException(SqlError.SYNTAX_ERROR, "COLLATE needs an operand and a name");
    }
    String operand = translateNode(operandAndName.getFirst());
    if (operandAndName.getLast().text().toLowerCase(Locale.ROOT).endsWith("_ci")) {
      return "CAST(" + operand + " AS VARCHAR_IGNORECASE)";
    }
    // H2 ignores case if either side of a comparison does, so this side alone cannot decide.
    if (!isCaseSensitive(operandAndName.getFirst())) {
      throw NodeReader.createRefusal("a case-sensitive COLLATE on anything but such a column");
    }
    return operand;
  }

  private String translateCast(Node call) {
    List<Node> inside = call.children();
    int separatorIndex = Node.findKeyword(inside, "AS", ",");
    String type =
        inside.stream()
            .skip(separatorIndex + 1L)
            .map(node -> node.kind() == Kind.GROUP ? "(...)" : node.text().toUpperCase(Locale.ROOT))
            .collect(joining(" "));
    if (!type.matches("CHAR|(UN)?SIGNED( INTEGER)?")) {
      throw NodeReader.createRefusal("a conversion other than to CHAR, SIGNED or UNSIGNED");
    }
    List<Node> operand = inside.subList(0, separatorIndex);
    return type.equals("CHAR")
        ? "CAST(" + translateAsText(operand) + " AS VARCHAR_IGNORECASE)"
        : "CAST(" + translate(operand) + " AS BIGINT)";
  }

  private String translateGroupConcat(List<Node> inside) {
    int start = !inside.isEmpty() && inside.getFirst().isKeyword("DISTINCT") ? 1 : 0;
    int end = Node.findKeyword(inside, "ORDER", "SEPARATOR");
    List<Node> operands = inside.subList(start, end);
    String text = formatOwnCall("CONCAT", translate(operands));
    return "GROUP_CONCAT(%s %s %s)"
        .formatted(
            start == 1 ? "DISTINCT" : "",
            applyCaseRule(new Node(Kind.GROUP, "", operands, 0, 0), text),
            translate(inside.subList(end, inside.size())));
  }

  /** In MySQL a function's result has the collation of the columns among its arguments. */
  private String applyCaseRule(Node call, String text) {
    return isCaseSensitive(call) || comparisons.isCoercible(call)
        ? text
        : "CAST(" + text + " AS VARCHAR_IGNORECASE)";
  }

  private static boolean isCaseSensitive(Node node) {
    if (node.kind() == Kind.CALL && node.text().equals("COLLATE")) {
      return node.children().stream().noneMatch(child -> child.text().matches("(?i).*_ci"));
    }
    return node.kind() == Kind.NAME
        ? CASE_SENSITIVE_COLUMNS.contains(node.text().toUpperCase(Locale.ROOT))
        : node.children().stream().anyMatch(QueryTranslator::isCaseSensitive);
  }

  private static String formatOwnCall(String function, String... operands) {
    return EngineFunctions.toEngineName(function) + "(" + String.join(", ", operands) + ")";
  }

  static String quoteString(String text) {
    return "'" + text.replace("'", "''") + "'";
  }

  static String quoteName(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }
}
