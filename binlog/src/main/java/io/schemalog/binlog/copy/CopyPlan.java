package io.schemalog.binlog.copy;

import static io.schemalog.sql.ddl.render.SqlText.quoteIdentifier;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.value.TypeConversion;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * How the rows of a table map to those of its copy. Columns are matched by id.
 *
 * @param sql the {@code ALTER TABLE}, which changes {@code source} into {@code target}
 * @param lossConditions a row of {@code table} that satisfies one must fail the copy
 */
public record CopyPlan(
    String sql,
    String table,
    String newName,
    TableDefinition source,
    TableDefinition target,
    List<String> lossConditions) {
  /** One column before and after the statement. */
  record ColumnPair(Column source, Column target) {
    /** Returns the value in {@code row} of the source, in a form that can use the copy's index. */
    private String formatKeyValue(String row) {
      String value = row + "." + quoteIdentifier(source.name());
      Collation collation = target.type().collation();
      return collation == null || collation.equals(source.type().collation())
          ? value
          : "CONVERT(%s USING %s) COLLATE %s"
              .formatted(value, collation.charset(), collation.name());
    }

    /** Compares bytes or characters, whatever the collations are. */
    private String formatEquality(String row, String copiedRow) {
      String before = row + "." + quoteIdentifier(source.name());
      String after = copiedRow + "." + quoteIdentifier(target.name());
      String format = "%s";
      if (source.type().equals(target.type())) {
        format = source.type().collation() == null ? "%s" : "CAST(%s AS BINARY)";
      } else if (target.type().kind() == TypeKind.JSON) {
        format = "CAST(%s AS JSON)";
      } else if (isText(source) && isText(target)) {
        format = "CAST(CONVERT(%s USING utf8mb4) AS BINARY)";
      }
      String equality = format.formatted(before) + " <=> " + format.formatted(after);
      return source.type().kind() == TypeKind.SET
              && target.type().kind() == TypeKind.SET
              && !source.type().equals(target.type())
          ? "(%s OR %s)".formatted(equality, formatMemberEquality(before, after))
          : equality;
    }

    /** The text of a SET has its members in the order of the type's labels. */
    private String formatMemberEquality(String before, String after) {
      List<String> labels = source.type().labels();
      return IntStream.range(0, labels.size())
          .mapToObj(index -> {
            int newIndex = target.type().labels().indexOf(labels.get(index));
            return "(%s >> %d & 1) = %s"
                .formatted(
                    before,
                    index,
                    newIndex < 0 ? "0" : "(%s >> %d & 1)".formatted(after, newIndex));
          })
          .collect(
              joining(
                  " AND ", "(BIT_COUNT(%s) = BIT_COUNT(%s) AND ".formatted(before, after), ")"));
    }

    private boolean keepsEveryValue() {
      return TypeConversion.isWidening(source.type(), target.type())
          && (target.nullable() || !source.nullable())
          && (source.autoIncrement() || !target.autoIncrement());
    }

    private static boolean isText(Column column) {
      return column.type().collation() != null || column.type().kind() == TypeKind.JSON;
    }
  }

  /** Returns the columns whose values are written to the copy. */
  List<ColumnPair> listCopiedColumns() {
    return streamPairs().filter(pair -> pair.target().generation() == null).toList();
  }

  /** Returns the new columns that get their defaults. */
  List<Column> listAddedColumns() {
    return target.columns().stream()
        .filter(column -> column.generation() == null && source.findColumnById(column.id()) == null)
        .toList();
  }

  /** Returns the quoted columns of the source's primary key. */
  List<String> listSourceKey() {
    return requireNonNull(source.findPrimaryKey()).parts().stream()
        .map(part -> quoteIdentifier(requireNonNull(source.findColumnById(part.columnId())).name()))
        .toList();
  }

  /** Returns the columns of the copy's primary key. */
  List<ColumnPair> listTargetKey() {
    return requireNonNull(target.findPrimaryKey()).parts().stream()
        .flatMap(part -> streamPairs().filter(pair -> pair.target().id() == part.columnId()))
        .toList();
  }

  /** Returns whether a write that MySQL accepts in the copy can still lose a value there. */
  boolean mayChangeValues() {
    return !lossConditions.isEmpty()
        || !listCopiedColumns().stream().allMatch(ColumnPair::keepsEveryValue);
  }

  String formatTargetColumns() {
    return listCopiedColumns().stream()
        .map(pair -> quoteIdentifier(pair.target().name()))
        .collect(joining(", "));
  }

  /** Returns the values for {@link #formatTargetColumns}, each after {@code prefix}. */
  String formatSourceColumns(String prefix) {
    return listCopiedColumns().stream()
        .map(pair -> prefix + quoteIdentifier(pair.source().name()))
        .collect(joining(", "));
  }

  /** Returns the condition that {@code copiedRow} has the key of the source's {@code row}. */
  String formatKeyMatch(String row, String copiedRow) {
    return listTargetKey().stream()
        .map(pair ->
            "%s.%s = %s"
                .formatted(
                    copiedRow, quoteIdentifier(pair.target().name()), pair.formatKeyValue(row)))
        .collect(joining(" AND "));
  }

  /**
   * Returns the condition that the source's row {@code original} is not intact in {@code shadow},
   * which is read with the {@code lockClause}.
   */
  public String formatMismatch(String shadow, String lockClause) {
    String equality =
        listComparedColumns().stream()
            .map(pair -> pair.formatEquality("original", "copied"))
            .collect(joining(" AND "));
    return Stream.concat(
            Stream.of(
                "(SELECT %s FROM %s AS copied WHERE %s LIMIT 1%s) IS NOT TRUE"
                    .formatted(equality, shadow, formatKeyMatch("original", "copied"), lockClause)),
            lossConditions.stream())
        .collect(joining(" OR ", "(", ")"));
  }

  /** Returns the columns whose values must be equal in the copy. */
  List<ColumnPair> listComparedColumns() {
    return streamPairs()
        .filter(pair -> pair.target().generation() == null || isEquallyStored(pair))
        .toList();
  }

  /**
   * Returns the expression for the first of {@link #listComparedColumns} that differs between the
   * rows {@code original} and {@code copied}. It counts from 1, and is 0 if none does.
   */
  String formatChangedOrdinal() {
    return listComparedColumns().stream()
        .map(pair -> "(%s) IS TRUE".formatted(pair.formatEquality("original", "copied")))
        .collect(joining(", ", "FIELD(FALSE, ", ")"));
  }

  /** Readers keep such a column's values, which the copy computes again in another session. */
  private static boolean isEquallyStored(ColumnPair pair) {
    String generation = pair.source().generation();
    return generation != null
        && generation.endsWith("STORED")
        && generation.equals(pair.target().generation())
        && pair.source().type().equals(pair.target().type());
  }

  private Stream<ColumnPair> streamPairs() {
    return target.columns().stream()
        .flatMap(column ->
            Stream.ofNullable(source.findColumnById(column.id()))
                .map(old -> new ColumnPair(old, column)));
  }
}
