package io.schemalog.router.forwarding;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.schemalog.catalog.SqlException;
import io.schemalog.sql.dml.DmlParser;
import io.schemalog.sql.parser.SqlDialect;
import io.schemalog.sql.parser.Token;
import io.schemalog.sql.parser.TokenCursor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A statement in which a session replaces some expressions. Its result keeps MySQL's labels, and
 * its other bytes are unchanged, since the text has one character for each. Immutable.
 */
public final class TextTemplate {
  private static final int MAX_LABEL_LENGTH = 256;
  private static final int MAX_COLUMN_NAME_LENGTH = 64;

  private static final String[] ITEM_TERMINATORS = {
    ",",
    ")",
    "EXCEPT",
    "FOR",
    "FROM",
    "GROUP",
    "HAVING",
    "INTERSECT",
    "INTO",
    "LIMIT",
    "LOCK",
    "ON",
    "ORDER",
    "UNION",
    "WHERE",
    "WINDOW"
  };

  /** Gives the SQL for an expression, or null to keep it. */
  public interface Source {
    @Nullable String formatValue(SessionValue value);

    /** {@code allowsLiteral} is false where a number would be the position of a column. */
    @Nullable String formatVariable(String name, boolean allowsLiteral);

    /** Returns the other name of a variable that the statement both reads and assigns. */
    @Nullable String findAlias(String name);
  }

  /** Replaces the characters from {@code start} to before {@code end}. */
  record Edit(int start, int end, Replacement replacement) {}

  interface Replacement {
    @Nullable String format(Source source);
  }

  private final String text;
  private final List<Edit> edits;

  TextTemplate(String text, SqlDialect dialect, List<Edit> replacements) {
    this.text = text;
    this.edits = new ArrayList<>(replacements);
    if (!replacements.isEmpty()) {
      TokenCursor cursor = new TokenCursor(text, dialect);
      while (!cursor.isAtEnd()) {
        skipTerm(cursor, replacements, /* isNested= */ false);
      }
      edits.sort(Comparator.comparingInt(Edit::start));
    }
  }

  /** Replaces each string or quoted name in {@code sql} that equals {@code former}. */
  public static byte[] replaceName(byte[] sql, SqlDialect dialect, String former, String name) {
    StringBuilder text = new StringBuilder(new String(sql, ISO_8859_1));
    List<Token> tokens = new ArrayList<>();
    for (TokenCursor cursor = new TokenCursor(text.toString(), dialect); !cursor.isAtEnd(); ) {
      tokens.add(cursor.readToken());
    }
    for (Token token : tokens.reversed()) {
      if (token.value().equals(former) && token.end() - token.start() == former.length() + 2) {
        text.replace(token.start() + 1, token.end() - 1, name);
      }
    }
    return text.toString().getBytes(ISO_8859_1);
  }

  public byte[] fill(Source source) {
    StringBuilder filled = new StringBuilder(text.length());
    int offset = 0;
    for (Edit edit : edits) {
      String replacement = edit.replacement().format(source);
      if (replacement != null) {
        filled.append(text, offset, edit.start()).append(' ').append(replacement).append(' ');
        offset = edit.end();
      }
    }
    return filled.append(text, offset, text.length()).toString().getBytes(ISO_8859_1);
  }

  /** Skips a token, a list in parentheses, or SELECT and its items. */
  private void skipTerm(TokenCursor cursor, List<Edit> replacements, boolean isNested) {
    Token token = cursor.readToken();
    if (token.matches("(")) {
      while (!cursor.accept(")")) {
        skipTerm(cursor, replacements, /* isNested= */ true);
      }
    } else if ((token.matches(".") || token.matches("@")) && cursor.isAt(Token.Kind.WORD)) {
      cursor.readToken();
    } else if (token.matches("SELECT")) {
      while (DmlParser.isAtSelectOption(cursor)) {
        // None is part of a label.
        cursor.readToken();
      }
      do {
        int start = cursor.peekToken(0).start();
        while (!cursor.isAtEnd() && !cursor.isAtAny(ITEM_TERMINATORS)) {
          skipTerm(cursor, replacements, /* isNested= */ true);
        }
        int end = cursor.peekToken(-1).end();
        if (replacements.stream().anyMatch(edit -> edit.start() >= start && edit.end() <= end)
            && !(isNested && end - start > MAX_COLUMN_NAME_LENGTH)
            && lacksAlias(text.substring(start, end), cursor.getDialect())) {
          String alias = formatAlias(start, end);
          edits.add(new Edit(end, end, _ -> alias));
        }
      } while (cursor.accept(","));
    }
  }

  private static boolean lacksAlias(String item, SqlDialect dialect) {
    try {
      return DmlParser.parse("SELECT " + item + " AS label", dialect, false) != null;
    } catch (SqlException _) {
      return false;
    }
  }

  private String formatAlias(int start, int end) {
    int labelEnd = Math.min(end, start + MAX_LABEL_LENGTH);
    while (labelEnd < end && (text.charAt(labelEnd) & 0xC0) == 0x80) {
      labelEnd--;
    }
    return "AS `" + text.substring(start, labelEnd).replace("`", "``") + "`";
  }
}
