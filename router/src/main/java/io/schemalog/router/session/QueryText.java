package io.schemalog.router.session;

import io.schemalog.catalog.SqlException;
import io.schemalog.router.metadata.MetadataQuery;
import io.schemalog.router.session.local.SessionVariables;
import io.schemalog.sql.query.PreparedQuery;
import io.schemalog.sql.query.Query;
import io.schemalog.sql.query.QueryParser;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A statement, parsed on the thread that owns the given parser. It is a {@code query} on a table,
 * one for the {@code metadata} engine, or neither.
 */
record QueryText<Q>(@Nullable Q query, @Nullable MetadataQuery metadata) {
  static QueryText<Query> parse(
      QueryParser parser, byte[] sql, int offset, int length, SessionVariables variables) {
    Query query;
    try {
      query =
          parser.parse(
              sql, offset, length, variables.getCollation(), variables.allowsDivisionByZero());
    } catch (SqlException refusal) {
      return requireMetadataQuery(sql, offset, length, () -> refusal);
    }
    return classifyQuery(
        query, query == null ? null : query.getDatabaseName(), sql, offset, length);
  }

  static QueryText<PreparedQuery> prepare(
      SessionContext context, QueryParser parser, byte[] sql, int offset, int length) {
    PreparedQuery query;
    try {
      query = context.prepareQuery(parser, sql, offset, length);
    } catch (SqlException refusal) {
      return requireMetadataQuery(sql, offset, length, () -> refusal);
    }
    return classifyQuery(query, query == null ? null : query.databaseName(), sql, offset, length);
  }

  /** Throws if the statement names {@code information_schema} but is not a query of it. */
  private static <Q> QueryText<Q> classifyQuery(
      @Nullable Q query, @Nullable String databaseName, byte[] sql, int offset, int length) {
    return MetadataQuery.isInformationSchema(databaseName)
        ? requireMetadataQuery(sql, offset, length, MetadataQuery::createAccessError)
        : new QueryText<>(query, query == null ? MetadataQuery.parse(sql, offset, length) : null);
  }

  private static <Q> QueryText<Q> requireMetadataQuery(
      byte[] sql, int offset, int length, Supplier<SqlException> error) {
    MetadataQuery metadata = MetadataQuery.parse(sql, offset, length);
    if (metadata == null) {
      throw error.get();
    }
    return new QueryText<>(null, metadata);
  }
}
