package io.schemalog.binlog.translate;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.binlog.schema.FirstDefinitions;
import io.schemalog.binlog.source.MysqlConnector;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnDefault;
import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.catalog.identity.TableEquivalence;
import io.schemalog.sql.ddl.render.ColumnDescription;
import io.schemalog.sql.ddl.render.CreateTableText;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Compares a history's current tables with MySQL's {@code information_schema}. */
final class SchemaOracle {
  private static final List<String> QUERIES =
      List.of(
          """
          SELECT table_name, table_collation, table_comment, UPPER(engine)
          FROM information_schema.tables WHERE table_schema = 'orders' AND table_type = 'BASE TABLE'
          """,
          """
          SELECT table_name, ROW_NUMBER() OVER (PARTITION BY table_name ORDER BY ordinal_position),
            column_name, column_type, collation_name, is_nullable,
            IF(data_type = 'timestamp', LEFT(column_default, 4), column_default),
            IF(column_default IS NULL, TRIM(REPLACE(extra, 'DEFAULT_GENERATED', '')), extra),
            column_comment, srs_id
          FROM information_schema.columns JOIN information_schema.tables USING (table_schema, table_name)
          WHERE table_schema = 'orders' AND table_type = 'BASE TABLE'
          """,
          """
          SELECT table_name, index_name, seq_in_index, column_name, IF(index_type = 'SPATIAL', NULL, sub_part),
            IF(index_type IN ('SPATIAL', 'FULLTEXT'), index_type, IF(non_unique, 'NON_UNIQUE', 'UNIQUE')),
            IF(collation = 'D', 'DESC', ''), is_visible, index_comment
          FROM information_schema.statistics WHERE table_schema = 'orders'
          """,
          """
          SELECT table_name, constraint_name, enforced FROM information_schema.table_constraints
          WHERE table_schema = 'orders' AND constraint_type = 'CHECK'
          """,
          """
          SELECT k.table_name, k.constraint_name, CONCAT('FOREIGN KEY (`',
            GROUP_CONCAT(column_name ORDER BY ordinal_position SEPARATOR '`, `'), '`) REFERENCES `',
            IF(referenced_table_schema = 'orders', '', CONCAT(referenced_table_schema, '`.`')),
            k.referenced_table_name, '` (`',
            GROUP_CONCAT(referenced_column_name ORDER BY ordinal_position SEPARATOR '`, `'), '`)',
            IF(delete_rule IN ('CASCADE', 'SET NULL'), CONCAT(' ON DELETE ', delete_rule), ''),
            IF(update_rule IN ('CASCADE', 'SET NULL'), CONCAT(' ON UPDATE ', update_rule), ''))
          FROM information_schema.key_column_usage k JOIN information_schema.referential_constraints
            USING (constraint_schema, constraint_name, table_name)
          WHERE constraint_schema = 'orders' AND k.referenced_table_name IS NOT NULL
          GROUP BY k.table_name, k.constraint_name
          """);

  private SchemaOracle() {}

  /**
   * Also checks that a shard which attaches now would show no drift. That covers TIMESTAMP
   * defaults, which {@code information_schema} has in the time zone of the last session that
   * altered the table.
   */
  static void checkHistory(MysqlConnector mysql, SchemaHistory history) throws Exception {
    List<String> expected = new ArrayList<>();
    List<List<String>> omittedDefaults;
    try (MysqlSession session = new MysqlSession(mysql)) {
      // After CREATE TABLE ... SELECT, only SHOW CREATE TABLE has the default of a TEXT column.
      omittedDefaults =
          session.queryRows(
              "SELECT table_name, column_name FROM information_schema.columns WHERE table_schema = 'orders' AND data_type REGEXP 'text|blob' AND column_default IS NULL AND extra LIKE 'DEFAULT_GENERATED%'");
      for (List<String> names : omittedDefaults) {
        checkShownDefault(
            session, names.getFirst(), history.catalog().find(names.getFirst()), names.getLast());
      }
      for (String query : QUERIES) {
        session.queryRows(query).forEach(row -> expected.add(String.join("|", row)));
      }
    }
    List<String> actual = new ArrayList<>();
    history
        .catalog()
        .forEach((name, definition) -> describeTable(name, definition, omittedDefaults, actual));
    assertThat(actual.stream().filter(line -> !expected.contains(line)).sorted().toList())
        .isEqualTo(expected.stream().filter(line -> !actual.contains(line)).sorted().toList());
    for (TableChange change : FirstDefinitions.read(mysql, "orders", history).change().tables()) {
      TableDefinition shown = ((TableChange.Create) change).definition();
      TableDefinition tracked = history.catalog().find(change.name());
      assertThat(TableEquivalence.areEquivalent(tracked, shown))
          .as(
              "tracked %s\nshown %s",
              CreateTableText.format(change.name(), tracked),
              CreateTableText.format(change.name(), shown))
          .isTrue();
    }
  }

