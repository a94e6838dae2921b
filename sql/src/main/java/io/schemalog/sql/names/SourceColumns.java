package io.schemalog.sql.names;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.sql.ddl.ColumnRename;
import io.schemalog.sql.dml.Expression;
import io.schemalog.sql.dml.Query;
import io.schemalog.sql.dml.TableReference;
import io.schemalog.sql.parser.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The columns of a statement's sources, of which those in {@code renames} have both names.
 *
 * @param definitions returns the possible definitions of a table, or none if they are not known
 */
record SourceColumns(
    Function<String, List<TableDefinition>> definitions, List<ColumnRename> renames) {
  /** Whether a source has a column of some name. */
  enum Presence {
    ABSENT,
    PRESENT,
    UNKNOWN
  }

  /** One column of {@code *}, which the client sees as {@code label}. */
  record Output(Source.Named source, String name, String label) {}

  @Nullable ColumnRename findRename(Source.Named source, String name) {
    return switch (source) {
      case Source.Table table ->
          renames.stream()
              .filter(rename ->
                  rename.table().equals(table.name())
                      && (rename.oldName().equalsIgnoreCase(name)
                          || rename.newName().equalsIgnoreCase(name)))
              .findFirst()
              .orElse(null);
      case Source.Derived derived -> findRenameBehindStar(derived, name);
    };
  }

  /** Returns the rename to {@code newName} of a column that a {@code *} gives {@code derived}. */
  private @Nullable ColumnRename findRenameBehindStar(Source.Derived derived, String newName) {
    Source.Block block = derived.block();
    if (block == null
        || !derived.columnNames().isEmpty()
        || renames.stream().noneMatch(rename -> rename.newName().equalsIgnoreCase(newName))) {
      return null;
    }
    List<String> labels = listLabels(derived, /* needsAll= */ false);
    if (labels == null || labels.stream().anyMatch(newName::equalsIgnoreCase)) {
      return null;
    }
    for (Query.Item item : block.items()) {
      for (Source.Named leaf : NameWalk.listLeaves(block.from())) {
        ColumnRename rename =
            item.value() instanceof Expression.Star(TableName qualifier)
                    && (qualifier == null || qualifier.name().equals(leaf.alias()))
                ? findRename(leaf, newName)
                : null;
        if (rename != null && labels.stream().anyMatch(rename.oldName()::equalsIgnoreCase)) {
          return rename;
        }
      }
    }
    return null;
  }

  /** Returns the name under which the definitions have the column of {@code rename}. */
  String getStoredName(ColumnRename rename) {
    return definitions.apply(rename.table()).stream()
            .anyMatch(definition -> definition.findColumn(rename.newName()) != null)
        ? rename.newName()
        : rename.oldName();
  }

  /** Returns whether {@code *} shows a column of {@code source} under another than its name. */
  boolean hasRelabelledColumn(Source.Named source) {
    return renames.stream()
        .anyMatch(rename ->
            findRename(source, rename.oldName()) != null
                && !getStoredName(rename).equals(rename.oldName()));
  }

  Presence findColumn(Source.Named source, String name) {
    if (source instanceof Source.Table table) {
      List<TableDefinition> versions = definitions.apply(table.name());
      return findRename(source, name) != null
              || versions.stream().anyMatch(version -> version.findColumn(name) != null)
          ? Presence.PRESENT
          : versions.isEmpty() ? Presence.UNKNOWN : Presence.ABSENT;
    }
    List<String> labels = listLabels((Source.Derived) source, /* needsAll= */ false);
    if (labels == null) {
      return Presence.UNKNOWN;
    }
    return labels.stream().anyMatch(name::equalsIgnoreCase) || findRename(source, name) != null
        ? Presence.PRESENT
        : Presence.ABSENT;
  }

  /** Returns the columns of {@code *} over {@code source}, or null if they are not known. */
  @Nullable List<Output> listOutputs(Source source) {
    return switch (source) {
      case Source.Table table -> {
        List<TableDefinition> versions = definitions.apply(table.name());
        yield versions.isEmpty()
            ? null
            : versions.getFirst().columns().stream()
                .filter(column -> !column.invisible())
                .map(Column::name)
                .map(name -> {
                  ColumnRename rename = findRename(table, name);
                  return new Output(table, name, rename == null ? name : rename.oldName());
                })
                .toList();
      }
      case Source.Derived derived -> {
        List<String> labels = listLabels(derived, /* needsAll= */ true);
        yield labels == null
            ? null
            : labels.stream().map(label -> new Output(derived, label, label)).toList();
      }
      case Source.Joined joined -> listOutputs(joined);
    };
  }

  /** The columns of USING come first, from the operand that keeps its rows. */
  private @Nullable List<Output> listOutputs(Source.Joined join) {
    List<String> common = join.syntax().usingColumns();
    boolean isSwapped = !common.isEmpty() && join.syntax().kind() == TableReference.JoinKind.RIGHT;
    List<Output> first = listOutputs(isSwapped ? join.right() : join.left());
    List<Output> second = listOutputs(isSwapped ? join.left() : join.right());
    if (first == null || second == null || join.syntax().isNatural()) {
      return null;
    }
    List<Output> outputs = new ArrayList<>();
    first.stream().filter(output -> isAmong(output, common)).forEach(outputs::add);
    if (outputs.size() != common.size()) {
      return null;
    }
    first.stream().filter(output -> !isAmong(output, common)).forEach(outputs::add);
    second.stream().filter(output -> !isAmong(output, common)).forEach(outputs::add);
    return outputs;
  }

  private static boolean isAmong(Output output, List<String> names) {
    return names.stream().anyMatch(output.name::equalsIgnoreCase);
  }

  /** Without {@code needsAll}, it omits the labels that are the text of an expression. */
  private @Nullable List<String> listLabels(Source.Derived derived, boolean needsAll) {
    Source.Block block = derived.block();
    if (!derived.columnNames().isEmpty() || block == null) {
      return derived.columnNames().isEmpty() ? null : derived.columnNames();
    }
    List<String> labels = new ArrayList<>();
    for (Query.Item item : block.items()) {
      String label = findLabel(item);
      if (item.value() instanceof Expression.Star(TableName qualifier)) {
        for (Source.Named leaf : NameWalk.listLeaves(block.from())) {
          List<Output> outputs = listOutputs(leaf);
          if (outputs == null || (needsAll && block.from() instanceof Source.Joined)) {
            return null;
          } else if (qualifier == null || qualifier.name().equals(leaf.alias())) {
            outputs.forEach(output -> labels.add(output.label));
          }
        }
      } else if (label != null) {
        labels.add(label);
      } else if (needsAll) {
        return null;
      }
    }
    return labels;
  }

  /** Returns null if the label of {@code item} is its text. */
  static @Nullable String findLabel(Query.Item item) {
    return switch (NameWalk.unwrapName(item.value())) {
      case Expression _ when item.alias() != null -> item.alias();
      case Expression.ColumnReference column -> column.name();
      case Expression.Literal(String text) -> text;
      default -> null;
    };
  }
}
