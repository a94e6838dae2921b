package io.schemalog.sql.query.syntax;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.codec.ByteWriter;
import io.schemalog.plan.CollationRules;
import io.schemalog.plan.HeapLimits;
import io.schemalog.plan.Parameters;
import io.schemalog.plan.Refusals;
import io.schemalog.sql.parser.KnownCollations;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Splits a query into its shape and its values in one pass, so that only the first query of each
 * shape is parsed. Confined to one thread.
 *
 * <p>In the shape, the table is named {@code t}, each literal is {@code ?}, and comments and runs
 * of whitespace are one space. Literals stay where they determine the plan: in the select list,
 * whose text names the result columns, in ORDER BY, and as the precision of NOW(). Rows of VALUES
 * that have the same shape appear once, so a bulk load has the shape of a single-row INSERT.
 */
public final class ShapeScanner {
  private static final int[] NO_ROWS = {};
  private static final byte[] TABLE_NAME = {' ', 't'};

  /** Bounds the comparisons per row. Rows unlike these templates are written out in full. */
  private static final int MAX_COMPARED_TEMPLATES = 16;

  /** With the packet limit, these two bound the memory and the time that one statement takes. */
  public static final int MAX_VALUE_COUNT = HeapLimits.scaleCountLimit(500_000);

  public static final int MAX_SHAPE_BYTES = 256 * 1024;

  /** Buffers that one large statement grew beyond this many bytes or values are not kept. */
  private static final int MAX_RETAINED_SIZE = 16 * 1024;

  private final ByteLexer lexer = new ByteLexer();
  private ByteWriter shape = new ByteWriter();
  private List<@Nullable Object> values = new ArrayList<>();
  private int placeholderCount;
  private boolean placeholdersAllowed;
  private boolean inClockFunction;
  private @Nullable String databaseName;
  private @Nullable Collation introducedCollation;

  /** Returns null if the text is not a query on a table. */
  public @Nullable ScannedStatement scan(byte[] sql, int offset, int length, boolean prepared) {
    placeholdersAllowed = prepared;
    placeholderCount = 0;
    inClockFunction = false;
    databaseName = null;
    introducedCollation = null;
    try {
      lexer.reset(sql, offset, length);
      return scanStatement();
    } finally {
      lexer.release();
      if (shape.size() + values.size() > MAX_RETAINED_SIZE) {
        shape = new ByteWriter();
        values = new ArrayList<>();
      }
      shape.clear();
      values.clear();
    }
  }

  private @Nullable ScannedStatement scanStatement() {
    boolean insert = lexer.isKeyword("INSERT");
    if (lexer.isKeyword("SELECT") || lexer.isKeyword("DELETE")) {
      if (!copyThroughFrom()) {
        return null;
      }
    } else if (insert || lexer.isKeyword("UPDATE")) {
      copyModifiers();
    } else if (lexer.isKeyword("REPLACE") || lexer.isKeyword("WITH")) {
      throw Refusals.create(Literals.decodeIdentifier(lexer).toUpperCase(Locale.ROOT));
    } else {
      while (lexer.isSymbol('(')) {
        lexer.advance();
      }
      if (lexer.isKeyword("SELECT") || lexer.isKeyword("WITH")) {
        throw Refusals.create("a query in parentheses");
      }
      return null;
    }
    String tableName = liftTableName();
    int[] rowTemplates = insert ? scanThroughValues() : NO_ROWS;
    scanClauses();
    if (shape.size() > MAX_SHAPE_BYTES) {
      throw createLimitError(MAX_SHAPE_BYTES + " bytes without its literals and repeated rows");
    }
    return new ScannedStatement(
        new ShapeKey(shape.toByteArray()),
        databaseName,
        tableName,
        values.toArray(),
        placeholderCount,
        rowTemplates,
        introducedCollation);
  }

  /** Returns false for a SELECT that has no table. */
  private boolean copyThroughFrom() {
    boolean delete = lexer.isKeyword("DELETE");
    boolean hasPlaceholder = false;
    int depth = 0;
    while (depth > 0 || !isClauseKeyword("FROM")) {
      if (isAtEnd()) {
        if (delete) {
          throw lexer.createSyntaxError("expected FROM");
        }
        return false;
      }
      hasPlaceholder |= lexer.isSymbol('?');
      depth += copyTokenCountingDepth();
    }
    copyToken();
    if (!delete && lexer.isKeyword("DUAL")) {
      return false;
    }
    if (hasPlaceholder) {
      throw Refusals.create("a parameter in the select list");
    }
    return true;
  }

