package io.schemalog.acceptance.query;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Seeded statements on string keys of one collation. No result depends on which of several equal
 * strings represents them, or on the order of equal sort keys.
 */
final class RandomStringQueries {
  /** Each group has strings that some collation takes for equal, or that sort unexpectedly. */
  private static final List<String> GROUPS =
      List.of(
          "a|A|á|Å|ä|a\u0301|ａ|ª",
          "s|S|ß|ss|ſ|ẞ|š",
          "ae|æ|Æ|oe|œ|ø|ö|o",
          "i|I|ı|İ|ï|y|ÿ|ü",
          " |  |\u00a0|\u3000|\t|\\0|\u200b|\u00ad|\u0301",
          "1|¹|١|１|10|½|-|_|%|％|@|~|€|\\\\",
          "е|Е|ё|и|й|и\u0306|Й|ж",
          "σ|ς|Σ|ά|α|µ|μ",
          "か|カ|ｶ|が|中|豈|\uf900|𠀀",
          "한|\u1112\u1161\u11ab|하|ㅎ",
          "ا|أ|آ|لا|ﻻ|ﷺ|א|אַ",
          "เก|กเ|ก่|क|क़|कि",
          "😀|😁|\ufffd|𝐀|𐐀|𐐨|\uffff");

  private static final List<String> OPERATORS = List.of("=", "<=>", "<>", "<", "<=", ">", ">=");

  private final Random random;
  private final String collation;
  private final List<List<String>> groups = new ArrayList<>();
  private int rowCount;

  /** Uses only the characters up to {@code maxCodePoint}. */
  RandomStringQueries(long seed, String collation, int maxCodePoint) {
    this.random = new Random(seed);
    this.collation = collation;
    while (groups.size() < 5) {
      // Two groups are always there: a letter, and spaces and ignorable characters.
      String group =
          GROUPS.get(groups.size() < 2 ? 4 * groups.size() : random.nextInt(GROUPS.size()));
      List<String> members =
          List.of(group.split("\\|", -1)).stream()
              .filter(member -> member.codePoints().allMatch(point -> point <= maxCodePoint))
              .toList();
      if (!members.isEmpty()) {
        groups.add(members);
      }
    }
  }

  /** The strings are in a primary key, an index, no index and a prefix index. */
  List<String> listSetupStatements() {
    return List.of(
        "DROP TABLE IF EXISTS t",
        """
        CREATE TABLE t (k VARCHAR(12) PRIMARY KEY, n INT NOT NULL, v VARCHAR(12), c CHAR(12), p TEXT,
          KEY (v), KEY by_prefix (p(2))) COLLATE %s\
        """
            .formatted(collation));
  }

  String generateStatement() {
    return switch (random.nextInt(12)) {
      case 0, 1, 2 ->
          "INSERT INTO t VALUES (%s, %d, %s, %s, %s)"
              .formatted(
                  generateLiteral(),
                  ++rowCount,
                  generateLiteral(),
                  generateLiteral(),
                  generateLiteral());
      case 3 -> "UPDATE t SET v = %s WHERE k = %s".formatted(generateLiteral(), generateLiteral());
      case 4 -> "DELETE FROM t WHERE k = " + generateLiteral();
      case 5 ->
          "SELECT n FROM t WHERE %s ORDER BY %s%s, n LIMIT 20"
              .formatted(generateCondition(), chooseColumn(), choose(List.of("", " DESC")));
      case 6 -> "SELECT k FROM t WHERE %s ORDER BY k DESC LIMIT 9".formatted(generateCondition());
      case 7 -> {
        String column = chooseColumn();
        yield "SELECT MIN(%s) < %s AS low, MAX(%s) > %s AS high FROM t WHERE %s"
            .formatted(column, generateLiteral(), column, generateLiteral(), generateCondition());
      }
      case 8 -> "SELECT DISTINCT %s FROM t WHERE %s".formatted(chooseColumn(), generateCondition());
      default -> "SELECT n FROM t WHERE %s ORDER BY n".formatted(generateCondition());
    };
  }

  private String generateCondition() {
    String operand = random.nextInt(8) == 0 ? "CONCAT(v, k)" : chooseColumn();
    return switch (random.nextInt(6)) {
      case 0 -> "%s IN (%s, %s)".formatted(operand, generateLiteral(), generateLiteral());
      case 1 -> "%s BETWEEN %s AND %s".formatted(operand, generateLiteral(), generateLiteral());
      case 2 ->
          "%s LIKE '%s%s%s'"
              .formatted(
                  operand, generateText(1), choose(List.of("%", "_", "_%", "")), generateText(1));
      case 3 -> "%s %s %s".formatted(operand, choose(OPERATORS), chooseColumn());
      default -> "%s %s %s".formatted(operand, choose(OPERATORS), generateLiteral());
    };
  }

  private String generateLiteral() {
    return "'" + generateText(3) + "'";
  }

  private String generateText(int maxMemberCount) {
    StringBuilder text = new StringBuilder();
    for (int count = random.nextInt(maxMemberCount + 1); count > 0; count--) {
      text.append(choose(choose(groups)));
    }
    return text.toString();
  }

  private String chooseColumn() {
    return choose(List.of("k", "v", "c", "p"));
  }

  private <T> T choose(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
