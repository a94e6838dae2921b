package io.schemalog.router.metadata;

import java.util.List;
import java.util.stream.Stream;

/** All tables of {@code information_schema}. */
final class MetadataSchema {
  static final List<MetadataTable<?>> TABLES =
      Stream.concat(CatalogTables.ALL.stream(), EmptyTables.ALL.stream()).toList();

  private MetadataSchema() {}
}