  private void copyModifiers() {
    do {
      copyToken();
    } while (lexer.isKeyword("INTO")
        || lexer.isKeyword("IGNORE")
        || lexer.isKeyword("DELAYED")
        || lexer.isKeyword("LOW_PRIORITY")
        || lexer.isKeyword("HIGH_PRIORITY"));
  }

  private String liftTableName() {
    if (lexer.isSymbol('(')) {
      throw Refusals.create("a subquery or a parenthesized table");
    }
    String name = readIdentifier();
    if (lexer.isSymbol('.')) {
      lexer.advance();
      databaseName = name;
      name = readIdentifier();
    }
    shape.writeRaw(TABLE_NAME);
    if (!lexer.isAfterSpace() && !isAtEnd()) {
      shape.writeByte(' ');
    }
    return name;
  }

  private String readIdentifier() {
    if (lexer.kind() != ByteLexer.Kind.WORD && lexer.kind() != ByteLexer.Kind.QUOTED_IDENTIFIER) {
      throw lexer.createSyntaxError("expected a table name");
    }
    String name = Literals.decodeIdentifier(lexer);
    lexer.advance();
    return name;
  }

  /** Scans an INSERT's column list and rows. INSERT ... SET has one row, among the clauses. */
  private int[] scanThroughValues() {
    int depth = 0;
    while (depth > 0 || !(lexer.isKeyword("VALUES") || lexer.isKeyword("VALUE"))) {
      if (lexer.isKeyword("SELECT")) {
        throw Refusals.create("INSERT ... SELECT");
      }
      if (isAtEnd() || lexer.isKeyword("SET") || lexer.isSymbol('?')) {
        return new int[1];
      }
      depth += copyTokenCountingDepth();
    }
    copyToken();
    return scanRows();
  }

  private int[] scanRows() {
    int[] rowTemplates = new int[1];
    int[] templateOffsets = new int[MAX_COMPARED_TEMPLATES + 1];
    int templateCount = 0;
    int rowCount = 0;
    templateOffsets[0] = shape.size();
    do {
      int rowStart = shape.size();
      scanRow();
      shape.writeByte(',');
      int template = findTemplate(templateOffsets, templateCount, rowStart);
      if (template < templateCount) {
        shape.truncate(rowStart);
      } else if (++templateCount <= MAX_COMPARED_TEMPLATES) {
        templateOffsets[templateCount] = shape.size();
      }
      if (rowCount == MAX_VALUE_COUNT) {
        throw createLimitError(MAX_VALUE_COUNT + " rows");
      }
      if (rowCount == rowTemplates.length) {
        rowTemplates = Arrays.copyOf(rowTemplates, 2 * rowCount);
      }
      rowTemplates[rowCount++] = template;
    } while (skipSymbol(','));
    shape.truncate(shape.size() - 1);
    return rowCount == rowTemplates.length ? rowTemplates : Arrays.copyOf(rowTemplates, rowCount);
  }

  /** Returns the template equal to the text from {@code rowStart}, or {@code templateCount}. */
  private int findTemplate(int[] offsets, int templateCount, int rowStart) {
    byte[] text = shape.array();
    for (int index = 0; index < Math.min(templateCount, MAX_COMPARED_TEMPLATES); index++) {
      if (Arrays.equals(text, offsets[index], offsets[index + 1], text, rowStart, shape.size())) {
        return index;
      }
    }
    return templateCount;
  }

  private void scanRow() {
    if (lexer.isKeyword("ROW")) {
      lexer.advance();
    }
    if (!skipSymbol('(')) {
      throw lexer.createSyntaxError("expected a row in parentheses");
    }
    shape.writeByte('(');
    scanRowValue();
    while (skipSymbol(',')) {
      shape.writeByte(',');
      scanRowValue();
    }
    if (!skipSymbol(')')) {
      throw lexer.createSyntaxError("expected )");
    }
    shape.writeByte(')');
  }

  /** Also lifts a leading sign, NULL, TRUE, FALSE and DEFAULT, which vary from row to row. */
  private void scanRowValue() {
    if (lexer.isSymbol('-') && lexer.peekByte() >= '0' && lexer.peekByte() <= '9') {
      lexer.advance();
      if (Literals.isNumber(lexer.kind())) {
        liftValue(Literals.decodeNumber(lexer, true));
      } else {
        shape.writeByte('-');
      }
    } else if (lexer.kind() == ByteLexer.Kind.WORD
        && (lexer.peekByte() == ',' || lexer.peekByte() == ')')) {
      liftKeywordValue();
    }
    int depth = 0;
    while (!isAtEnd() && (depth > 0 || !(lexer.isSymbol(',') || lexer.isSymbol(')')))) {
      depth += getDepthChange();
      liftOrCopyToken();
    }
  }

