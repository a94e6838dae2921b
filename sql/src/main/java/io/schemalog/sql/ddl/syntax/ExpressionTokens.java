package io.schemalog.sql.ddl.syntax;

import io.schemalog.catalog.value.CharacterSets;
import io.schemalog.sql.parser.KnownCollations;
import io.schemalog.sql.parser.ReservedWords;
import io.schemalog.sql.parser.SqlDialect;
import io.schemalog.sql.parser.Token;
import io.schemalog.sql.parser.Token.Kind;
import io.schemalog.sql.parser.TokenCursor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Rewrites the tokens of an expression so that they mean the same in a default session. In the
 * result every column is a quoted identifier, and every word a keyword, function or introducer.
 * Confined to one thread.
 */
final class ExpressionTokens {
  private static final Token NO_TOKEN = new Token(Kind.END, "", 0, 0);
  private static final Pattern OPERATOR = Pattern.compile("<=>?|>=|<>|![=!]|<<|>>|->>?|&&|\\|\\|");
  private static final Pattern INTERVAL_UNIT =
      Pattern.compile(
          "(SQL_TSI_)?(_?(MICROSECOND|SECOND|MINUTE|HOUR|DAY|WEEK|MONTH|QUARTER|YEAR)){1,2}");
  private static final Pattern CONSTANT =
      Pattern.compile("NULL|TRUE|FALSE|(CURRENT_|UTC_|LOCALTIME)\\w*");

  /** Functions whose first argument is a keyword. */
  private static final Set<String> KEYWORD_FUNCTIONS =
      Set.of("EXTRACT", "GET_FORMAT", "TIMESTAMPADD", "TIMESTAMPDIFF");

  /** Keywords that precede an operand and bind more loosely than a concatenation. */
  private static final Set<String> LOOSE_PREFIXES =
      Set.of("NOT", "INTERVAL", "WHEN", "LEADING", "TRAILING", "BOTH", "FROM");

  /** The state inside one pair of parentheses. */
  private static final class Group {
    private final String function;
    private final Deque<Integer> intervalStarts = new ArrayDeque<>();

    /** Whether the remaining words give a type, a character set or options, and name no column. */
    private boolean isInType;

    private Group(String function) {
      this.function = function;
    }
  }

  private final TokenCursor cursor;
  private final SqlDialect dialect;
  private final Deque<Token> written;
  private final List<Token> tokens = new ArrayList<>();
  private final Deque<Group> groups = new ArrayDeque<>(List.of(new Group("")));

  /** The tokens at which an operand of a concatenation ends. */
  private final Set<Token> separators = new HashSet<>();

  private boolean followsOperand;

  private ExpressionTokens(TokenCursor cursor) {
    this.cursor = cursor;
    this.dialect = cursor.getDialect();
    this.written = new ArrayDeque<>(cursor.readParenthesizedTokens());
  }

  /** Reads an expression in parentheses. */
  static List<Token> read(TokenCursor cursor) {
    return new ExpressionTokens(cursor).rewriteTokens();
  }

  static boolean isIntroducer(Token token) {
    return token.kind() == Kind.WORD
        && KnownCollations.findIntroducedCharacterSet(token.value()) != null;
  }

  /** Returns whether {@code token} precedes a character set or collation, which may be a string. */
  private static boolean expectsCharsetName(Token token) {
    return Stream.of("USING", "CHARSET", "SET", "COLLATE").anyMatch(token::matches);
  }

  static boolean isTemporalPrefix(Token token) {
    return token.matches("DATE") || token.matches("TIME") || token.matches("TIMESTAMP");
  }

  /** Returns the indexes of the tokens that no parentheses enclose, with the outer parentheses. */
  static List<Integer> listOuterIndexes(List<Token> tokens) {
    List<Integer> indexes = new ArrayList<>();
    int depth = 0;
    for (int index = 0; index < tokens.size(); index++) {
      depth -= tokens.get(index).matches(")") ? 1 : 0;
      if (depth == 0) {
        indexes.add(index);
      }
      depth += tokens.get(index).matches("(") ? 1 : 0;
    }
    return indexes;
  }

