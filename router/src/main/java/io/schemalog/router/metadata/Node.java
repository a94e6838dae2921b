package io.schemalog.router.metadata;

import java.util.ArrayList;
import java.util.List;

/**
 * A token of a query, or a bracketed sequence of them. H2 does the rest of the parsing.
 *
 * @param text a keyword or function name in upper case, an operator, a literal's value, a name's
 *     last part, or a parameter's index
 * @param children what a group, call or case encloses, or a name's qualifiers
 * @param start offset of the first character in the query
 * @param end offset after the last character
 */
record Node(Kind kind, String text, List<Node> children, int start, int end) {
  /** {@code KEYWORD} includes operators and the comma. */
  enum Kind {
    KEYWORD,
    NAME,
    STRING,
    NUMBER,
    PARAMETER,
    GROUP,
    CALL,
    CASE
  }

  boolean isKeyword(String keyword) {
    return kind == Kind.KEYWORD && text.equals(keyword);
  }

  /** Returns whether this is a whole operand, as opposed to an operator or a clause's keyword. */
  boolean isOperand() {
    return kind != Kind.KEYWORD || isKeyword("NULL") || isKeyword("TRUE") || isKeyword("FALSE");
  }

  /** Returns the index of the first of {@code keywords}, or the size of {@code nodes}. */
  static int findKeyword(List<Node> nodes, String... keywords) {
    List<String> expected = List.of(keywords);
    int index = 0;
    for (Node node : nodes) {
      if (node.kind == Kind.KEYWORD && expected.contains(node.text)) {
        break;
      }
      index++;
    }
    return index;
  }

  static List<List<Node>> splitAtCommas(List<Node> nodes) {
    List<List<Node>> parts = new ArrayList<>();
    int start = 0;
    for (int index = 0; index <= nodes.size(); index++) {
      if (index == nodes.size() || nodes.get(index).isKeyword(",")) {
        parts.add(nodes.subList(start, index));
        start = index + 1;
      }
    }
    return parts;
  }
}
