package io.schemalog.sql.parser;

import io.schemalog.catalog.SqlException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A statement's text without its literals and comments, under which statistics are kept. Lists of
 * literals and repeated rows are collapsed, so their length does not matter.
 *
 * @param id a hash of the whole normalized text, equal on all routers
 * @param text one printable line, whose middle is left out if it is long
 * @param isRead whether it is a query that takes no locks
 */
public record StatementDigest(long id, String text, List<String> tables, boolean isRead) {
  /** The rest of a longer statement is not read. */
  private static final int MAX_SOURCE_LENGTH = 8192;

  /** Has no text, since a misplaced quote makes the content of a literal look like names. */
  public static final StatementDigest SYNTAX_ERROR = ofLabel("(syntax error)");

  private static final int MAX_TEXT_LENGTH = 1000;
  private static final int MAX_TABLE_NAME_LENGTH = 64;
  private static final int MAX_GUESSED_TABLE_COUNT = 8;
  private static final String TABLE_PLACEHOLDER = "\0";

  /** Converts bytes of a statement to text. */
  public interface Decoder {
    Decoder UTF_8 =
        (sql, offset, length) -> new String(sql, offset, length, StandardCharsets.UTF_8);

    String decode(byte[] sql, int offset, int length);
  }

  /** Returns the digest of {@code sql}, whose tables are guessed from its keywords. */
  public static StatementDigest of(
      byte[] sql, int offset, int length, Decoder decoder, SqlDialect dialect) {
    String text = decoder.decode(sql, offset, Math.min(length, MAX_SOURCE_LENGTH));
    return new Normalizer(text, dialect, /* liftsTable= */ false)
        .normalize(length > MAX_SOURCE_LENGTH);
  }

  /** Returns the digest of a statement on one table, for {@link #forTable} to name. */
  public static StatementDigest ofTemplate(String sql) {
    String text = sql.substring(0, Math.min(sql.length(), MAX_SOURCE_LENGTH));
    return new Normalizer(text, SqlDialect.DEFAULT, /* liftsTable= */ true)
        .normalize(sql.length() > MAX_SOURCE_LENGTH);
  }

  /** Returns a digest that stands for the statements that {@code label} describes. */
  public static StatementDigest ofLabel(String label) {
    return new StatementDigest(hashText(0, label), label, List.of(), false);
  }

  /** Returns the id of {@link #forTable}, or this one's if {@code table} is null. */
  public long computeId(@Nullable String table) {
    return table == null ? id : hashText(id, table);
  }

  public StatementDigest forTable(String table) {
    String name = formatName(table);
    return new StatementDigest(
        computeId(table), text.replace(TABLE_PLACEHOLDER, name), List.of(name), isRead);
  }

  public StatementDigest withTables(List<String> names) {
    return new StatementDigest(
        id, text, names.stream().map(StatementDigest::formatName).toList(), isRead);
  }

  /** Continues the hash {@code seed} with {@code text}. */
  public static long hashText(long seed, CharSequence text) {
    long hash = seed + text.length();
    for (int index = 0; index < text.length(); index++) {
      hash = (hash ^ text.charAt(index)) * 0x9E3779B97F4A7C15L;
      hash ^= hash >>> 29;
    }
    return hash;
  }

  private static String formatName(String name) {
    StringBuilder printable = new StringBuilder();
    appendPrintable(printable, name, 0, Math.min(name.length(), MAX_TABLE_NAME_LENGTH));
    return name.contentEquals(printable) ? name : printable.toString();
  }

  private static void appendPrintable(StringBuilder output, String source, int start, int end) {
    for (int index = start; index < end; index++) {
      char unit = source.charAt(index);
      output.append(Character.isISOControl(unit) ? ' ' : unit);
    }
  }

  /** Reads one statement. */
  private static final class Normalizer {
    private static final Set<String> MODIFIERS =
        createKeywordSet("INTO", "IGNORE", "DELAYED", "LOW_PRIORITY", "HIGH_PRIORITY");
    private static final Set<String> WRITE_KEYWORDS =
        createKeywordSet("INSERT", "REPLACE", "UPDATE");

    /** An open parenthesis at {@code offset} of the output. */
    private record Group(int offset, int nameCount) {}

    private final String sql;
    private final SqlLexer lexer;
    private final boolean liftsTable;
    private final StringBuilder output = new StringBuilder();
    private final List<String> tables = new ArrayList<>();
    private final Deque<Group> groups = new ArrayDeque<>();

    /** The nesting depths at which FROM precedes a table, as it does not in EXTRACT. */
    private final BitSet queryDepths = new BitSet();

    /** The number of tokens that a list of literals cannot have. */
    private int nameCount;

    private boolean expectsTable;
    private boolean isQuery;
    private boolean hasSideEffect;