  private List<Token> rewriteTokens() {
    while (!written.isEmpty()) {
      Token token = written.removeFirst();
      if (token.kind() != Kind.SYMBOL && peekNext().matches(".")) {
        // The name of the table, which a rename would outdate.
        written.removeFirst();
        if (peekNext().kind() == Kind.WORD) {
          written.addFirst(
              copyToken(peekNext(), Kind.QUOTED_IDENTIFIER, written.removeFirst().value()));
        }
        continue;
      }
      switch (token.kind()) {
        case STRING -> {
          if (expectsCharsetName(getPrevious(1))) {
            addWord(copyToken(token, Kind.WORD, token.value()));
          } else {
            addString(token);
          }
        }
        case WORD -> addWord(token);
        case SYMBOL -> addSymbol(token);
        default -> addToken(token, true);
      }
    }
    expandJsonPaths();
    expandConcatenations();
    return tokens;
  }

  private void addString(Token first) {
    StringBuilder text = new StringBuilder(first.value());
    while (peekNext().kind() == Kind.STRING) {
      text.append(written.removeFirst().value());
    }
    String charset = dialect.characterSet();
    boolean hasOtherBytes =
        !CharacterSets.isUtf8Subset(charset) && text.chars().anyMatch(unit -> unit >= 0x80);
    boolean isHex = hasOtherBytes && charset.equals("latin1");
    Token previous = getPrevious(1);
    boolean isTimeZone = previous.matches("ZONE") || getPrevious(2).matches("ZONE");
    if (!isIntroducer(previous) && !isTemporalPrefix(previous) && !isTimeZone) {
      tokens.addAll(
          tokenize(
              cursor.isNationalString(first)
                  ? "_utf8mb3"
                  : hasOtherBytes && !isHex ? "_utf8mb4" : "_" + charset));
    }
    addToken(
        isHex
            ? copyToken(
                first,
                Kind.HEX_DIGITS,
                HexFormat.of().formatHex(CharacterSets.encode(text.toString(), charset)))
            : copyToken(first, Kind.STRING, text.toString()),
        true);
  }

  private void addWord(Token token) {
    String word = token.value().toUpperCase(Locale.ROOT);
    Group group = groups.getLast();
    Token previous = getPrevious(1);
    group.isInType |=
        word.equals("AS")
            || word.equals("USING")
            || word.equals("ON")
            || (followsOperand && (word.equals("RETURNING") || word.equals("AT")));
    if (group.isInType) {
      separators.add(token);
      addToken(
          word.equals("REAL") && dialect.realAsFloat()
              ? copyToken(token, Kind.WORD, "FLOAT")
              : token,
          false);
    } else if (followsOperand) {
      addKeywordAfterOperand(token, word, group);
    } else if (previous.matches("COLLATE")
        || (previous.matches("(") && KEYWORD_FUNCTIONS.contains(group.function))
        || previous.matches("IS")
        || (previous.matches("NOT") && getPrevious(2).matches("IS"))) {
      addToken(token, !word.equals("NOT"));
    } else if (word.equals("NOT") && dialect.highNotPrecedence()) {
      addToken(copyToken(token, Kind.SYMBOL, "!"), false);
    } else if (ReservedWords.isReserved(word)
        || peekNext().matches("(")
        || previous.matches("{")
        || isIntroducer(token)
        || (isTemporalPrefix(token) && peekNext().kind() == Kind.STRING)) {
      addToken(token, CONSTANT.matcher(word).matches());
      if (LOOSE_PREFIXES.contains(word)) {
        separators.add(token);
      }
      if (word.equals("INTERVAL")) {
        group.intervalStarts.addLast(tokens.size());
      }
    } else {
      addToken(copyToken(token, Kind.QUOTED_IDENTIFIER, token.value()), true);
    }
  }

  /** An expression has no aliases, so no column follows an operand. */
  private void addKeywordAfterOperand(Token token, String word, Group group) {
    boolean isUnit = !group.intervalStarts.isEmpty() && INTERVAL_UNIT.matcher(word).matches();
    if (isUnit) {
      int start = group.intervalStarts.removeLast();
      if (listOuterIndexes(tokens.subList(start, tokens.size())).size() > 2) {
        encloseTokens(start, tokens.size(), "(", ")");
      }
    }
    if (!word.equals("END") && !word.equals("COLLATE")) {
      separators.add(token);
    }
    // Another keyword follows NOT, SOUNDS and MEMBER.
    addToken(token, isUnit || List.of("END", "NOT", "SOUNDS", "MEMBER").contains(word));
  }