  private void liftKeywordValue() {
    if (lexer.isKeyword("NULL")) {
      liftValue(null);
    } else if (lexer.isKeyword("DEFAULT")) {
      liftValue(Parameters.DEFAULT);
    } else if (lexer.isKeyword("TRUE") || lexer.isKeyword("FALSE")) {
      liftValue(lexer.isKeyword("TRUE") ? 1L : 0L);
    }
  }

  private void scanClauses() {
    while (!isAtEnd()) {
      if (!isClauseKeyword("ORDER")) {
        liftOrCopyToken();
        continue;
      }
      while (!isAtEnd() && !isClauseKeyword("LIMIT")) {
        if (lexer.isSymbol('?')) {
          throw Refusals.create("a parameter in ORDER BY");
        }
        copyToken();
      }
    }
    while (lexer.isSymbol(';')) {
      lexer.advance();
    }
    if (lexer.kind() != ByteLexer.Kind.END) {
      throw lexer.createSyntaxError("more than one statement");
    }
  }

  private void liftOrCopyToken() {
    String characterSet = Literals.findIntroducedCharacterSet(lexer);
    if (Literals.isLiteral(lexer.kind()) && !isClockPrecision()) {
      if (Literals.isNationalString(lexer)) {
        recordIntroducer("utf8mb3");
      }
      liftValue(Literals.decodeValue(lexer));
    } else if (lexer.isSymbol('?')) {
      if (!placeholdersAllowed) {
        throw lexer.createSyntaxError("a parameter outside a prepared statement");
      }
      placeholderCount++;
      liftValue(ScannedStatement.PLACEHOLDER);
    } else if (characterSet != null) {
      recordIntroducer(characterSet);
      lexer.advance();
      liftValue(Literals.decodeIntroduced(lexer, characterSet));
    } else {
      inClockFunction =
          lexer.isSymbol('(')
              ? inClockFunction
              : lexer.isKeyword("NOW") || lexer.isKeyword("CURRENT_TIMESTAMP");
      copyToken();
    }
  }

  private void recordIntroducer(String characterSet) {
    if (!characterSet.equals("binary")) {
      Collation collation = KnownCollations.getDefaultCollation(characterSet);
      introducedCollation =
          introducedCollation == null || introducedCollation.equals(collation)
              ? collation
              : CollationRules.INTRODUCED;
    }
  }

  /** Returns whether the token is the precision of NOW() or CURRENT_TIMESTAMP(). */
  private boolean isClockPrecision() {
    return lexer.kind() == ByteLexer.Kind.INTEGER
        && inClockFunction
        && shape.array()[shape.size() - 1] == '(';
  }

  private void liftValue(@Nullable Object value) {
    if (values.size() == MAX_VALUE_COUNT) {
      throw createLimitError(MAX_VALUE_COUNT + " values");
    }
    values.add(value);
    shape.writeByte('?');
    lexer.advance();
  }

  private static SqlException createLimitError(String limit) {
    return new SqlException(SqlError.LIMIT_EXCEEDED, "The statement exceeds the limit of " + limit);
  }

  private int copyTokenCountingDepth() {
    int depthChange = getDepthChange();
    copyToken();
    return depthChange;
  }

  private int getDepthChange() {
    return lexer.isSymbol('(') ? 1 : lexer.isSymbol(')') ? -1 : 0;
  }

  private void copyToken() {
    // Two minus signs before a space would read as a comment.
    if (lexer.isAfterSpace() || (lexer.isSymbol('-') && shape.array()[shape.size() - 1] == '-')) {
      shape.writeByte(' ');
    }
    shape.writeRaw(lexer.array(), lexer.start(), lexer.end() - lexer.start());
    lexer.advance();
  }

  private boolean skipSymbol(char symbol) {
    boolean found = lexer.isSymbol(symbol);
    if (found) {
      lexer.advance();
    }
    return found;
  }

  /** After a period, a reserved word is a column name. */
  private boolean isClauseKeyword(String keyword) {
    return lexer.isKeyword(keyword) && shape.array()[shape.size() - 1] != '.';
  }

  private boolean isAtEnd() {
    return lexer.kind() == ByteLexer.Kind.END || lexer.isSymbol(';');
  }
}
