package io.schemalog.router.metadata;

import static io.schemalog.router.metadata.MetadataTable.Type.CASE_INSENSITIVE_TEXT;
import static io.schemalog.router.metadata.MetadataTable.Type.CASE_SENSITIVE_TEXT;
import static io.schemalog.router.metadata.MetadataTable.Type.DATETIME;
import static io.schemalog.router.metadata.MetadataTable.Type.INTEGER;
import static java.util.function.Predicate.not;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.ddl.render.ColumnDescription;
import io.schemalog.sql.parser.KnownCollations;
import io.schemalog.sql.parser.ReservedWords;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables of {@code information_schema} that have rows, with the columns of MySQL 8.4. */
final class CatalogTables {
  static final String SCHEMA_NAME = "information_schema";

  private static final String CATALOG_NAME = "def";

  private record SchemaRow(String name, Collation collation) {}

  private record TableRow(
      String schema, String name, TableDefinition definition, boolean differsBetweenShards) {}

  private record ColumnRow(TableRow table, int ordinal) {
    Column column() {
      return table.definition().columns().get(ordinal);
    }

    ColumnType type() {
      return column().type();
    }

    /** MySQL reports none for an ENUM or SET of bytes. */
    Optional<Collation> findCollation() {
      return Optional.ofNullable(type().collation()).filter(not(Collation.BINARY::equals));
    }

    ColumnDescription describe() {
      return ColumnDescription.describeColumn(column(), table.definition());
    }
  }

  private record IndexRow(TableRow table, IndexDefinition index) {}

  private record KeyPartRow(TableRow table, IndexDefinition index, int ordinal) {
    IndexDefinition.KeyPart part() {
      return index.parts().get(ordinal);
    }

    @Nullable Column column() {
      return table.definition().findColumnById(part().columnId());
    }

    boolean isNullable() {
      Column column = column();
      return column == null || column.nullable();
    }

    @Nullable String columnName() {
      Column column = column();
      return column == null ? null : column.name();
    }
  }

  static final List<MetadataTable<?>> ALL =
      List.of(
          defineSchemata(),
          defineTables(),
          defineColumns(),
          defineStatistics(),
          defineKeyColumnUsage(),
          defineTableConstraints(),
          defineCollations("COLLATION_CHARACTER_SET_APPLICABILITY"),
          defineCollations("COLLATIONS").withText("IS_DEFAULT", row -> isDefault(row) ? "Yes" : ""),
          MetadataTable.<Collation>of(
                  "CHARACTER_SETS",
                  (_, _) -> KnownCollations.listCollations().filter(CatalogTables::isDefault))
              .withText("CHARACTER_SET_NAME", Collation::charset)
              .withText("DEFAULT_COLLATE_NAME", Collation::name)
              .withInteger("MAXLEN", Collation::maxBytesPerCharacter),
          MetadataTable.<String>of("KEYWORDS", (_, _) -> ReservedWords.listWords().stream())
              .withText("WORD", word -> word)
              .withInteger("RESERVED", _ -> 1));

  private CatalogTables() {}

  private static MetadataTable<SchemaRow> defineSchemata() {
    return MetadataTable.<SchemaRow>of(
            "SCHEMATA",
            (tables, _) ->
                Stream.of(
                    new SchemaRow(SCHEMA_NAME, new Collation("utf8mb3_general_ci")),
                    new SchemaRow(
                        tables.getDatabaseName(), DdlRules.forCluster(1).databaseCollation())))
        .withExactText("CATALOG_NAME", _ -> CATALOG_NAME)
        .withExactText("SCHEMA_NAME", SchemaRow::name)
        .withText("DEFAULT_CHARACTER_SET_NAME", row -> row.collation().charset())
        .withText("DEFAULT_COLLATION_NAME", row -> row.collation().name())
        .withNulls(CASE_INSENSITIVE_TEXT, "SQL_PATH")
        .withExactText("DEFAULT_ENCRYPTION", _ -> "NO");
  }

  private static MetadataTable<Collation> defineCollations(String name) {
    return MetadataTable.<Collation>of(name, (_, _) -> KnownCollations.listCollations())
        .withText("COLLATION_NAME", Collation::name)
        .withText("CHARACTER_SET_NAME", Collation::charset);
  }