  private void addSymbol(Token first) {
    Token token = first;
    // The lexer gives each character of an operator such as <= its own token.
    while (peekNext().kind() == Kind.SYMBOL
        && peekNext().start() == token.end()
        && OPERATOR.matcher(token.value() + peekNext().value()).matches()) {
      Token next = written.removeFirst();
      token = new Token(Kind.SYMBOL, token.value() + next.value(), token.start(), next.end());
    }
    if (token.matches("!!")) {
      // MySQL reads this as one negation.
      token = copyToken(token, Kind.SYMBOL, "!");
    } else if (token.matches("&&") || (token.matches("||") && !dialect.pipesAsConcat())) {
      token = copyToken(token, Kind.WORD, token.matches("&&") ? "AND" : "OR");
    }
    switch (token.value()) {
      case "(" -> groups.addLast(new Group(getPrevious(1).value().toUpperCase(Locale.ROOT)));
      case ")" -> addImplicitCharset(groups.removeLast());
      case "->", "->>", "}" -> {}
      default -> {
        groups.getLast().isInType |=
            token.matches(",") && groups.getLast().function.equals("CONVERT");
        if (followsOperand) {
          separators.add(token);
        }
      }
    }
    addToken(token, token.matches(")") || token.matches("}"));
  }

  /** A cast to {@code CHAR} or {@code CHAR(n)} gives the connection's character set. */
  private void addImplicitCharset(Group group) {
    if (group.isInType
        && (group.function.equals("CAST") || group.function.equals("CONVERT"))
        && getPrevious(getPrevious(1).matches(")") ? 4 : 1).matches("CHAR")
        && !dialect.characterSet().equals("utf8mb4")) {
      tokens.addAll(tokenize("charset " + dialect.characterSet()));
    }
  }

  /** Replaces {@code column->_charset'path'} and its unquoting form with function calls. */
  private void expandJsonPaths() {
    for (int index = tokens.size() - 3; index > 0; index--) {
      boolean unquotes = tokens.get(index).matches("->>");
      if (unquotes || tokens.get(index).matches("->")) {
        tokens.set(index, tokenize(",").getFirst());
        encloseTokens(
            index - 1,
            index + 3,
            unquotes ? "json_unquote(json_extract(" : "json_extract(",
            unquotes ? "))" : ")");
      }
    }
  }

  /** Replaces the {@code ||} of {@code PIPES_AS_CONCAT} with a function call. */
  private void expandConcatenations() {
    for (int index = 0; index < tokens.size(); index++) {
      if (tokens.get(index).matches("||")) {
        tokens.set(index, tokenize(",").getFirst());
        encloseTokens(findOperandLimit(index, -1) + 1, findOperandLimit(index, 1), "concat(", ")");
      }
    }
  }

  /** Returns the first index beyond the operand on one side of {@code operatorIndex}. */
  private int findOperandLimit(int operatorIndex, int direction) {
    int index = operatorIndex + direction;
    for (int depth = 0; index >= 0 && index < tokens.size(); index += direction) {
      Token token = tokens.get(index);
      if (token.matches("(") || token.matches("{") || token.matches("CASE")) {
        depth += direction;
      } else if (token.matches(")") || token.matches("}") || token.matches("END")) {
        depth -= direction;
      }
      if (depth < 0 || (depth == 0 && separators.contains(token))) {
        break;
      }
    }
    return index;
  }

  private void encloseTokens(int start, int end, String prefix, String suffix) {
    tokens.addAll(end, tokenize(suffix));
    tokens.addAll(start, tokenize(prefix));
  }

  private void addToken(Token token, boolean endsOperand) {
    tokens.add(token);
    followsOperand = endsOperand;
  }

  private Token peekNext() {
    return written.isEmpty() ? NO_TOKEN : written.getFirst();
  }

  private Token getPrevious(int distance) {
    return tokens.size() < distance ? NO_TOKEN : tokens.get(tokens.size() - distance);
  }

  private static Token copyToken(Token token, Kind kind, String value) {
    return new Token(kind, value, token.start(), token.end());
  }

  private static List<Token> tokenize(String text) {
    return StoredExpression.parse(text).tokens();
  }
}
