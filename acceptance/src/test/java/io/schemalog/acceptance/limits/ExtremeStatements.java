package io.schemalog.acceptance.limits;

import static java.util.stream.Collectors.joining;

import io.schemalog.acceptance.limits.RowModel.Kind;
import io.schemalog.acceptance.limits.RowModel.Write;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Generates valid statements on one table, with sizes from 1 up to the documented limits. */
final class ExtremeStatements {
  private static final int MAX_TEXT_BYTES = 15 << 20;
  private static final List<String> AMOUNT_TYPES =
      List.of("BIGINT", "VARCHAR(30)", "DECIMAL(30,0)", "CHAR(9)");

  private final Random random;
  private final String table;
  private final RowModel model;
  private long lastId;
  private long lastRevision;
  private int lastNameNumber;

  ExtremeStatements(Random random, String table, RowModel model) {
    this.random = random;
    this.table = table;
    this.model = model;
  }

  String generateCreateTable() {
    return "CREATE TABLE "
        + table
        + " (id BIGINT PRIMARY KEY, bucket INT NOT NULL DEFAULT 0, revision BIGINT NOT NULL,"
        + " amount BIGINT DEFAULT 123456789, body LONGTEXT, document JSON)";
  }

  /** Returns a size in {@code 1..maximum}: log-uniform, except that a quarter are near the top. */
  int generateSize(int maximum) {
    return random.nextInt(4) == 0
        ? maximum - random.nextInt(Math.ceilDiv(maximum, 2))
        : (int) Math.pow(maximum, random.nextDouble());
  }

  Write generateWrite() {
    long revision = ++lastRevision;
    int choice = random.nextInt(10);
    if (choice < 5) {
      return generateInsert(revision);
    }
    long firstId = model.findCeilingId(random.nextLong(lastId + 1));
    long lastCoveredId = firstId + generateSize(100_000) - 1;
    // Later inserts must not fall into the range of a write that has an unknown outcome.
    lastCoveredId = Math.max(firstId, Math.min(lastCoveredId, lastId));
    String where = " WHERE id BETWEEN " + firstId + " AND " + lastCoveredId;
    if (choice == 9) {
      return new Write(Kind.DELETE, firstId, lastCoveredId, 0, "DELETE FROM " + table + where);
    }
    String assignments =
        switch (random.nextInt(5)) {
          case 0 -> ", body = " + generateText(generateSize(MAX_TEXT_BYTES));
          case 1 -> ", body = CONCAT(" + repeatTerm(1 + generateSize(200), ",", _ -> "body") + ")";
          case 2 -> ", document = " + generateDocument();
          case 3 -> ", body = NULL, document = NULL";
          default -> "";
        };
    String sql = "UPDATE " + table + " SET revision = " + revision + assignments + where;
    return new Write(Kind.UPDATE, firstId, lastCoveredId, revision, sql);
  }

  String generateRead() {
    String from = " FROM " + table;
    int count = generateSize(1000);
    return switch (random.nextInt(11)) {
      case 0 -> "SELECT *" + from + " LIMIT " + generateSize(1_000_000);
      case 1 -> "SELECT " + repeatTerm(count, ",", _ -> "MAX(body)") + from;
      case 2 -> "SELECT " + repeatTerm(count, ",", this::formatConcat) + from + " LIMIT 100";
      case 3 -> "SELECT " + repeatTerm(count, ",", n -> "MIN(" + formatConcat(n) + ")") + from;
      case 4 ->
          "SELECT id"
              + from
              + " ORDER BY "
              + repeatTerm(count, ",", this::formatConcat)
              + " LIMIT 9";
      case 5 -> "SELECT COUNT(*)" + from + " WHERE body LIKE '%" + "a".repeat(count) + "b%'";
      case 6 ->
          "SELECT COUNT(*)%s WHERE %s IN (%s)"
              .formatted(
                  from,
                  random.nextBoolean() ? "id" : "revision",
                  repeatTerm(generateSize(99_000), ",", n -> Integer.toString(3 * n)));
      case 7 ->
          "SELECT COUNT(*)"
              + from
              + " WHERE "
              + repeatTerm(count, " OR ", n -> formatConcat(n) + " = 'b'");
      case 8 -> {
        int depth = generateSize(45);
        yield "SELECT id%s WHERE %s'a'%s = 'b'"
            .formatted(from, "CONCAT(CONCAT(body, 'a'), ".repeat(depth), ")".repeat(depth));
      }
      case 9 -> "SELECT DISTINCT body, id" + from + " ORDER BY body DESC LIMIT " + count;
      default ->
          "SELECT id" + from + " ORDER BY revision LIMIT " + generateSize(200_000) + " FOR UPDATE";
    };
  }