  /** Compares MySQL's text itself, so that a defect of the parser cannot affect both sides. */
  private static void checkShownDefault(
      MysqlSession session, String table, TableDefinition definition, String column)
      throws SQLException {
    String shownSql =
        session.queryRows("SHOW CREATE TABLE orders.`" + table + "`").getFirst().get(1);
    Matcher shown =
        Pattern.compile("(?m)^  `" + Pattern.quote(column) + "` .*? DEFAULT \\((.*)\\)")
            .matcher(shownSql);
    String tracked =
        ColumnDescription.describeColumn(definition.findColumn(column), definition).defaultValue();
    // information_schema's form has one more level of backslashes.
    assertThat(tracked == null ? null : tracked.replaceAll("\\\\(.)", "$1"))
        .as("default of %s.%s", table, column)
        .isEqualTo(shown.find() ? shown.group(1) : null);
  }

  private static void describeTable(
      String table,
      TableDefinition definition,
      List<List<String>> omittedDefaults,
      List<String> lines) {
    String engine = "INNODB";
    for (Constraint constraint : definition.constraints()) {
      switch (constraint.kind()) {
        case ENGINE -> engine = constraint.sql().substring("ENGINE=".length());
        case FOREIGN_KEY -> lines.add(join(table, constraint.name(), constraint.sql()));
        case CHECK ->
            lines.add(
                join(table, constraint.name(), constraint.sql().endsWith(")") ? "YES" : "NO"));
      }
    }
    lines.add(join(table, definition.collation().name(), definition.comment(), engine));
    int position = 0;
    for (Column column : definition.columns()) {
      ColumnDescription shown =
          ColumnDescription.describeColumn(
              omittedDefaults.contains(List.of(table, column.name()))
                  ? column.withDefault(ColumnDefault.NONE)
                  : column,
              definition);
      boolean hasSrid = column.type().kind() == TypeKind.SPATIAL && column.type().length() > 0;
      lines.add(
          join(
              table,
              ++position,
              shown.field(),
              shown.type(),
              shown.collation(),
              shown.nullable(),
              column.type().kind() == TypeKind.TIMESTAMP && shown.defaultValue() != null
                  ? shown.defaultValue().substring(0, 4)
                  : shown.defaultValue(),
              shown.extra(),
              shown.comment(),
              hasSrid ? column.type().length() - 1 : null));
    }
    for (IndexDefinition index : definition.indexes()) {
      position = 0;
      for (IndexDefinition.KeyPart part : index.parts()) {
        Column column = definition.findColumnById(part.columnId());
        lines.add(
            join(
                table,
                index.name(),
                ++position,
                column == null ? null : column.name(),
                part.prefixLength() == 0 ? null : part.prefixLength(),
                index.isUnique() ? "UNIQUE" : index.kind(),
                part.descending() ? "DESC" : "",
                index.visible() ? "YES" : "NO",
                index.comment()));
      }
    }
  }

  /** {@code information_schema} is in utf8mb3, which has no supplementary characters. */
  private static String join(Object... fields) {
    return Stream.of(fields)
        .map(field -> Objects.toString(field, ""))
        .collect(Collectors.joining("|"))
        .replaceAll("[^\\x{0}-\\x{FFFF}]", "?");
  }
}
