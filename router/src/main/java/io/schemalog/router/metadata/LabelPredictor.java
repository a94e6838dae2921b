package io.schemalog.router.metadata;

import io.schemalog.router.metadata.Node.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Derives a query's column labels without the engine, for the reply to a prepare. */
final class LabelPredictor {
  /** Each {@code *} of a nested query multiplies the labels, and this runs on a query loop. */
  private static final int MAX_LABEL_COUNT = 1024;

  private final SelectRewriter rewriter;

  LabelPredictor(String sql) {
    this.rewriter = new SelectRewriter(sql);
  }

  /**
   * Returns nothing if a label depends on a join with {@code *} or with a subquery, or if there are
   * more than {@link #MAX_LABEL_COUNT}.
   */
  List<String> predictLabels(List<Node> query) {
    List<Node> nodes = rewriter.rewriteSelects(query);
    if (nodes.isEmpty() || !nodes.getFirst().isKeyword("SELECT")) {
      return List.of();
    }
    int listEnd = Node.findKeyword(nodes, "FROM", "WHERE", "GROUP", "UNION", "ORDER", "LIMIT");
    int fromEnd = Node.findKeyword(nodes, "WHERE", "GROUP", "HAVING", "UNION", "ORDER", "LIMIT");
    List<Node> from = nodes.subList(Math.min(listEnd + 1, fromEnd), fromEnd);
    List<String> available = new ArrayList<>();
    int sourceCount = 0;
    for (int index = 0; index < from.size(); index++) {
      if (index == 0
          || from.get(index - 1).isKeyword("JOIN")
          || from.get(index - 1).isKeyword(",")) {
        available.addAll(listColumns(from.get(index)));
        sourceCount++;
        if (available.size() > MAX_LABEL_COUNT) {
          return List.of();
        }
      }
    }
    List<String> labels = new ArrayList<>();
    for (List<Node> item : Node.splitAtCommas(nodes.subList(1, listEnd))) {
      if (item.size() > 1 && item.get(item.size() - 2).isKeyword("AS")) {
        labels.add(item.getLast().text());
        continue;
      }
      String name = item.isEmpty() ? "" : item.getLast().text();
      Optional<String> column = available.stream().filter(name::equalsIgnoreCase).findFirst();
      if (name.equals("*") && sourceCount == 1) {
        labels.addAll(available);
      } else if (column.isPresent()) {
        labels.add(column.get());
      } else {
        return List.of();
      }
      if (labels.size() > MAX_LABEL_COUNT) {
        return List.of();
      }
    }
    return labels;
  }

  List<String> listColumns(Node source) {
    if (source.kind() == Kind.GROUP) {
      return predictLabels(source.children());
    }
    return MetadataSchema.TABLES.stream()
        .filter(table -> table.name().equalsIgnoreCase(source.text()))
        .flatMap(table -> table.fields().stream().map(field -> field.name()))
        .toList();
  }
}
