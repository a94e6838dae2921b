package io.schemalog.sql.script;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Interprets the comments by which migration tools divide a file, line by line as those tools do. A
 * line inside quotes is text, whatever it looks like. What remains is the forward migration, on its
 * original lines. Confined to one thread.
 */
final class ToolDirectives {
  /** Captures a comment without its decoration. A longer one is no directive. */
  private static final Pattern COMMENT = Pattern.compile("[-#\\s]++(.{0,1000}?)[-\\s]*+");

  /** goose, sql-migrate and their imitations; dbmate; rambler; Play; Atlas. */
  private static final Pattern UP =
      compile("(?:\\+\\w+\\s+|migrate:|rambler\\s+)up\\b.*|!ups|migration\\.sql");

  /** Those of {@link #UP}; MyBatis and dbdeploy; tern. */
  private static final Pattern DOWN =
      compile(
          "(?:\\+\\w+\\s+|migrate:|rambler\\s+)down\\b.*|!downs|down\\.sql|//\\s*@undo.*|create above / drop below");

  /** Headings that some tools treat as directives, and that people also write as comments. */
  private static final Pattern UP_HEADING = compileHeading("up|upgrade|forward");

  private static final Pattern DOWN_HEADING = compileHeading("down|downgrade|rollback|undo|revert");
  private static final Pattern STATEMENT_END = compile("\\+\\w+\\s+statementend");
  private static final Pattern DELIMITER = compile("(?://\\s*@|@|atlas:)delimiter\\s+(\\S+)");
  private static final Pattern SUBSTITUTION = compile("\\+goose\\s+envsub\\s+on|//.*");
  private static final Pattern LIQUIBASE_HEADER = compile("liquibase formatted sql.*");
  private static final Pattern LIQUIBASE_CHANGESET = compile("changeset\\s.*");

  /** What makes Liquibase skip statements, or split them in another way. */
  private static final Pattern LIQUIBASE_CONDITION =
      compile(
          "(?:precondition-|ignoreLines:|include(?:All)?\\s+(?:file|path):).*|changeset\\s+\\S.*\\s"
              + "(?:ignore:\\s*+\"?true|endDelimiter:(?!\"?;\"?(?:\\s|$))|(?:contexts?|contextFilter|labels):"
              + "|dbms:(?:\\S*!mysql\\b|(?!(?:[\\w\"]+,)*\"?(?:mysql|all)\\b))).*");

  private static final String DRIZZLE_BREAKPOINT = "--> statement-breakpoint";

  private final List<Integer> downSectionLines = new ArrayList<>();

  /** The lines of the {@link #DOWN_HEADING}s that follow no {@link #UP_HEADING}. */
  private final List<Integer> ambiguousLines = new ArrayList<>();

  /** The offsets in the forward text of the lines whose meaning depends on being inside quotes. */
  private final BitSet commentOffsets = new BitSet();

  /** Those of {@link #commentOffsets} that were taken to be inside quotes. */
  private final BitSet quotedOffsets = new BitSet();

  private final QuoteScanner scanner = new QuoteScanner();
  private final String forwardText;
  private int line;
  private boolean isInDownSection;
  private boolean hasUpHeading;

  private boolean isLiquibase;
  private boolean isPlay;
  private boolean substitutesVariables;
  private String delimiter = ";";

  /**
   * Reads {@code text}, whose lines end with LF.
   *
   * @throws SqlException naming a line whose effect depends on the tool
   */
  ToolDirectives(String text) {
    StringBuilder output = new StringBuilder();
    text.lines().forEachOrdered(lineText -> appendLine(lineText, output));
    forwardText = output.toString();
  }

  String getForwardText() {
    return forwardText;
  }

  /** Throws unless comments were told from text as in the lexer's {@code quotedRanges}. */
  void verifyQuotes(BitSet quotedRanges) {
    for (int offset : commentOffsets.stream().toArray()) {
      if (quotedOffsets.get(offset) != quotedRanges.get(offset)) {
        throw createRefusal(
            (int) forwardText.chars().limit(offset).filter(unit -> unit == '\n').count() + 1,
            "an earlier quote leaves it unclear whether this line is a comment; write sql_mode as one literal on the line of its SET");
      }
    }
  }