  private static boolean isDefault(Collation collation) {
    return KnownCollations.getDefaultCollation(collation.charset()).equals(collation);
  }

  private static MetadataTable<TableRow> defineTables() {
    return MetadataTable.<TableRow>of("TABLES", CatalogTables::listTables)
        .withExactText("TABLE_CATALOG", _ -> CATALOG_NAME)
        .withExactText("TABLE_SCHEMA", TableRow::schema)
        .withExactText("TABLE_NAME", TableRow::name)
        .withExactText("TABLE_TYPE", _ -> "BASE TABLE")
        .withText("ENGINE", _ -> "InnoDB")
        .withInteger("VERSION", _ -> 10)
        .withExactText("ROW_FORMAT", _ -> "Dynamic")
        .withNulls(INTEGER, "TABLE_ROWS AVG_ROW_LENGTH DATA_LENGTH MAX_DATA_LENGTH")
        .withNulls(INTEGER, "INDEX_LENGTH DATA_FREE AUTO_INCREMENT")
        .withNulls(DATETIME, "CREATE_TIME UPDATE_TIME CHECK_TIME")
        .withText("TABLE_COLLATION", row -> row.definition().collation().name())
        .withNulls(INTEGER, "CHECKSUM")
        .withText("CREATE_OPTIONS", row -> row.differsBetweenShards() ? "shards_differ" : "")
        .withText("TABLE_COMMENT", row -> row.definition().comment());
  }

  private static MetadataTable<ColumnRow> defineColumns() {
    return MetadataTable.<ColumnRow>of("COLUMNS", CatalogTables::listColumns)
        .withExactText("TABLE_CATALOG", _ -> CATALOG_NAME)
        .withExactText("TABLE_SCHEMA", row -> row.table().schema())
        .withExactText("TABLE_NAME", row -> row.table().name())
        .withText("COLUMN_NAME", row -> row.column().name())
        .withInteger("ORDINAL_POSITION", row -> row.ordinal() + 1)
        .withExactText("COLUMN_DEFAULT", row -> row.describe().defaultValue())
        .withText("IS_NULLABLE", row -> row.column().nullable() ? "YES" : "NO")
        .withExactText("DATA_TYPE", row -> row.type().kind().name().toLowerCase(Locale.ROOT))
        .withInteger("CHARACTER_MAXIMUM_LENGTH", row -> TypeMetrics.getCharacterLength(row.type()))
        .withInteger("CHARACTER_OCTET_LENGTH", row -> TypeMetrics.getOctetLength(row.type()))
        .withInteger("NUMERIC_PRECISION", row -> TypeMetrics.getNumericPrecision(row.type()))
        .withInteger("NUMERIC_SCALE", row -> TypeMetrics.getNumericScale(row.type()))
        .withInteger("DATETIME_PRECISION", row -> TypeMetrics.getDatetimePrecision(row.type()))
        .withText(
            "CHARACTER_SET_NAME", row -> row.findCollation().map(Collation::charset).orElse(null))
        .withText("COLLATION_NAME", row -> row.findCollation().map(Collation::name).orElse(null))
        .withExactText("COLUMN_TYPE", row -> row.type().toSql())
        .withExactText("COLUMN_KEY", row -> row.describe().key())
        .withText("EXTRA", row -> row.describe().extra())
        .withText("PRIVILEGES", _ -> "select,insert,update")
        .withExactText("COLUMN_COMMENT", row -> row.column().comment())
        .withExactText("GENERATION_EXPRESSION", _ -> "")
        .withNulls(INTEGER, "SRS_ID");
  }

