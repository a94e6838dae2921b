package io.schemalog.sql.merge;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.schemalog.catalog.TableDefinition;
import io.schemalog.sql.dml.DmlStatement;
import io.schemalog.sql.dml.SyntaxDetails.Span;
import io.schemalog.sql.parser.Token;
import io.schemalog.sql.parser.TokenCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Copies parts of a statement from the client's bytes, which decoding may have changed. */
public final class SourceText {
  private static final Set<String> TIME_KEYWORDS =
      Set.of(
          ("CURRENT_DATE CURRENT_TIME CURRENT_TIMESTAMP LOCALTIME LOCALTIMESTAMP UTC_DATE UTC_TIME"
                  + " UTC_TIMESTAMP")
              .split(" "));
  private static final Set<String> TIME_FUNCTIONS = Set.of("CURDATE", "CURTIME", "NOW");

  private final String bytes;
  private final List<Token> tokens = new ArrayList<>();
  private final int[] starts;

  /** The number of placeholders before each token. */
  private final int[] parameterCounts;

  /** The offset in {@link #bytes} of each character that begins or follows a token. */
  private final int[] byteOffsets;

  /** A part must not begin or end inside a comment that MySQL executes. */
  private final boolean omitsComments;

  public SourceText(DmlStatement.Source source, byte[] encoded) {
    this.bytes = new String(encoded, ISO_8859_1);
    this.byteOffsets = mapOffsets(source.sql(), encoded);
    this.omitsComments = source.sql().contains("/*!");
    for (TokenCursor cursor = new TokenCursor(source.sql(), source.dialect());
        !cursor.isAtEnd(); ) {
      tokens.add(cursor.readToken());
    }
    this.starts = tokens.stream().mapToInt(Token::start).toArray();
    this.parameterCounts = new int[tokens.size()];
    for (int index = 1; index < parameterCounts.length; index++) {
      parameterCounts[index] =
          parameterCounts[index - 1] + (tokens.get(index - 1).matches("?") ? 1 : 0);
    }
  }

  /** Returns the text from the offset {@code start} to {@code end}, which no token crosses. */
  public Sql copy(int start, int end) {
    StringBuilder text = new StringBuilder();
    List<Integer> parameters = new ArrayList<>();
    int offset = start;
    for (int index = findToken(start); index < starts.length && starts[index] < end; index++) {
      Token token = tokens.get(index);
      appendGap(offset, token.start(), text);
      text.append(bytes, byteOffsets[token.start()], byteOffsets[token.end()]);
      offset = token.end();
      if (token.matches("?")) {
        parameters.add(parameterCounts[index]);
      }
    }
    appendGap(offset, end, text);
    return new Sql(text.toString(), parameters);
  }

  Sql copy(Span span) {
    return copy(span.start(), span.end());
  }

  /** Returns each word and quoted name in lower case, which includes every named column. */
  Set<String> listWords() {
    Set<String> words = new HashSet<>();
    for (Token token : tokens) {
      if (token.kind() == Token.Kind.WORD || token.kind() == Token.Kind.QUOTED_IDENTIFIER) {
        words.add(token.value().toLowerCase(Locale.ROOT));
      }
    }
    return words;
  }

  /** Returns whether the statement may use columns that it does not name. */
  boolean hasWildcard() {
    for (int index = 0; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      Token next = tokens.get(Math.min(index + 1, tokens.size() - 1));
      if (token.matches("NATURAL")
          || token.matches("TABLE")
          || token.value().equalsIgnoreCase("_rowid")
          || (token.matches("*") && (next.matches(",") || next.matches("FROM")))) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the statement may name a column that only some of {@code versions} have. */
  boolean namesChangingColumn(List<TableDefinition> versions) {
    Set<String> words = listWords();
    return versions.stream()
        .flatMap(definition -> definition.columns().stream())
        .filter(column -> words.contains(column.name().toLowerCase(Locale.ROOT)))
        .anyMatch(
            column -> versions.stream().anyMatch(other -> other.findColumn(column.name()) == null));
  }

  /** Returns whether the statement has the unquoted {@code word}. */
  boolean hasKeyword(String word) {
    return tokens.stream().anyMatch(token -> token.matches(word));
  }

  /** Returns whether the statement may use the time at which it starts, as {@code NOW()} does. */
  boolean usesStatementTime() {
    for (int index = 0; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      if (token.kind() == Token.Kind.WORD || token.kind() == Token.Kind.QUOTED_IDENTIFIER) {
        String name = token.value().toUpperCase(Locale.ROOT);
        if (TIME_KEYWORDS.contains(name)
            || (TIME_FUNCTIONS.contains(name) && hasTokenAt(index + 1, "("))
            || (name.equals("UNIX_TIMESTAMP") && hasTokenAt(index + 2, ")"))) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean hasTokenAt(int index, String expected) {
    return index < tokens.size() && tokens.get(index).matches(expected);
  }

  private int findToken(int offset) {
    int index = Arrays.binarySearch(starts, offset);
    return index < 0 ? -index - 1 : index;
  }

  private void appendGap(int start, int end, StringBuilder text) {
    if (start < end) {
      String gap = bytes.substring(byteOffsets[start], byteOffsets[end]);
      text.append(omitsComments && !gap.isBlank() ? " " : gap);
    }
  }

  /** Decoding keeps each ASCII byte, and a token begins and ends beside one. */
  private static int[] mapOffsets(String decoded, byte[] encoded) {
    int[] offsets = new int[decoded.length() + 1];
    int byteOffset = 0;
    for (int offset = 0; offset < decoded.length(); offset++) {
      boolean isAscii = decoded.charAt(offset) < 0x80;
      while (isAscii && encoded[byteOffset] < 0) {
        byteOffset++;
      }
      offsets[offset] = byteOffset;
      byteOffset += isAscii ? 1 : 0;
    }
    offsets[decoded.length()] = encoded.length;
    return offsets;
  }
}