  /**
   * Returns the {@code statements} of the forward text, followed by one for each skipped section.
   *
   * @throws SqlException if they are on both sides of a heading that may start such a section
   */
  List<ScriptStatement> addSkippedSections(List<ScriptStatement> statements) {
    List<ScriptStatement> ddl = new MigrationScript(statements).getTableDdl();
    for (int heading : ddl.isEmpty() ? List.<Integer>of() : ambiguousLines) {
      if (ddl.getFirst().line() < heading && heading < ddl.getLast().line()) {
        throw createRefusal(
            heading,
            "this comment seems to start a section that undoes the migration; remove the section, or reword the comment");
      }
    }
    List<ScriptStatement> all = new ArrayList<>(statements);
    for (int start : downSectionLines) {
      all.add(
          new ScriptStatement(start, "", ScriptStatement.Kind.DUMP_BOILERPLATE, "down section"));
    }
    return all;
  }

  private void appendLine(String written, StringBuilder output) {
    // Play splits at every single semicolon, also inside a literal, so it has this escape.
    String text = isPlay ? written.replace(";;", ";") : written;
    output.append(line++ == 0 ? "" : "\n");
    String stripped = text.strip();
    boolean resemblesComment = stripped.startsWith("--") || stripped.startsWith("#");
    if (resemblesComment) {
      recordComment(output.length());
    }
    if (resemblesComment && !scanner.isInQuotes()) {
      Matcher comment = COMMENT.matcher(stripped);
      String translated = comment.matches() ? translateComment(text, comment.group(1)) : text;
      scanner.scanLine(translated);
      output.append(translated);
    } else if (!isInDownSection) {
      appendSql(text, output);
    }
  }

  private void appendSql(String text, StringBuilder output) {
    if (substitutesVariables && text.contains("${")) {
      throw createRefusal(line, "${...} is not substituted here; write the value");
    }
    scanner.scanLine(text);
    int end = text.length();
    if (text.stripTrailing().endsWith(DRIZZLE_BREAKPOINT)) {
      int start = text.lastIndexOf(DRIZZLE_BREAKPOINT);
      recordComment(output.length() + start);
      end = scanner.isInQuotes() ? end : start;
    }
    output.append(text, 0, end);
  }

  private void recordComment(int offset) {
    commentOffsets.set(offset);
    quotedOffsets.set(offset, scanner.isInQuotes());
  }

  /** A directive that ends a statement becomes the delimiter, since tools need none before it. */
  private String translateComment(String text, String content) {
    if (matches(UP, content) || (isInDownSection && hasUpHeading && matches(UP_HEADING, content))) {
      isInDownSection = false;
      isPlay |= content.equalsIgnoreCase("!ups");
      substitutesVariables |= isPlay;
      return delimiter;
    } else if (isInDownSection) {
      return "";
    } else if (matches(DOWN, content) || (hasUpHeading && matches(DOWN_HEADING, content))) {
      isInDownSection = true;
      downSectionLines.add(line);
      return delimiter;
    }
    hasUpHeading |= matches(UP_HEADING, content);
    isLiquibase |= matches(LIQUIBASE_HEADER, content);
    substitutesVariables |= isLiquibase || matches(SUBSTITUTION, content);
    Matcher delimiterDirective = DELIMITER.matcher(content);
    if (isLiquibase) {
      if (matches(LIQUIBASE_CONDITION, content)) {
        throw createRefusal(line, "this Liquibase directive is not evaluated here; remove it");
      }
      return matches(LIQUIBASE_CHANGESET, content) ? delimiter : blankComment(text);
    } else if (delimiterDirective.matches()) {
      delimiter = delimiterDirective.group(1);
      return "DELIMITER " + delimiter;
    } else if (matches(DOWN_HEADING, content)) {
      ambiguousLines.add(line);
    }
    if (matches(STATEMENT_END, content)) {
      return delimiter;
    }
    return content.startsWith("//") || text.strip().equals(DRIZZLE_BREAKPOINT) ? "" : text;
  }

  /** Liquibase needs no space after the dashes, as in {@code --rollback}; MySQL does. */
  private String blankComment(String text) {
    return scanner.isInComment() ? text : "";
  }

  private static boolean matches(Pattern pattern, String content) {
    return pattern.matcher(content).matches();
  }

  private static Pattern compile(String regex) {
    return Pattern.compile(regex, Pattern.CASE_INSENSITIVE);
  }

  private static Pattern compileHeading(String words) {
    String noun = "(?:migrat(?:e|ion)|script|section)";
    return compile("\\W*+(?:%s\\W++)?(?:%s)(?:\\W++%s)?\\W*+".formatted(noun, words, noun));
  }

  private static SqlException createRefusal(int refusedLine, String message) {
    return ScriptStatement.addLineTo(
        refusedLine, new SqlException(SqlError.NOT_SUPPORTED, message));
  }
}