  private static MetadataTable<KeyPartRow> defineStatistics() {
    return MetadataTable.<KeyPartRow>of("STATISTICS", CatalogTables::listKeyParts)
        .withExactText("TABLE_CATALOG", _ -> CATALOG_NAME)
        .withExactText("TABLE_SCHEMA", row -> row.table().schema())
        .withExactText("TABLE_NAME", row -> row.table().name())
        .withInteger("NON_UNIQUE", row -> row.index().isUnique() ? 0 : 1)
        .withExactText("INDEX_SCHEMA", row -> row.table().schema())
        .withText("INDEX_NAME", row -> row.index().name())
        .withInteger("SEQ_IN_INDEX", row -> row.ordinal() + 1)
        .withText("COLUMN_NAME", KeyPartRow::columnName)
        .withText("COLLATION", row -> row.part().descending() ? "D" : "A")
        .withNulls(INTEGER, "CARDINALITY")
        .withInteger(
            "SUB_PART", row -> row.part().prefixLength() == 0 ? null : row.part().prefixLength())
        .withNulls(CASE_INSENSITIVE_TEXT, "PACKED")
        .withText("NULLABLE", row -> row.isNullable() ? "YES" : "")
        .withExactText("INDEX_TYPE", _ -> "BTREE")
        .withText("COMMENT", _ -> "")
        .withExactText("INDEX_COMMENT", row -> row.index().comment())
        .withText("IS_VISIBLE", row -> row.index().visible() ? "YES" : "NO")
        .withExactText("EXPRESSION", row -> row.part().expression());
  }

  private static MetadataTable<KeyPartRow> defineKeyColumnUsage() {
    return MetadataTable.<KeyPartRow>of(
            "KEY_COLUMN_USAGE",
            (tables, name) -> listKeyParts(tables, name).filter(row -> row.index().isUnique()))
        .withExactText("CONSTRAINT_CATALOG", _ -> CATALOG_NAME)
        .withExactText("CONSTRAINT_SCHEMA", row -> row.table().schema())
        .withText("CONSTRAINT_NAME", row -> row.index().name())
        .withExactText("TABLE_CATALOG", _ -> CATALOG_NAME)
        .withExactText("TABLE_SCHEMA", row -> row.table().schema())
        .withExactText("TABLE_NAME", row -> row.table().name())
        .withText("COLUMN_NAME", KeyPartRow::columnName)
        .withInteger("ORDINAL_POSITION", row -> row.ordinal() + 1)
        .withNulls(INTEGER, "POSITION_IN_UNIQUE_CONSTRAINT")
        .withNulls(CASE_SENSITIVE_TEXT, "REFERENCED_TABLE_SCHEMA REFERENCED_TABLE_NAME")
        .withNulls(CASE_INSENSITIVE_TEXT, "REFERENCED_COLUMN_NAME");
  }

  private static MetadataTable<IndexRow> defineTableConstraints() {
    return MetadataTable.<IndexRow>of(
            "TABLE_CONSTRAINTS",
            (tables, name) -> listIndexes(tables, name).filter(row -> row.index().isUnique()))
        .withExactText("CONSTRAINT_CATALOG", _ -> CATALOG_NAME)
        .withExactText("CONSTRAINT_SCHEMA", row -> row.table().schema())
        .withText("CONSTRAINT_NAME", row -> row.index().name())
        .withExactText("TABLE_SCHEMA", row -> row.table().schema())
        .withExactText("TABLE_NAME", row -> row.table().name())
        .withExactText(
            "CONSTRAINT_TYPE",
            row -> row.index().kind() == IndexDefinition.Kind.PRIMARY ? "PRIMARY KEY" : "UNIQUE")
        .withExactText("ENFORCED", _ -> "YES");
  }

  private static Stream<TableRow> listTables(TableMirror tables, @Nullable String onlyName) {
    return tables
        .listTables(onlyName)
        .map(table ->
            new TableRow(
                tables.getDatabaseName(),
                table.name(),
                table.definition(),
                table.differsBetweenShards()));
  }

  private static Stream<ColumnRow> listColumns(TableMirror tables, @Nullable String name) {
    return listTables(tables, name)
        .flatMap(table ->
            IntStream.range(0, table.definition().columns().size())
                .mapToObj(ordinal -> new ColumnRow(table, ordinal)));
  }

  private static Stream<IndexRow> listIndexes(TableMirror tables, @Nullable String name) {
    return listTables(tables, name)
        .flatMap(table ->
            table.definition().indexes().stream().map(index -> new IndexRow(table, index)));
  }

  private static Stream<KeyPartRow> listKeyParts(TableMirror tables, @Nullable String name) {
    return listIndexes(tables, name)
        .flatMap(row ->
            IntStream.range(0, row.index().parts().size())
                .mapToObj(ordinal -> new KeyPartRow(row.table(), row.index(), ordinal)));
  }
}