    Normalizer(String sql, SqlDialect dialect, boolean liftsTable) {
      this.sql = sql;
      this.lexer = dialect.createLexer(sql);
      this.liftsTable = liftsTable;
    }

    private static Set<String> createKeywordSet(String... keywords) {
      Set<String> set = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
      Stream.of(keywords).forEach(set::add);
      return set;
    }

    StatementDigest normalize(boolean isTruncated) {
      try {
        readTokens();
      } catch (SqlException _) {
        if (!isTruncated) {
          return SYNTAX_ERROR;
        }
      }
      if (isTruncated) {
        // The position of the cut within a list or a row depends on the lengths of its literals.
        int length = groups.isEmpty() ? output.length() : groups.getLast().offset();
        while (length > 0 && ", ".indexOf(output.charAt(length - 1)) >= 0) {
          length--;
        }
        output.setLength(length);
        output.append(" ...");
      }
      long id = hashText(0, output);
      if (output.length() > MAX_TEXT_LENGTH) {
        output.replace(MAX_TEXT_LENGTH / 4, output.length() - MAX_TEXT_LENGTH / 2, " ... ");
      }
      return new StatementDigest(
          id, output.toString(), List.copyOf(tables), isQuery && !hasSideEffect);
    }

    private void readTokens() {
      int previousEnd = 0;
      for (Token token = lexer.readToken(), next; token.kind() != Token.Kind.END; token = next) {
        next = lexer.readToken();
        if (!output.isEmpty() && (token.start() > previousEnd || needsSpace(token))) {
          output.append(' ');
        }
        previousEnd = token.end();
        switch (token.kind()) {
          case WORD, QUOTED_IDENTIFIER -> appendName(token, next);
          case SYMBOL -> appendSymbol(token);
          default -> output.append('?');
        }
      }
    }

    /** A template has lost the white space before its placeholders and rows. */
    private boolean needsSpace(Token token) {
      int length = output.length();
      if (!liftsTable || !(token.matches("?") || token.matches("("))) {
        return false;
      } else if (token.matches("(")) {
        return output.substring(Math.max(0, length - "VALUES".length())).equalsIgnoreCase("VALUES");
      }
      while (length > 0 && "<>=!+-*/%".indexOf(output.charAt(length - 1)) >= 0) {
        length--;
      }
      char previous = length == 0 ? '(' : output.charAt(length - 1);
      return length == output.length() ? previous != '(' : previous == ' ';
    }

    private void appendName(Token token, Token next) {
      boolean isWord = token.kind() == Token.Kind.WORD;
      nameCount += token.matches("NULL") ? 0 : 1;
      if (expectsTable && !next.matches(".") && !(isWord && MODIFIERS.contains(token.value()))) {
        expectsTable = false;
        if (liftsTable) {
          output.append(TABLE_PLACEHOLDER);
          queryDepths.clear();
          return;
        }
        String name = formatName(token.value());
        if (!tables.contains(name) && tables.size() < MAX_GUESSED_TABLE_COUNT) {
          tables.add(name);
        }
      } else if (token.matches("SELECT") || token.matches("DELETE")) {
        queryDepths.set(groups.size());
        isQuery |= token.matches("SELECT");
        hasSideEffect |= token.matches("DELETE");
      } else if (token.matches("FROM") || token.matches("JOIN")) {
        expectsTable = queryDepths.get(groups.size());
      } else if (isWord && WRITE_KEYWORDS.contains(token.value()) && !next.matches("(")) {
        expectsTable = output.isEmpty();
        hasSideEffect = true;
      } else {
        hasSideEffect |= token.matches("SHARE");
      }
      appendPrintable(output, sql, token.start(), token.end());
    }

    private void appendSymbol(Token token) {
      char symbol = token.value().charAt(0);
      expectsTable &= symbol == '.';
      if (symbol == '(') {
        groups.push(new Group(output.length(), ++nameCount));
        queryDepths.clear(groups.size());
      }
      appendPrintable(output, sql, token.start(), token.end());
      if (symbol == ')' && !groups.isEmpty()) {
        closeGroup(groups.pop());
      } else if (",?-".indexOf(symbol) < 0 && symbol != '(') {
        nameCount++;
      }
    }

    private void closeGroup(Group group) {
      int start = group.offset();
      if (group.nameCount() == nameCount && output.length() - start > "()".length()) {
        output.replace(start, output.length(), "(...)");
      }
      int previousEnd = start;
      while (previousEnd > 0 && ", ".indexOf(output.charAt(previousEnd - 1)) >= 0) {
        previousEnd--;
      }
      int previousStart = previousEnd - (output.length() - start);
      if (previousStart >= 0
          && output.substring(previousStart, previousEnd).equals(output.substring(start))) {
        output.setLength(previousEnd);
      }
    }
  }
}
