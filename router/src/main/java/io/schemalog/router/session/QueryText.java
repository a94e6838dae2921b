package io.schemalog.router.session;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.SqlException;
import io.schemalog.router.metadata.MetadataQuery;
import io.schemalog.sql.query.PreparedQuery;
import io.schemalog.sql.query.Query;
import io.schemalog.sql.query.QueryParser;
import org.jspecify.annotations.Nullable;

/**
 * Parses a statement on the thread that owns the given parser. The result is null if the text is
 * not a query on a table, or is one for the metadata engine.
 */
final class QueryText {
  private QueryText() {}

  static @Nullable Query parse(
      QueryParser parser, byte[] sql, int offset, int length, Collation collation) {
    Query query;
    try {
      query = parser.parse(sql, offset, length, collation);
    } catch (SqlException refusal) {
      MetadataStatement.requireRecognized(sql, offset, length, () -> refusal);
      return null;
    }
    return query == null || isMetadataQuery(query.databaseName(), sql, offset, length)
        ? null
        : query;
  }

  static @Nullable PreparedQuery prepare(
      SessionContext context, QueryParser parser, byte[] sql, int offset, int length) {
    PreparedQuery query;
    try {
      query = context.prepareQuery(parser, sql, offset, length);
    } catch (SqlException refusal) {
      MetadataStatement.requireRecognized(sql, offset, length, () -> refusal);
      return null;
    }
    return query == null || isMetadataQuery(query.databaseName(), sql, offset, length)
        ? null
        : query;
  }

  /** Throws if the statement names {@code information_schema} but is not a query of it. */
  private static boolean isMetadataQuery(
      @Nullable String databaseName, byte[] sql, int offset, int length) {
    if (!MetadataQuery.isInformationSchema(databaseName)) {
      return false;
    }
    MetadataStatement.requireRecognized(sql, offset, length, MetadataQuery::createAccessError);
    return true;
  }
}
