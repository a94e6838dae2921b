package io.schemalog.sql.script;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.sql.parser.SqlLexer;
import io.schemalog.sql.parser.Token;
import io.schemalog.sql.parser.Token.Kind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds statement boundaries as the {@code mysql} client does, and respells statements that are
 * written in another SQL mode, so that no later reader needs the mode. Confined to one thread.
 */
final class ScriptSplitter {
  private static final char REPLACEMENT_CHARACTER = '\uFFFD';

  /** A statement takes as much memory as this many tokens, besides its own. */
  private static final int STATEMENT_TOKEN_COUNT = 16;

  private final String text;
  private final long maxTokenCount;
  private final SqlLexer lexer;
  private final List<ScriptStatement> statements = new ArrayList<>();
  private final ScriptSession session = new ScriptSession();

  /** The offsets inside quoted tokens, from after the opening quote through the closing one. */
  private final BitSet quotedRanges = new BitSet();

  private boolean needsRespelling;
  private String delimiter = ";";
  private int line = 1;
  private int lineOffset;
  private long tokenCount;

  private ScriptSplitter(String text, long maxTokenCount) {
    this.maxTokenCount = maxTokenCount;
    this.text = text;
    this.lexer = new SqlLexer(text);
  }

  static List<ScriptStatement> splitStatements(String script, long maxTokenCount) {
    // Concatenated files have a byte-order mark at the start of a later line.
    ToolDirectives directives =
        new ToolDirectives(script.replaceAll("\r\n?", "\n").replaceAll("(?m)^\uFEFF", ""));
    ScriptSplitter splitter = new ScriptSplitter(directives.getForwardText(), maxTokenCount);
    for (Token first = splitter.lexer.readToken();
        first.kind() != Kind.END;
        first = splitter.lexer.readToken()) {
      splitter.readStatementOrCommand(first);
    }
    directives.verifyQuotes(splitter.quotedRanges);
    return directives.addSkippedSections(splitter.statements);
  }

  private void readStatementOrCommand(Token first) {
    int start =
        lexer.isInVersionedComment() ? text.lastIndexOf("/*!", first.start()) : first.start();
    for (; lineOffset < start; lineOffset++) {
      line += text.charAt(lineOffset) == '\n' ? 1 : 0;
    }
    try {
      if (first.matches("DELIMITER")) {
        readDelimiterCommand(first);
      } else {
        readStatement(first, start);
      }
    } catch (SqlException failure) {
      throw ScriptStatement.addLineTo(line, failure);
    }
  }

  private void readDelimiterCommand(Token command) {
    int lineEnd = findLineEnd(command.end());
    String argument = text.substring(command.end(), lineEnd).strip();
    delimiter = argument.replaceFirst("\\s.*", "").replaceFirst("^(['\"`])(.+)\\1$", "$2");
    if (delimiter.isEmpty()) {
      throw new SqlException(SqlError.SYNTAX_ERROR, "DELIMITER must be followed by a delimiter");
    }
    lexer.seekTo(lineEnd);
  }

  private void readStatement(Token first, int start) {
    // The client accepts USE without a delimiter.
    int endLimit = first.matches("USE") ? findLineEnd(first.end()) : text.length();
    List<Token> leadingTokens = new ArrayList<>();
    boolean hasInvalidBytes = false;
    int end = endLimit;
    int nextOffset = endLimit;
    Token previous = first;
    StringBuilder respelled = new StringBuilder();
    int copiedOffset = start;
    int statementTokenCount = 0;
    for (Token token = first; token.start() < endLimit; token = lexer.readToken()) {
      int delimiterOffset = findDelimiter(token);
      if (delimiterOffset == token.start()) {
        end = delimiterOffset;
        nextOffset = delimiterOffset + delimiter.length();
        break;
      }
      if (StatementClassifier.revealsMissingDelimiter(first, previous, token)) {
        throw new SqlException(
            SqlError.SYNTAX_ERROR,
            "missing '" + delimiter + "' before " + text.substring(previous.start(), token.end()));
      }
      String spelling = needsRespelling ? findDefaultModeSpelling(token) : null;
      if (spelling != null) {
        respelled.append(text, copiedOffset, token.start()).append(spelling);
        copiedOffset = token.end();
      }
      if (isQuoted(token)) {
        quotedRanges.set(token.start() + 1, token.end());
      }
      previous = token;
      statementTokenCount++;
      hasInvalidBytes |= token.value().indexOf(REPLACEMENT_CHARACTER) >= 0;
      if (leadingTokens.size() < StatementClassifier.LEADING_TOKEN_COUNT) {
        leadingTokens.add(delimiterOffset < 0 ? token : truncateToken(token, delimiterOffset));
      }
      if (delimiterOffset >= 0) {
        lexer.seekTo(delimiterOffset);
      }
    }
    lexer.seekTo(nextOffset);
    if (!leadingTokens.isEmpty()) {
      respelled.append(text, copiedOffset, Math.max(copiedOffset, end));
      addStatement(respelled.toString().strip(), leadingTokens, hasInvalidBytes);
      boolean isParsedLater = statements.getLast().kind() == ScriptStatement.Kind.TABLE_DDL;
      countTokens(STATEMENT_TOKEN_COUNT + (isParsedLater ? statementTokenCount : 0));
    }
  }

