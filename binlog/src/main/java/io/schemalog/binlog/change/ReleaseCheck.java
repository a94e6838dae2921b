package io.schemalog.binlog.change;

import io.schemalog.catalog.MysqlVersion;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.sql.ddl.syntax.DdlParser;
import io.schemalog.sql.ddl.syntax.DdlStatement;
import io.schemalog.sql.ddl.syntax.ForeignKeySpec;
import io.schemalog.sql.ddl.syntax.TableClause;
import io.schemalog.sql.parser.SqlDialect;
import io.schemalog.sql.parser.SqlLexer;
import io.schemalog.sql.parser.Token;
import io.schemalog.sql.parser.TokenCursor;
import java.util.List;
import java.util.stream.Stream;

/**
 * Refuses a statement that a shard's primary would not execute as it was planned. One plan serves
 * the shards of all releases, and a failover can change a shard's release.
 */
final class ReleaseCheck {
  private ReleaseCheck() {}

  /** Throws {@link SqlException} with the spelling that means the same in each release. */
  static void checkChange(MysqlVersion version, SchemaChange change) {
    SqlDialect dialect = SqlDialect.DEFAULT.withVersion(version);
    if (!listTokens(change.ddl(), dialect).equals(listTokens(change.ddl(), SqlDialect.DEFAULT))) {
      throw createRefusal(
          version,
          "reads a versioned comment of this statement differently from 8.4; remove the comment or its version");
    }
    List<ForeignKeySpec> keys = listForeignKeys(change.ddl(), dialect);
    if (!keys.equals(listForeignKeys(change.ddl(), SqlDialect.DEFAULT))) {
      throw createRefusal(
          version,
          "makes a foreign key of a column's REFERENCES, which 8.x ignores; write FOREIGN KEY (column) REFERENCES parent (column)");
    }
    if (version.enforcesColumnReferences()
        && keys.stream().anyMatch(key -> key.parentColumns().isEmpty())) {
      throw createRefusal(
          version,
          "accepts REFERENCES without the parent's columns, which 8.x does not; name them");
    }
    if (!version.hasVectors() && change.tables().stream().anyMatch(ReleaseCheck::hasVector)) {
      throw createRefusal(version, "has no VECTOR type");
    }
  }

  private static List<Token> listTokens(String sql, SqlDialect dialect) {
    SqlLexer lexer = dialect.createLexer(sql);
    return Stream.generate(lexer::readToken)
        .takeWhile(token -> token.kind() != Token.Kind.END)
        .toList();
  }

  private static List<ForeignKeySpec> listForeignKeys(String sql, SqlDialect dialect) {
    List<TableClause> clauses =
        switch (DdlParser.parseStatement(new TokenCursor(sql, dialect))) {
          case DdlStatement.CreateTable create -> create.clauses();
          case DdlStatement.AlterTable alter -> alter.clauses();
          default -> List.of();
        };
    return clauses.stream()
        .flatMap(clause ->
            clause instanceof TableClause.AddForeignKey add ? Stream.of(add.key()) : Stream.empty())
        .toList();
  }

  private static boolean hasVector(TableChange change) {
    return switch (change) {
      case TableChange.Create create -> hasVector(create.definition());
      case TableChange.Alter alter -> hasVector(alter.definition());
      case TableChange.Drop _ -> false;
    };
  }

  private static boolean hasVector(TableDefinition definition) {
    return definition.columnTypes().stream().anyMatch(type -> type.kind() == TypeKind.VECTOR);
  }

  private static SqlException createRefusal(MysqlVersion version, String difference) {
    return new SqlException(
        SqlError.NOT_SUPPORTED, "the primary's MySQL " + version + " " + difference);
  }
}
