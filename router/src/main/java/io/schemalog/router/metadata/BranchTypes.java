package io.schemalog.router.metadata;

import static java.util.stream.Collectors.toUnmodifiableSet;

import io.schemalog.router.metadata.Node.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * Where the alternatives of {@code CASE}, {@code IF}, {@code IFNULL} or {@code COALESCE} are text
 * and numbers, MySQL's result is text. H2's would be a number, which turns {@code '1.50'} into 2.
 */
final class BranchTypes {
  private static final Set<String> TEXT_COLUMNS =
      CatalogTables.ALL.stream()
          .<MetadataTable.Field<?>>flatMap(table -> table.fields().stream())
          .filter(field ->
              field.type() != MetadataTable.Type.INTEGER
                  && field.type() != MetadataTable.Type.DATETIME)
          .map(MetadataTable.Field::name)
          .collect(toUnmodifiableSet());

  private BranchTypes() {}

  /** Returns {@code node} with every alternative as text, if one is a string or a text column. */
  static Node unifyAlternatives(Node node) {
    boolean isCase = node.kind() == Kind.CASE;
    if (!isCase && !(node.kind() == Kind.CALL && node.text().matches("IF|IFNULL|COALESCE"))) {
      return node;
    }
    List<Node> output = new ArrayList<>();
    boolean hasText = false;
    boolean isAlternative = !isCase && !node.text().equals("IF");
    for (List<Node> rest = node.children(); !rest.isEmpty(); ) {
      int end = Node.findKeyword(rest, ",", "WHEN", "THEN", "ELSE");
      List<Node> part = rest.subList(0, end);
      boolean isText = isAlternative && part.size() == 1 && isText(part.getFirst());
      hasText |= isText;
      output.addAll(
          isAlternative && !isText ? List.of(new Node(Kind.CALL, "CONCAT", part, 0, 0)) : part);
      if (end == rest.size()) {
        break;
      }
      output.add(rest.get(end));
      isAlternative = !rest.get(end).isKeyword("WHEN");
      rest = rest.subList(end + 1, rest.size());
    }
    return hasText ? new Node(node.kind(), node.text(), output, node.start(), node.end()) : node;
  }

  /** Returns the expressions of which {@code node} yields one; none if it makes no such choice. */
  static List<List<Node>> listAlternatives(Node node) {
    if (node.kind() == Kind.CALL) {
      List<List<Node>> operands = Node.splitAtCommas(node.children());
      return switch (node.text()) {
        case "IF" -> operands.subList(1, operands.size());
        case "IFNULL", "COALESCE" -> operands;
        default -> List.of();
      };
    }
    List<List<Node>> alternatives = new ArrayList<>();
    List<Node> rest = node.children();
    for (int start; (start = Node.findKeyword(rest, "THEN", "ELSE") + 1) <= rest.size(); ) {
      rest = rest.subList(start, rest.size());
      alternatives.add(rest.subList(0, Node.findKeyword(rest, "WHEN", "ELSE")));
    }
    return alternatives;
  }

  static boolean isText(Node node) {
    return node.kind() == Kind.STRING
        || (node.kind() == Kind.NAME
            && TEXT_COLUMNS.contains(node.text().toUpperCase(Locale.ROOT)));
  }
}