  /** Returns a change that is valid for the table as {@code SHOW CREATE TABLE} describes it. */
  String generateSchemaChange(String definition) {
    List<String> columns = findNames(definition, "extra_");
    List<String> indexes = findNames(definition, "index_");
    String clauses =
        switch (random.nextInt(7)) {
          case 0, 1 -> {
            int length = generateSize(4000);
            yield columns.size() > 2
                ? "DROP COLUMN " + pickElement(columns)
                : "ADD extra_%d VARCHAR(%d) DEFAULT '%s'"
                    .formatted(++lastNameNumber, length, "d".repeat(length));
          }
          case 2, 3 ->
              indexes.size() > 8
                  ? indexes.stream().map(name -> "DROP INDEX " + name).collect(joining(","))
                  : repeatTerm(generateSize(50), ",", _ -> generateAddIndex());
          case 4 ->
              "DROP PRIMARY KEY, ADD PRIMARY KEY "
                  + (random.nextBoolean() ? "(id)" : "(id, bucket)");
          // Every value has nine digits, so it is valid in each of the types.
          default -> "MODIFY amount " + pickElement(AMOUNT_TYPES) + " DEFAULT 123456789";
        };
    return "ALTER TABLE " + table + " " + clauses;
  }

  Write generateTruncate() {
    return new Write(Kind.DELETE, 0, lastId, 0, "TRUNCATE TABLE " + table);
  }

  private Write generateInsert(long revision) {
    int rowCount = generateSize(100_000);
    String body = generateText(generateSize(Math.max(1, MAX_TEXT_BYTES / rowCount - 40)));
    long firstId = lastId + 1;
    lastId += rowCount;
    String rows =
        repeatTerm(rowCount, ",", n -> "(" + (firstId + n) + "," + revision + "," + body + ")");
    String sql = "INSERT INTO " + table + " (id, revision, body) VALUES " + rows;
    return new Write(Kind.INSERT, firstId, lastId, revision, sql);
  }

  private String generateAddIndex() {
    String parts =
        switch (random.nextInt(3)) {
          case 0 -> "revision";
          case 1 -> "amount, id";
          default -> "body(" + generateSize(700) + ")";
        };
    return "ADD INDEX index_" + ++lastNameNumber + " (" + parts + ")";
  }

  /** One character outside Latin-1 doubles the size of a decoded string. */
  private String generateText(int length) {
    return "'" + "a".repeat(length - 1) + (random.nextBoolean() ? "a" : "€") + "'";
  }

  private String generateDocument() {
    return "'["
        + repeatTerm(generateSize(160_000), ",", n -> "{\"b\":" + n + ",\"a\":1e14}")
        + "]'";
  }

  private String formatConcat(int suffix) {
    return "CONCAT(body, '" + suffix + "')";
  }

  private String pickElement(List<String> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private static List<String> findNames(String definition, String prefix) {
    return Pattern.compile(prefix + "\\d+")
        .matcher(definition)
        .results()
        .map(MatchResult::group)
        .toList();
  }

  static String repeatTerm(int count, String separator, IntFunction<String> term) {
    return IntStream.range(0, count).mapToObj(term).collect(joining(separator));
  }
}
