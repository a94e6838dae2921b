package io.schemalog.sql.routing;

import io.schemalog.sql.dml.Expression;
import io.schemalog.sql.dml.TableReference;
import io.schemalog.sql.parser.TableName;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A table reference with its columns. */
sealed interface Relation {
  /** What a column's name refers to. */
  sealed interface Origin {
    Origin ABSENT = new Absent();
    Origin UNKNOWN = new Unknown();

    /** The relation certainly has no such column. */
    record Absent() implements Origin {}

    /** A computed value, or a name that may refer to several things. */
    record Unknown() implements Origin {}

    /**
     * A column of a table, or NULL in its place.
     *
     * @param isDirect false if the value passes through a subquery, whose rows no outer condition
     *     confines
     */
    record Stored(TableUse use, String columnName, boolean isDirect) implements Origin {
      boolean isKey() {
        return use.isKeyName(columnName);
      }
    }

    /** A literal or a parameter of a select list. */
    record Constant(Expression value) implements Origin {}
  }

  /** A column of a query's result. Its name is null if MySQL derives it from the text. */
  record Output(@Nullable String name, Origin origin) {}

  Origin resolveColumn(@Nullable TableName qualifier, String name);

  /** Returns the columns of {@code qualifier.*} or {@code *}, or null if they are not known. */
  @Nullable List<Output> expandStar(@Nullable TableName qualifier);

  /** Returns the tables that are not inside a subquery. */
  Stream<TableUse> streamTables();

  private static boolean isNamed(@Nullable TableName qualifier, String alias) {
    return qualifier == null || qualifier.name().equals(alias);
  }

  /** A table. */
  record Base(TableUse use) implements Relation {
    @Override
    public Origin resolveColumn(@Nullable TableName qualifier, String name) {
      if (!isNamed(qualifier, use.alias)) {
        return Origin.ABSENT;
      }
      if (use.definition.findColumn(name) != null) {
        return new Origin.Stored(use, name, true);
      }
      // MySQL has this name for an integer key, and compares other letters in its own collation.
      return name.equalsIgnoreCase("_rowid")
              || !isAscii(name)
              || !use.definition.columns().stream().allMatch(column -> isAscii(column.name()))
          ? Origin.UNKNOWN
          : Origin.ABSENT;
    }

    private static boolean isAscii(String name) {
      return name.chars().allMatch(character -> character < 0x80);
    }

    @Override
    public List<Output> expandStar(@Nullable TableName qualifier) {
      return use.definition.columns().stream()
          .filter(column -> isNamed(qualifier, use.alias) && !column.invisible())
          .map(column -> new Output(column.name(), new Origin.Stored(use, column.name(), true)))
          .toList();
    }

    @Override
    public Stream<TableUse> streamTables() {
      return Stream.of(use);
    }
  }

  /** A subquery or a table function. {@code columns} is null if they are not known. */
  record Derived(String alias, @Nullable List<Output> columns) implements Relation {
    @Override
    public Origin resolveColumn(@Nullable TableName qualifier, String name) {
      if (!isNamed(qualifier, alias)) {
        return Origin.ABSENT;
      }
      if (columns == null || (qualifier != null && qualifier.database() != null)) {
        return Origin.UNKNOWN;
      }
      for (Output column : columns) {
        if (name.equalsIgnoreCase(column.name())) {
          return column.origin();
        }
      }
      return columns.stream()
                  .allMatch(column -> column.name() != null && Base.isAscii(column.name()))
              && Base.isAscii(name)
          ? Origin.ABSENT
          : Origin.UNKNOWN;
    }

    @Override
    public @Nullable List<Output> expandStar(@Nullable TableName qualifier) {
      return isNamed(qualifier, alias) ? columns : List.of();
    }

    @Override
    public Stream<TableUse> streamTables() {
      return Stream.empty();
    }
  }

  /** A join. */
  record Joined(TableReference.Join syntax, Relation left, Relation right) implements Relation {
    @Override
    public Origin resolveColumn(@Nullable TableName qualifier, String name) {
      Origin first = left.resolveColumn(qualifier, name);
      Origin second = right.resolveColumn(qualifier, name);
      if (first.equals(Origin.ABSENT) || second.equals(Origin.ABSENT)) {
        return first.equals(Origin.ABSENT) ? second : first;
      }
      if (qualifier == null && isCommonColumn(name)) {
        return syntax.kind() == TableReference.JoinKind.RIGHT ? second : first;
      }
      return Origin.UNKNOWN;
    }

    /** A natural join compares only visible columns, and is left to the explicit conditions. */
    private boolean isCommonColumn(String name) {
      return syntax.usingColumns().stream().anyMatch(name::equalsIgnoreCase);
    }

    @Override
    public @Nullable List<Output> expandStar(@Nullable TableName qualifier) {
      List<Output> first = left.expandStar(qualifier);
      List<Output> second = right.expandStar(qualifier);
      boolean mergesColumns = syntax.isNatural() || !syntax.usingColumns().isEmpty();
      return first == null || second == null || (qualifier == null && mergesColumns)
          ? null
          : Stream.concat(first.stream(), second.stream()).toList();
    }

    @Override
    public Stream<TableUse> streamTables() {
      return Stream.concat(left.streamTables(), right.streamTables());
    }
  }
}
