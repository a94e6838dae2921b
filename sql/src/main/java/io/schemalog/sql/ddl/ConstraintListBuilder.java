package io.schemalog.sql.ddl;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.Constraint.Kind;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.sql.ddl.syntax.ForeignKeySpec;
import io.schemalog.sql.ddl.syntax.TableClause;
import io.schemalog.sql.ddl.syntax.TableClause.AddCheck;
import io.schemalog.sql.ddl.syntax.TableClause.AddForeignKey;
import io.schemalog.sql.ddl.syntax.TableClause.DropConstraint;
import io.schemalog.sql.ddl.syntax.TableClause.EnforceCheck;
import io.schemalog.sql.ddl.syntax.TableClause.SetEngine;
import io.schemalog.sql.parser.SqlLexer;
import io.schemalog.sql.parser.Token;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Applies the foreign key, check and engine clauses of one statement, given its new columns.
 * Confined to one thread.
 */
public final class ConstraintListBuilder {
  private static final String NOT_ENFORCED = " NOT ENFORCED";

  private final String table;
  private final DdlRules rules;
  private final TableDefinition old;
  private final List<Column> columns;
  private final List<Constraint> constraints;

  ConstraintListBuilder(String table, TableDefinition old, List<Column> columns, DdlRules rules) {
    this.table = table;
    this.rules = rules;
    this.old = old;
    this.columns = columns;
    this.constraints = new ArrayList<>(old.constraints());
  }

  List<Constraint> buildConstraints(List<TableClause> clauses) {
    for (TableClause clause : clauses) {
      if (clause instanceof DropConstraint drop) {
        constraints.removeIf(constraint ->
            constraint.name().equalsIgnoreCase(drop.name())
                && (drop.kind() == null || drop.kind() == constraint.kind()));
      } else if (clause instanceof SetEngine option) {
        setEngine(option.engine().toUpperCase(Locale.ROOT));
      }
    }
    constraints.removeIf(this::checksOnlyDroppedColumn);
    constraints.replaceAll(
        constraint -> mapForeignKey(constraint, key -> withColumns(key, this::findNewName)));
    // MySQL numbers foreign keys after those that the table had, and checks after those it keeps.
    int foreignKeyNumber = findMaxNumber(old.constraints(), Kind.FOREIGN_KEY);
    int checkNumber = findMaxNumber(constraints, Kind.CHECK);
    // Other engines read a foreign key and ignore it.
    boolean isInnoDb = constraints.stream().noneMatch(other -> other.kind() == Kind.ENGINE);
    for (TableClause clause : clauses) {
      if (clause instanceof AddForeignKey add && isInnoDb) {
        String name =
            add.name() != null
                ? add.name()
                : getPrefix(table, Kind.FOREIGN_KEY) + ++foreignKeyNumber;
        String sql = withColumns(add.key(), this::spellName).toSql();
        constraints.add(new Constraint(name, Kind.FOREIGN_KEY, sql));
      } else if (clause instanceof AddCheck add) {
        String name =
            add.name() != null ? add.name() : getPrefix(table, Kind.CHECK) + ++checkNumber;
        constraints.add(createCheck(name, "CHECK (" + add.expression() + ")", add.isEnforced()));
      }
    }
    for (TableClause clause : clauses) {
      if (clause instanceof EnforceCheck enforce) {
        constraints.replaceAll(check ->
            check.kind() == Kind.CHECK && check.name().equalsIgnoreCase(enforce.name())
                ? createCheck(check.name(), check.sql(), enforce.isEnforced())
                : check);
      }
    }
    return sortConstraints(constraints.stream());
  }

  /** Returns the definition after {@code RENAME TABLE}, which also renames generated names. */
  static TableDefinition renameTable(TableDefinition definition, String from, String to) {
    return definition.withConstraints(
        sortConstraints(
            definition.constraints().stream()
                .map(constraint ->
                    constraint.name().startsWith(getPrefix(from, constraint.kind()))
                        ? new Constraint(
                            to + constraint.name().substring(from.length()),
                            constraint.kind(),
                            constraint.sql())
                        : constraint)));
  }

