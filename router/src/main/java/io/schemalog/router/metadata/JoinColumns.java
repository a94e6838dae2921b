package io.schemalog.router.metadata;

import io.schemalog.router.metadata.Node.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Qualifies the columns that a join's {@code USING} has merged, which H2 finds ambiguous. */
final class JoinColumns {
  private final LabelPredictor labels;

  JoinColumns(String sql) {
    this.labels = new LabelPredictor(sql);
  }

  /** Rewrites each SELECT among {@code nodes}, whose aliases follow {@code AS}, but no subquery. */
  List<Node> qualifyColumns(List<Node> nodes) {
    if (Node.findKeyword(nodes, "USING") == nodes.size()) {
      return nodes;
    }
    List<Node> output = new ArrayList<>();
    for (List<Node> rest = nodes; !rest.isEmpty(); ) {
      int end = 1 + Node.findKeyword(rest.subList(1, rest.size()), "UNION");
      List<Node> select = rest.subList(0, end);
      Map<String, Node> owners = findOwners(select);
      int orderIndex = Node.findKeyword(select, "ORDER");
      output.addAll(qualifyNames(select.subList(0, orderIndex), owners));
      // ORDER BY prefers a label to a column, and after a UNION it has only labels.
      for (int index = 1; index < orderIndex; index++) {
        if (select.get(index - 1).isKeyword("AS")) {
          owners.remove(select.get(index).text());
        }
      }
      boolean isUnion = select.getFirst().isKeyword("UNION");
      output.addAll(qualifyNames(select.subList(orderIndex, end), isUnion ? Map.of() : owners));
      rest = rest.subList(end, rest.size());
    }
    return output;
  }

  /** Returns the table that supplies each merged column: the left one, except in a RIGHT JOIN. */
  private Map<String, Node> findOwners(List<Node> select) {
    Map<String, Node> firstTables = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    Map<String, Node> owners = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    int end = Node.findKeyword(select, "WHERE", "GROUP", "HAVING", "ORDER", "LIMIT");
    Node table = select.getFirst();
    boolean isRightJoin = false;
    for (int index = Node.findKeyword(select, "FROM") + 1; index < end; index++) {
      Node previous = select.get(index - 1);
      Node node = select.get(index);
      isRightJoin = node.isKeyword("RIGHT") || (isRightJoin && !previous.isKeyword("ON"));
      if (previous.isKeyword("FROM") || previous.isKeyword("JOIN") || previous.isKeyword(",")) {
        int aliasIndex = index + (index + 1 < end && select.get(index + 1).isKeyword("AS") ? 2 : 1);
        boolean hasAlias = aliasIndex < end && select.get(aliasIndex).kind() == Kind.NAME;
        table = hasAlias ? select.get(aliasIndex) : node;
        for (String column : labels.listColumns(node)) {
          firstTables.putIfAbsent(column, table);
        }
      } else if (previous.isKeyword("USING")) {
        for (Node column : node.children()) {
          Node owner = isRightJoin ? table : firstTables.get(column.text());
          if (owner != null) {
            firstTables.put(column.text(), owner);
            owners.put(column.text(), owner);
          }
        }
        isRightJoin = false;
      }
    }
    return owners;
  }

  private static List<Node> qualifyNames(List<Node> nodes, Map<String, Node> owners) {
    List<Node> output = new ArrayList<>();
    for (Node node : nodes) {
      List<Node> children = node.children();
      boolean isDeclaration =
          !output.isEmpty()
              && (output.getLast().isKeyword("AS") || output.getLast().isKeyword("USING"));
      if (!isDeclaration && node.kind() != Kind.NAME && !SelectRewriter.isSubquery(node)) {
        children = qualifyNames(children, owners);
      } else if (!isDeclaration && children.isEmpty() && owners.containsKey(node.text())) {
        children = List.of(owners.get(node.text()));
      }
      output.add(new Node(node.kind(), node.text(), children, node.start(), node.end()));
    }
    return output;
  }
}
