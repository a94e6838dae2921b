package io.schemalog.router.forwarding;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.identity.Lineages;
import io.schemalog.mysql.server.CharacterSet;
import io.schemalog.sql.ddl.ColumnRename;
import io.schemalog.sql.dml.DmlStatement;
import io.schemalog.sql.names.AliasRewriter;
import io.schemalog.sql.names.StoredNameCheck;
import io.schemalog.sql.parser.Token;
import io.schemalog.tracker.ClusterView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The columns of a statement's tables that have two names during {@code --keep-old-names}. The
 * statement is routed and merged under the old names, as if no shard had renamed them, and each
 * shard gets it with the names that it stores. See journal/column-aliases-on-mysql.md. Immutable.
 */
public record ColumnAliases(ForwardingParser parser, List<ColumnRename> renames) {
  private static final int MAX_CACHED_LENGTH = 4 << 20;

  /** {@code text} has one character for each byte. */
  private record Key(
      ColumnAliases aliases, Map<String, TableDefinition> definitions, String text) {}

  private static final Cache<Key, byte[]> SHARD_TEXTS =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_CACHED_LENGTH)
          .weigher((Key key, byte[] text) -> 256 + key.text.length() + text.length)
          .build();

  private record Restoration(
      TableDefinition definition, String table, List<ColumnRename> renames) {}

  private static final Cache<Restoration, TableDefinition> RESTORED_DEFINITIONS =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(10_000).build();

  /** A statement under the old names. */
  public record Statement(ForwardedSql sql, byte[] text) {}

  /** The latest result of {@link #useOldNames}, and what it depends on. */
  record Result(List<List<TableDefinition>> definitions, byte[] source, Statement statement) {}

  /** Returns whether {@link #useOldNames} has anything to do. */
  public static boolean arePresent(ForwardedSql sql, ClusterView view) {
    List<String> tables = sql.getTables();
    for (int index = 0; index < tables.size(); index++) {
      for (TableDefinition definition : view.listDefinitions(tables.get(index))) {
        if (definition.hasAliases()) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Returns {@code sql}, whose bytes are {@code text}, under the old names. One inside SET, DO or
   * CREATE stays as it is, and so needs the stored names.
   */
  public static Statement useOldNames(
      ForwardedSql sql, byte[] text, ClusterView view, String database) {
    List<List<TableDefinition>> definitions =
        sql.getTables().stream().map(view::listDefinitions).toList();
    Result cached = sql.withOldNames;
    if (cached == null
        || !cached.definitions.equals(definitions)
        || !Arrays.equals(cached.source, text)) {
      cached = new Result(definitions, text, createStatement(sql, text, definitions, database));
      sql.withOldNames = cached;
    }
    return cached.statement;
  }

  /** Returns {@code definition} of {@code table} as it would be without the renames. */
  public TableDefinition restoreOldNames(String table, TableDefinition definition) {
    return RESTORED_DEFINITIONS.get(
        new Restoration(definition, table, renames), _ -> undoRenames(table, definition));
  }

  public List<TableDefinition> restoreOldNames(String table, List<TableDefinition> versions) {
    return versions.stream().map(version -> restoreOldNames(table, version)).distinct().toList();
  }

  private TableDefinition undoRenames(String table, TableDefinition definition) {
    List<Column> columns = new ArrayList<>(definition.columns());
    for (ColumnRename rename : renames) {
      int ordinal = rename.table().equals(table) ? findOrdinal(definition, rename) : -1;
      if (ordinal >= 0) {
        columns.set(ordinal, columns.get(ordinal).withName(rename.oldName()).withAlias(null));
      }
    }
    return definition.withColumns(Lineages.deriveLineages(definition, columns, Set.of()));
  }

  /** Returns {@code text}, which has the old names, for a shard that has {@code definitions}. */
  public byte[] useStoredNames(byte[] text, Map<String, TableDefinition> definitions) {
    List<ColumnRename> applied = new ArrayList<>();
    for (ColumnRename rename : renames) {
      TableDefinition definition = definitions.get(rename.table());
      if (definition != null
          && findOrdinal(definition, rename) >= 0
          && definition.findColumn(rename.oldName()) == null) {
        applied.add(rename);
      }
    }
    if (applied.isEmpty()) {
      return text;
    }
    return SHARD_TEXTS.get(
        new Key(this, definitions, new String(text, ISO_8859_1)),
        _ ->
            rewriteNames(
                text,
                Stream.concat(applied.stream().map(ColumnRename::oldName), Stream.of("*", "TABLE")),
                table -> Stream.ofNullable(definitions.get(table)).toList()));
  }

  /** Throws error 1235 unless {@code sql} can go to MySQL as it is, whichever names are stored. */
  public static void checkStoredNames(ForwardedSql sql, boolean createsTable, ClusterView view) {
    List<String> tables = sql.getTables();
    checkStoredNames(
        sql,
        createsTable,
        listRenames(tables, tables.stream().map(view::listDefinitions).toList()));
  }

  /** Throws error 1235 if {@code CREATE TABLE ... LIKE table} would keep only one of two names. */
  public static void checkCopy(String table, ClusterView view) {
    List<ColumnRename> renames = listRenames(List.of(table), List.of(view.listDefinitions(table)));
    if (!renames.isEmpty()) {
      throw StoredNameCheck.createCopyRefusal(renames.getFirst());
    }
  }

  private static void checkStoredNames(
      ForwardedSql sql, boolean createsTable, List<ColumnRename> renames) {
    renames.forEach(
        rename -> StoredNameCheck.requireSameMeaning(sql.getStatement(), rename, createsTable));
  }

  private static List<ColumnRename> listRenames(
      List<String> tables, List<List<TableDefinition>> definitions) {
    return tables.stream()
        .flatMap(table ->
            definitions.get(tables.indexOf(table)).stream()
                .flatMap(definition -> ColumnRename.listAliased(table, definition).stream()))
        .distinct()
        .toList();
  }

  private static Statement createStatement(
      ForwardedSql sql, byte[] text, List<List<TableDefinition>> definitions, String database) {
    DmlStatement.Source source =
        (sql.instance == null ? sql : sql.instance.template()).getStatement().source();
    List<String> tables = sql.getTables();
    List<ColumnRename> renames = listRenames(tables, definitions);
    Token first = source.dialect().createLexer(new String(text, ISO_8859_1)).readToken();
    if (Stream.of("SET", "DO", "CREATE").anyMatch(first::matches)) {
      checkStoredNames(sql, first.matches("CREATE"), renames);
      return new Statement(sql, text);
    }
    ColumnAliases aliases =
        new ColumnAliases(
            new ForwardingParser(
                database,
                source.dialect(),
                CharacterSet.forName(source.dialect().characterSet()),
                source.foldsTableNames()),
            renames);
    byte[] rewritten =
        aliases.rewriteNames(
            text,
            Stream.concat(
                aliases.renames.stream().map(ColumnRename::newName), Stream.of("NATURAL")),
            table ->
                tables.contains(table)
                    ? aliases.restoreOldNames(table, definitions.get(tables.indexOf(table)))
                    : List.of());
    return new Statement(
        sql.withAliases(
            aliases,
            Arrays.equals(rewritten, text)
                ? null
                : aliases.parser.analyze(rewritten).getStatement()),
        rewritten);
  }

  /** Parses {@code text} only if it contains one of {@code words}. */
  private byte[] rewriteNames(
      byte[] text, Stream<String> words, Function<String, List<TableDefinition>> definitions) {
    String folded =
        parser.characterSet().decodeLeniently(text, 0, text.length).toLowerCase(Locale.ROOT);
    if (words.noneMatch(
        word -> word.contains("`") || folded.contains(word.toLowerCase(Locale.ROOT)))) {
      return text;
    }
    byte[] rewritten =
        AliasRewriter.rewriteNames(
            parser.analyze(text).getStatement(),
            text,
            renames,
            definitions,
            parser.characterSet()::encode);
    return rewritten == null ? text : rewritten;
  }

  /**
   * Returns -1 if the column has been dropped.
   *
   * @throws SqlException 9001 if other DDL has given one of the names to another column
   */
  private static int findOrdinal(TableDefinition definition, ColumnRename rename) {
    Column renamed = definition.findColumn(rename.newName());
    if (renamed == null) {
      return definition.findOrdinal(rename.oldName());
    }
    if (definition.findColumn(rename.oldName()) != null
        || Lineages.listNames(renamed).stream().noneMatch(rename.oldName()::equalsIgnoreCase)) {
      throw new SqlException(
          SqlError.SCHEMA_MISMATCH,
          "On some shards, '%s' and '%s' are the names of one column of table '%s', and on others they are not; complete or revert the rollout"
              .formatted(rename.oldName(), rename.newName(), rename.table()));
    }
    return definition.findOrdinal(rename.newName());
  }
}
