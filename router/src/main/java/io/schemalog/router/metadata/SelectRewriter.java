package io.schemalog.router.metadata;

import io.schemalog.router.metadata.Node.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Makes MySQL's column labels and its HAVING without groups explicit, since H2 has neither. */
final class SelectRewriter {
  private static final int MAX_LABEL_LENGTH = 255;
  private static final Set<String> AGGREGATES =
      Set.of("COUNT", "SUM", "MIN", "MAX", "GROUP_CONCAT");

  private final String sql;

  /** {@code sql} is the text that the nodes' offsets refer to. */
  SelectRewriter(String sql) {
    this.sql = sql;
  }

  /** Rewrites each SELECT among {@code nodes}, but not their subqueries. */
  List<Node> rewriteSelects(List<Node> nodes) {
    List<Node> output = new ArrayList<>();
    List<Node> rest = nodes;
    while (!rest.isEmpty()) {
      int start = Node.findKeyword(rest, "SELECT");
      output.addAll(rest.subList(0, start));
      rest = rest.subList(start, rest.size());
      int end = Node.findKeyword(rest, "UNION", "ORDER", "LIMIT");
      if (end > 0) {
        rewriteSelect(rest.subList(0, end), output);
      }
      rest = rest.subList(end, rest.size());
    }
    return output;
  }

  private void rewriteSelect(List<Node> select, List<Node> output) {
    boolean hasQuantifier =
        select.size() > 1
            && (select.get(1).isKeyword("DISTINCT") || select.get(1).isKeyword("ALL"));
    int listStart = hasQuantifier ? 2 : 1;
    int listEnd = Node.findKeyword(select, "FROM", "WHERE", "GROUP", "HAVING");
    output.addAll(select.subList(0, listStart));
    Map<String, List<Node>> aliases = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (List<Node> item : Node.splitAtCommas(select.subList(listStart, listEnd))) {
      rewriteItem(item, aliases, output);
      output.add(createKeyword(","));
    }
    output.removeLast();
    int havingIndex = Node.findKeyword(select, "HAVING");
    if (havingIndex == select.size()
        || Node.findKeyword(select, "GROUP") < select.size()
        || containsAggregate(select)) {
      output.addAll(select.subList(listEnd, select.size()));
      return;
    }
    int whereIndex = Node.findKeyword(select, "WHERE", "HAVING");
    output.addAll(select.subList(listEnd, whereIndex));
    output.add(createKeyword("WHERE"));
    if (whereIndex < havingIndex) {
      output.add(createGroup(select.subList(whereIndex + 1, havingIndex)));
      output.add(createKeyword("AND"));
    }
    output.add(
        createGroup(replaceAliases(select.subList(havingIndex + 1, select.size()), aliases)));
  }

  private void rewriteItem(List<Node> item, Map<String, List<Node>> aliases, List<Node> output) {
    int size = item.size();
    if (size == 0
        || (size == 1 && (item.getFirst().kind() == Kind.NAME || item.getFirst().isKeyword("*")))) {
      output.addAll(item);
      return;
    }
    Node last = item.getLast();
    List<Node> expression = item;
    String label =
        size == 1 && last.kind() == Kind.STRING
            ? last.text()
            : sql.substring(item.getFirst().start(), last.end());
    if (size > 1 && (last.kind() == Kind.NAME || last.kind() == Kind.STRING)) {
      Node previous = item.get(size - 2);
      if (previous.kind() == Kind.STRING && last.kind() == Kind.STRING) {
        throw NodeReader.createRefusal("adjacent strings");
      }
      if (previous.isKeyword("AS") || previous.isOperand()) {
        expression = item.subList(0, size - (previous.isOperand() ? 1 : 2));
        label = last.text();
        aliases.putIfAbsent(label, expression);
      }
    }
    output.addAll(expression);
    output.add(createKeyword("AS"));
    label = label.substring(0, Math.min(label.length(), MAX_LABEL_LENGTH));
    output.add(new Node(Kind.NAME, label, List.of(), 0, 0));
  }

  private static List<Node> replaceAliases(List<Node> nodes, Map<String, List<Node>> aliases) {
    List<Node> output = new ArrayList<>();
    for (Node node : nodes) {
      if (node.kind() == Kind.NAME) {
        List<Node> expression = node.children().isEmpty() ? aliases.get(node.text()) : null;
        output.add(expression == null ? node : createGroup(expression));
      } else if (isSubquery(node)) {
        output.add(node);
      } else {
        List<Node> children = replaceAliases(node.children(), aliases);
        output.add(new Node(node.kind(), node.text(), children, node.start(), node.end()));
      }
    }
    return output;
  }

  private static boolean containsAggregate(List<Node> nodes) {
    return nodes.stream()
        .anyMatch(node ->
            (node.kind() == Kind.CALL && AGGREGATES.contains(node.text()))
                || (!isSubquery(node) && containsAggregate(node.children())));
  }

  static boolean isSubquery(Node node) {
    return !node.children().isEmpty() && node.children().getFirst().isKeyword("SELECT");
  }

  private static Node createKeyword(String keyword) {
    return new Node(Kind.KEYWORD, keyword, List.of(), 0, 0);
  }

  private static Node createGroup(List<Node> children) {
    return new Node(Kind.GROUP, "", children, 0, 0);
  }
}
