package io.schemalog.acceptance.routing;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Generates statements that are close to being confined to one shard, over tables with the columns
 * {@code id}, {@code k} and {@code v}.
 */
final class RoutingStatements {
  static final int KEY_COUNT = 6;

  private final SplittableRandom random;
  private int favouredKey;
  private int aliasCount;

  RoutingStatements(long seed) {
    this.random = new SplittableRandom(seed);
  }

  String generateStatement() {
    favouredKey = random.nextInt(KEY_COUNT);
    aliasCount = 0;
    return switch (random.nextInt(12)) {
      case 0 -> generateInsert();
      case 1 -> generateUpdate();
      case 2 -> generateDelete();
      case 3 -> "WITH %s AS (%s) %s".formatted(pickTable(), selectRows(List.of(), 1), select());
      case 4 -> select() + pick(" UNION ", " UNION ALL ", " EXCEPT ", " INTERSECT ") + select();
      default -> select();
    };
  }

  private String select() {
    return selectRows(List.of(), 2);
  }

  private String generateInsert() {
    Supplier<String> row = () -> "(%d, %s, 1)".formatted(100 + random.nextInt(1000), pickKey());
    String source =
        random.nextBoolean()
            ? "VALUES " + repeat(row, ", ")
            : "SELECT 2000 + ROW_NUMBER() OVER (ORDER BY k, v), %s, v FROM (%s) AS source"
                .formatted(pick("k", "k", "v", pickKey()), selectRows(List.of(), 1));
    return "INSERT %s INTO %s (id, k, v) %s %s"
        .formatted(
            pick("", "IGNORE"),
            pickTable(),
            source,
            pick(
                "",
                "",
                "ON DUPLICATE KEY UPDATE k = " + pick("VALUES(k)", "VALUES(v)", pickKey())));
  }

  private String generateUpdate() {
    List<String> aliases = new ArrayList<>();
    String from = generateFrom(aliases, List.of(), 0);
    String target = aliases.get(random.nextInt(aliases.size()));
    return "UPDATE %s SET %s.%s WHERE %s"
        .formatted(
            from,
            target,
            pick("v = 9", "v = 9", "k = " + pickKey(), "k = " + target + pick(".k", ".v")),
            generateConjunction(aliases, aliases, 1));
  }

  private String generateDelete() {
    List<String> aliases = new ArrayList<>();
    String from = generateFrom(aliases, List.of(), 0);
    return "DELETE %s FROM %s WHERE %s"
        .formatted(
            aliases.get(random.nextInt(aliases.size())),
            from,
            generateConjunction(aliases, aliases, 1));
  }

  /** Returns a query with the columns {@code k} and {@code v}. */
  private String selectRows(List<String> outerAliases, int depth) {
    List<String> aliases = new ArrayList<>();
    String from = generateFrom(aliases, outerAliases, depth);
    List<String> visible = Stream.concat(outerAliases.stream(), aliases.stream()).toList();
    String key = pickColumn(aliases);
    String where = generateConjunction(aliases, visible, depth);
    return switch (random.nextInt(6)) {
      case 0 ->
          "SELECT %s AS k, COUNT(*) AS v FROM %s WHERE %s GROUP BY %s%s"
              .formatted(key, from, where, key, pick("", " WITH ROLLUP"));
      case 1 ->
          "SELECT %s AS k, %s AS v FROM %s WHERE %s"
              .formatted(
                  key,
                  depth == 0
                      ? "1"
                      : "(SELECT SUM(v) FROM (%s) AS total)".formatted(selectRows(visible, 0)),
                  from,
                  where);
      default ->
          "SELECT %s AS k, %s AS v FROM %s WHERE %s"
              .formatted(key, pickColumn(aliases), from, where);
    };
  }

