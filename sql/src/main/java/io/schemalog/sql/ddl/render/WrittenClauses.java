package io.schemalog.sql.ddl.render;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.sql.ddl.syntax.ColumnSpec;
import io.schemalog.sql.ddl.syntax.DdlParser;
import io.schemalog.sql.ddl.syntax.DdlStatement;
import io.schemalog.sql.ddl.syntax.IndexSpec;
import io.schemalog.sql.ddl.syntax.TableClause;
import io.schemalog.sql.parser.Token;
import io.schemalog.sql.parser.TokenCursor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows the {@link UnrecordedClauses} of one table through the statements that users wrote. A map
 * has the empty string for a part that was defined without any, and lacks a part whose defining
 * statement is unknown.
 */
public final class WrittenClauses {
  private static final List<String> TRANSIENT_OPTIONS = List.of("ALGORITHM", "LOCK", "FORCE");

  private WrittenClauses() {}

  /**
   * Returns the clauses after {@code sql} has changed {@code from}, which had {@code clauses}, into
   * {@code to}. None are known after a statement that needs another {@code sql_mode} to be read.
   */
  public static Map<String, String> applyStatement(
      Map<String, String> clauses, @Nullable TableDefinition from, TableDefinition to, String sql) {
    Map<String, String> result = from == null ? new HashMap<>() : renameParts(clauses, from, to);
    try {
      TokenCursor cursor = new TokenCursor(sql);
      switch (DdlParser.parseStatement(sql)) {
        case DdlStatement.CreateTable _ -> {
          while (!cursor.isAt("(")) {
            cursor.readToken();
          }
          readElements(cursor, from, to).forEach(result::putAll);
          result.put(DefinitionParts.WHOLE_TABLE, UnrecordedClauses.readTableOptions(cursor));
        }
        case DdlStatement.AlterTable alter when cursor.accept("ALTER", "TABLE") -> {
          cursor.readTableName();
          cursor
              .readList(() -> readAlterClause(cursor, from, to))
              .forEach(parts -> parts.forEach(result::putAll));
          if (alter.clauses().stream().anyMatch(WrittenClauses::changesOptions)) {
            result.remove(DefinitionParts.WHOLE_TABLE);
          }
        }
        case DdlStatement.AlterTable _ -> result.putAll(readElement(cursor, "", from, to));
        default -> {}
      }
      return result;
    } catch (SqlException _) {
      return Map.of();
    }
  }

  /**
   * Returns the clauses of the {@code table} that {@code sql} creates, maybe like one of the {@code
   * existing}.
   */
  public static Map<String, String> applyCreation(
      Function<String, Map<String, String>> existing, TableDefinition table, String sql) {
    try {
      return DdlParser.parseStatement(sql) instanceof DdlStatement.CreateTableLike like
              && like.source().database() == null
          ? renameParts(existing.apply(like.source().name()), table, table)
          : applyStatement(Map.of(), null, table, sql);
    } catch (SqlException _) {
      return Map.of();
    }
  }

  /** Returns the {@code clauses} of {@code from} for those of its parts that {@code to} has too. */
  public static Map<String, String> renameParts(
      Map<String, String> clauses, TableDefinition from, TableDefinition to) {
    Map<String, String> renamed = new HashMap<>();
    BiConsumer<String, String> copier =
        (oldPart, part) -> renamed.compute(part, (_, _) -> clauses.get(oldPart));
    copier.accept(DefinitionParts.WHOLE_TABLE, DefinitionParts.WHOLE_TABLE);
    for (Column column : to.columns()) {
      Column old = from.findColumnById(column.id());
      if (old != null) {
        copier.accept("column " + old.name(), "column " + column.name());
      }
    }
    for (IndexDefinition index : to.indexes()) {
      for (IndexDefinition old : from.indexes()) {
        if ((hasIndex(from, index.name()) || hasIndex(to, old.name()))
            ? old.name().equals(index.name())
            : old.kind() == index.kind() && old.parts().equals(index.parts())) {
          copier.accept("index " + old.name(), "index " + index.name());
        }
      }
    }
    for (Constraint key : to.constraints()) {
      from.constraints().stream()
          .filter(
              old -> old.kind() == key.kind() && removeTableName(old).equals(removeTableName(key)))
          .forEach(old ->
              copier.accept(DefinitionParts.formatName(old), DefinitionParts.formatName(key)));
    }
    return renamed;
  }

  /** MySQL renames a generated name with its table. */
  private static String removeTableName(Constraint key) {
    return key.name().replaceFirst("^.*(_ibfk_\\d+)$", "$1");
  }

  private static boolean hasIndex(TableDefinition table, String name) {
    return table.indexes().stream().anyMatch(index -> index.name().equals(name));
  }