  private void countTokens(int count) {
    tokenCount += count;
    if (tokenCount > maxTokenCount) {
      throw new SqlException(
          SqlError.LIMIT_EXCEEDED,
          "the script exceeds the limit of %d tokens of DDL here; split it into several rollouts"
              .formatted(maxTokenCount));
    }
  }

  /** Dumps hold binary row data, so invalid UTF-8 is an error only where it would be used. */
  private void addStatement(String sql, List<Token> leadingTokens, boolean hasInvalidBytes) {
    if (sql.charAt(0) != REPLACEMENT_CHARACTER) {
      ScriptStatement statement = StatementClassifier.classifyStatement(line, sql, leadingTokens);
      if (!hasInvalidBytes || statement.kind() != ScriptStatement.Kind.TABLE_DDL) {
        statements.add(statement.withSettings(session.getSettings()));
        applyAssignments(statement);
        return;
      }
    }
    throw new SqlException(
        SqlError.SYNTAX_ERROR, "the statement is not valid UTF-8; save the file as UTF-8");
  }

  private void applyAssignments(ScriptStatement statement) {
    session.apply(statement);
    SessionSettings settings = session.getSettings();
    boolean ansiQuotes = settings.hasSqlMode("ANSI_QUOTES");
    boolean noBackslashEscapes = settings.hasSqlMode("NO_BACKSLASH_ESCAPES");
    lexer.setQuotingModes(ansiQuotes, noBackslashEscapes);
    needsRespelling = ansiQuotes || noBackslashEscapes || settings.hasSqlMode("REAL_AS_FLOAT");
  }

  /** Returns null if {@code token} means the same in the default mode. */
  private @Nullable String findDefaultModeSpelling(Token token) {
    if (token.kind() == Kind.QUOTED_IDENTIFIER) {
      return "`" + token.value().replace("`", "``") + "`";
    }
    if (token.kind() == Kind.STRING && token.value().contains("\\")) {
      // The space keeps the literal apart from an adjacent one that had the other quote.
      String prefix = Character.isLetter(text.charAt(token.start())) ? " N'" : " '";
      return prefix + token.value().replace("\\", "\\\\").replace("'", "''") + "' ";
    }
    boolean isFloat =
        token.matches("REAL")
            && text.charAt(Math.max(token.start() - 1, 0)) != '.'
            && session.getSettings().hasSqlMode("REAL_AS_FLOAT");
    return isFloat ? "FLOAT" : null;
  }

  /** A delimiter such as {@code $$} can start inside a word, as in {@code END$$}. */
  private int findDelimiter(Token token) {
    if (!isQuoted(token) && !lexer.isInVersionedComment()) {
      for (int offset = token.start(); offset < token.end(); offset++) {
        if (text.startsWith(delimiter, offset)) {
          return offset;
        }
      }
    }
    return -1;
  }

  private static boolean isQuoted(Token token) {
    return token.kind() == Kind.STRING || token.kind() == Kind.QUOTED_IDENTIFIER;
  }

  private Token truncateToken(Token token, int end) {
    return new Token(token.kind(), text.substring(token.start(), end), token.start(), end);
  }

  private int findLineEnd(int offset) {
    int lineEnd = text.indexOf('\n', offset);
    return lineEnd < 0 ? text.length() : lineEnd;
  }
}