  /** Adds the aliases of the returned tables to {@code aliases}. */
  private String generateFrom(List<String> aliases, List<String> outerAliases, int depth) {
    StringBuilder from = new StringBuilder(generateFactor(aliases, outerAliases, depth));
    while (aliases.size() < 3 && random.nextInt(5) < 2) {
      String join = pick(" JOIN ", " JOIN ", " LEFT JOIN ", " LEFT JOIN ", " RIGHT JOIN ", ", ");
      from.append(join).append(generateFactor(aliases, outerAliases, depth));
      if (random.nextInt(6) == 0 && !join.equals(", ")) {
        from.append(" USING (").append(pick("k", "k", "v")).append(")");
      } else if (!join.equals(", ") && (random.nextInt(5) > 0 || !join.equals(" JOIN "))) {
        from.append(" ON ").append(generateConjunction(List.of(aliases.getLast()), aliases, 0));
      }
    }
    return from.toString();
  }

  private String generateFactor(List<String> aliases, List<String> outerAliases, int depth) {
    String source =
        depth == 0 || random.nextInt(6) > 0
            ? pickTable()
            : random.nextBoolean()
                ? "LATERAL (" + selectRows(aliases, depth - 1) + ")"
                : "(" + selectRows(outerAliases, depth - 1) + ")";
    // Some aliases hide an outer one.
    String alias = random.nextInt(8) == 0 ? "t0" : "t" + aliasCount++;
    aliases.add(alias);
    return source + " AS " + alias;
  }

  private String generateConjunction(List<String> aliases, List<String> visible, int depth) {
    return aliases.stream()
        .map(alias -> generateCondition(alias, visible, depth))
        .collect(Collectors.joining(pick(" AND ", " AND ", " AND ", " && ", " OR ", " XOR ")));
  }

  private String generateCondition(String alias, List<String> visible, int depth) {
    String column = random.nextInt(12) == 0 ? "k" : pickColumn(List.of(alias));
    Supplier<String> nested = () -> generateCondition(alias, visible, depth);
    return switch (random.nextInt(depth == 0 ? 16 : 20)) {
      case 0, 1, 2, 3 -> column + " = " + pickKey();
      case 4, 5, 6 -> pickColumn(visible) + " = " + column;
      case 7 -> column + pick(" IN (", " IN (", " NOT IN (") + repeat(this::pickKey, ", ") + ")";
      case 8 -> "(%s.v, %s) IN ((1, %s), (2, %s))".formatted(alias, column, pickKey(), pickKey());
      case 9 -> "(" + nested.get() + pick(" OR ", " || ") + nested.get() + ")";
      case 10, 11 -> nested.get() + " AND " + nested.get();
      case 12 -> pick("NOT ", "! ", "1 BETWEEN 0 AND ", "0 = ", "1 + ", "- ") + nested.get();
      case 13 -> nested.get() + pick(" IS NOT TRUE", " = 0", " + 1", " IS NULL", " /*! OR 1 */");
      case 14 -> column + pick(" IS NULL", " <=> NULL", " >= 3", " <> 2");
      case 15 -> nested.get() + pick(" /* OR 1 */", " -- OR 1\n", " --1", " # AND 0\n");
      case 16, 17 -> pick("EXISTS (", "NOT EXISTS (") + selectRows(visible, depth - 1) + ")";
      default ->
          "(%s, 1) %s (%s)"
              .formatted(column, pick("IN", "IN", "NOT IN"), selectRows(visible, depth - 1));
    };
  }

  private String pickKey() {
    int key = random.nextInt(8) == 0 ? random.nextInt(KEY_COUNT) : favouredKey;
    return random.nextInt(5) > 0
        ? Integer.toString(key)
        : pick("'%d'", "'0%d'", "'%dx'", "%d.0", "%d.5", "0x0%d", "(%d)", "-%d", "'' '%d'", "NULL")
            .replace("%d", Integer.toString(key));
  }

  private String pickColumn(List<String> aliases) {
    return aliases.get(random.nextInt(aliases.size())) + (random.nextInt(6) == 0 ? ".v" : ".k");
  }

  private String pickTable() {
    return pick("a", "a", "a", "b", "b", "b", "ranged", "hashed", "copied", "fixed");
  }

  private String repeat(Supplier<String> generator, String separator) {
    return Stream.generate(generator)
        .limit(1 + random.nextInt(3))
        .collect(Collectors.joining(separator));
  }

  private String pick(String... alternatives) {
    return alternatives[random.nextInt(alternatives.length)];
  }
}