  private static boolean changesOptions(TableClause clause) {
    return clause instanceof TableClause.ChangePartitions
        || clause instanceof TableClause.SetEngine
        || (clause instanceof TableClause.StorageOption option
            && !TRANSIENT_OPTIONS.contains(option.name()));
  }

  private static List<Map<String, String>> readAlterClause(
      TokenCursor cursor, @Nullable TableDefinition from, TableDefinition to) {
    if (cursor.isAt("ADD", "(") || cursor.isAt("ADD", "COLUMN", "(")) {
      cursor.readToken();
      cursor.accept("COLUMN");
      return readElements(cursor, from, to);
    }
    return List.of(readElement(cursor, "ALTER TABLE t ", from, to));
  }

  private static List<Map<String, String>> readElements(
      TokenCursor cursor, @Nullable TableDefinition from, TableDefinition to) {
    return cursor.readParenthesizedList(() -> readElement(cursor, "ALTER TABLE t ADD ", from, to));
  }

  /** Reads up to a comma. With {@code prefix}, that text is a statement. */
  private static Map<String, String> readElement(
      TokenCursor cursor, String prefix, @Nullable TableDefinition from, TableDefinition to) {
    List<Token> tokens = new ArrayList<>();
    List<String> unrecorded = new ArrayList<>();
    // The names in "CHANGE storage disk INT" are no clause.
    int nameCount = cursor.isAt("CHANGE", "COLUMN") ? 4 : cursor.isAt("CHANGE") ? 3 : 0;
    while (!cursor.isAtEnd() && !cursor.isAtAny(",", ")")) {
      List<Token> clause = UnrecordedClauses.peekClause(cursor);
      if (!clause.isEmpty() && tokens.size() >= nameCount) {
        unrecorded.add(cursor.formatTokens(clause));
      }
      tokens.addAll(cursor.readTerm());
    }
    Map<String, String> parts = new HashMap<>();
    if (DdlParser.parseStatement(prefix + cursor.formatTokens(tokens))
        instanceof DdlStatement.AlterTable alter) {
      for (TableClause clause : alter.clauses()) {
        // Of equal parts without names, the statement has added the one that is new.
        listCandidates(clause, to)
            .min(
                Comparator.comparing(
                    part -> from != null && DefinitionParts.mapSql(from).containsKey(part)))
            .ifPresent(part -> parts.put(part, ""));
      }
    }
    boolean definesColumn = parts.keySet().stream().anyMatch(part -> part.startsWith("column "));
    // MySQL ignores the REFERENCES of a column.
    unrecorded.removeIf(clause -> definesColumn && clause.matches("(?is)ON .*"));
    parts.replaceAll((part, _) ->
        definesColumn == part.startsWith("column ") ? String.join(" ", unrecorded) : "");
    return parts;
  }

  /** Returns the parts of {@code table} that {@code clause} may have defined. */
  private static Stream<String> listCandidates(TableClause clause, TableDefinition table) {
    Function<ColumnSpec, Stream<String>> columnFinder =
        spec ->
            Stream.<Column>ofNullable(table.findColumn(spec.name()))
                .map(Column::name)
                .map("column "::concat);
    return switch (clause) {
      case TableClause.AddColumn add -> columnFinder.apply(add.column());
      case TableClause.ChangeColumn change -> columnFinder.apply(change.column());
      case TableClause.AddIndex(IndexSpec spec) ->
          table.indexes().stream()
              .filter(index ->
                  spec.name() != null
                      ? index.name().equalsIgnoreCase(spec.name())
                      : hasSameKey(index, spec, table))
              .map(index -> "index " + index.name());
      case TableClause.AddForeignKey add ->
          table.constraints().stream()
              .filter(key -> key.kind() == Constraint.Kind.FOREIGN_KEY)
              .filter(key ->
                  add.name() != null
                      ? key.name().equalsIgnoreCase(add.name())
                      : key.sql().equalsIgnoreCase(add.key().toSql()))
              .map(DefinitionParts::formatName);
      default -> Stream.empty();
    };
  }

  private static boolean hasSameKey(IndexDefinition index, IndexSpec spec, TableDefinition table) {
    return index.kind() == spec.kind()
        && index.parts().size() == spec.parts().size()
        && IntStream.range(0, spec.parts().size())
            .allMatch(ordinal -> {
              IndexDefinition.KeyPart part = index.parts().get(ordinal);
              Column column = table.findColumnById(part.columnId());
              return column == null
                  ? Objects.equals(part.expression(), spec.parts().get(ordinal).expression())
                  : column.name().equalsIgnoreCase(spec.parts().get(ordinal).column());
            });
  }
}