  /** Returns the definition for {@code CREATE TABLE table LIKE}, which copies no foreign key. */
  static TableDefinition copyTable(TableDefinition source, String table) {
    List<Constraint> copies = new ArrayList<>();
    for (Constraint constraint : source.constraints()) {
      if (constraint.kind() == Kind.CHECK) {
        String name = getPrefix(table, Kind.CHECK) + (copies.size() + 1);
        copies.add(new Constraint(name, Kind.CHECK, constraint.sql()));
      } else if (constraint.kind() == Kind.ENGINE) {
        copies.add(constraint);
      }
    }
    return source.withConstraints(sortConstraints(copies.stream()));
  }

  /** Applies {@code mapper} if {@code constraint} is a foreign key. */
  public static Constraint mapForeignKey(
      Constraint constraint, UnaryOperator<ForeignKeySpec> mapper) {
    return constraint.kind() != Kind.FOREIGN_KEY
        ? constraint
        : new Constraint(
            constraint.name(),
            Kind.FOREIGN_KEY,
            mapper.apply(ForeignKeySpec.parse(constraint.sql())).toSql());
  }

  private void setEngine(String engine) {
    String name =
        switch (engine) {
          case "INNOBASE" -> "INNODB";
          case "HEAP" -> "MEMORY";
          case "MERGE" -> "MRG_MYISAM";
          default -> engine;
        };
    LoggedSession session = rules.session();
    if (!name.equals("INNODB") && session != null && !session.server().hasEngine(name)) {
      return;
    }
    constraints.removeIf(constraint -> constraint.kind() == Kind.ENGINE);
    if (!name.equals("INNODB")) {
      constraints.add(new Constraint("", Kind.ENGINE, "ENGINE=" + name));
    }
  }

  /** MySQL drops a check together with the only column that it reads. */
  private boolean checksOnlyDroppedColumn(Constraint constraint) {
    Set<Column> checked = new HashSet<>();
    SqlLexer lexer = new SqlLexer(constraint.sql());
    for (Token token = lexer.readToken();
        token.kind() != Token.Kind.END;
        token = lexer.readToken()) {
      Column column = old.findColumn(token.value());
      if (column != null && token.kind() == Token.Kind.QUOTED_IDENTIFIER) {
        checked.add(column);
      }
    }
    return constraint.kind() == Kind.CHECK
        && checked.size() == 1
        && columns.stream().noneMatch(column -> column.id() == checked.iterator().next().id());
  }

  private String findNewName(String oldName) {
    Column oldColumn = old.findColumn(oldName);
    return columns.stream()
        .filter(column -> oldColumn != null && column.id() == oldColumn.id())
        .map(Column::name)
        .findFirst()
        .orElse(oldName);
  }

  private String spellName(String name) {
    return columns.stream()
        .map(Column::name)
        .filter(name::equalsIgnoreCase)
        .findFirst()
        .orElse(name);
  }

  private int findMaxNumber(List<Constraint> named, Kind kind) {
    String prefix = getPrefix(table, kind);
    return named.stream()
        .filter(constraint -> constraint.kind() == kind && constraint.name().startsWith(prefix))
        .map(constraint -> constraint.name().substring(prefix.length()))
        .filter(suffix -> suffix.matches("[1-9]\\d{0,8}"))
        .mapToInt(Integer::parseInt)
        .max()
        .orElse(0);
  }

  private static ForeignKeySpec withColumns(ForeignKeySpec key, UnaryOperator<String> mapper) {
    return new ForeignKeySpec(
        key.columns().stream().map(mapper).toList(),
        key.parent(),
        key.parentColumns(),
        key.actions());
  }

  private static Constraint createCheck(String name, String sql, boolean isEnforced) {
    String condition = sql.substring(0, sql.lastIndexOf(')') + 1);
    return new Constraint(name, Kind.CHECK, isEnforced ? condition : condition + NOT_ENFORCED);
  }

  private static String getPrefix(String table, Kind kind) {
    return table + (kind == Kind.FOREIGN_KEY ? "_ibfk_" : "_chk_");
  }

  public static List<Constraint> sortConstraints(Stream<Constraint> constraints) {
    return constraints
        .sorted(
            Comparator.comparing(Constraint::kind)
                .thenComparing(Constraint::name, String.CASE_INSENSITIVE_ORDER))
        .toList();
  }
}
