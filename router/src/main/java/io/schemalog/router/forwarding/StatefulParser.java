package io.schemalog.router.forwarding;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.schemalog.plan.PlanKind;
import io.schemalog.router.forwarding.StatefulSql.Kind;
import io.schemalog.sql.parser.TableName;
import io.schemalog.sql.parser.Token;
import io.schemalog.sql.parser.TokenCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses the statements that exist only for the state of a session. MySQL checks the rest. */
final class StatefulParser {
  private final ForwardingParser parser;
  private final byte[] sql;

  /** One character for each byte, so that parts of it can be sent unchanged. */
  private final String text;

  private final TokenCursor cursor;

  StatefulParser(ForwardingParser parser, byte[] sql) {
    this.parser = parser;
    this.sql = sql;
    this.text = new String(sql, ISO_8859_1);
    this.cursor = new TokenCursor(text, parser.dialect());
  }

  /** Returns null for a statement of another kind. */
  @Nullable ClientStatement parseStatement() {
    if (cursor.accept("SET")) {
      return new SetParser(parser, text, cursor).parseStatement();
    } else if (cursor.accept("DO")) {
      int start = cursor.peekToken(-1).start();
      return parser.analyzeAs(
          Kind.EXPRESSIONS, text, text.substring(0, start) + "SELECT" + text.substring(start + 2));
    } else if (cursor.accept("CALL")) {
      return parseCall();
    } else if (cursor.isAt("LOCK", "TABLE") || cursor.isAt("LOCK", "TABLES")) {
      return StatefulSql.of(Kind.LOCK_TABLES, ForwardedSql.ofInternalRead(), sql);
    } else if (cursor.accept("UNLOCK", "TABLE") || cursor.accept("UNLOCK", "TABLES")) {
      return finish(StatefulSql.of(Kind.UNLOCK_TABLES, ForwardedSql.ofInternalRead(), sql));
    } else if (cursor.accept("CREATE", "TEMPORARY", "TABLE")) {
      return parseCreation();
    } else if (cursor.accept("DROP", "TEMPORARY")) {
      cursor.expectAny("TABLE", "TABLES");
      return createChange(Kind.TEMPORARY_TABLE, readDroppedTables());
    } else if (cursor.accept("SHOW")) {
      return parseShowConditions();
    } else if (cursor.accept("START", "TRANSACTION")) {
      return parseSnapshot();
    } else if (cursor.accept("GET")) {
      throw ForwardingParser.createRefusal("GET DIAGNOSTICS, unlike SHOW WARNINGS,");
    } else if (cursor.accept("ALTER", "TABLE")) {
      return parseKeySwitch();
    } else if (cursor.isAtAny("COMMIT", "ROLLBACK")) {
      return parseCompletion();
    }
    return parseNamedStatement();
  }

  /** Returns the tables that DDL would look for among a session's temporary ones first. */
  List<String> listChangedTables() {
    List<String> tables = new ArrayList<>();
    if (cursor.accept("DROP", "TABLE") || cursor.accept("DROP", "TABLES")) {
      tables.addAll(readDroppedTables());
    } else if (cursor.accept("CREATE", "TABLE")) {
      cursor.accept("IF", "NOT", "EXISTS");
      cursor.readTableName();
      if (cursor.accept("LIKE") || cursor.accept("(", "LIKE")) {
        tables.add(readTable());
      }
    } else if (cursor.accept("ALTER", "TABLE")
        || cursor.accept("TRUNCATE", "TABLE")
        || cursor.accept("TRUNCATE")
        || acceptIndexPrefix()) {
      tables.add(readTable());
    }
    return tables;
  }

  /** Returns null unless the statement is DDL on one of the session's {@code temporaryTables}. */
  @Nullable StatefulSql parseChange(Set<String> temporaryTables) {
    boolean createsTable = cursor.isAt("CREATE", "TABLE");
    List<String> tables = listChangedTables();
    if (tables.stream().noneMatch(temporaryTables::contains)) {
      return null;
    }
    if (createsTable || !temporaryTables.containsAll(tables)) {
      throw ForwardingParser.createRefusal("DDL on both temporary and other tables");
    }
    while (!cursor.isAtEnd()) {
      if (cursor.readToken().matches("RENAME") && !cursor.isAtAny("COLUMN", "INDEX", "KEY")) {
        cursor.acceptAny("TO", "AS");
        tables.add(readTable());
      }
    }
    return createChange(Kind.COMMITTING_CHANGE, tables);
  }

  private boolean acceptIndexPrefix() {
    if (!cursor.acceptAny("CREATE", "DROP")) {
      return false;
    }
    cursor.acceptAny("UNIQUE", "FULLTEXT", "SPATIAL");
    if (!cursor.accept("INDEX")) {
      return false;
    }
    while (!cursor.accept("ON")) {
      cursor.readToken();
    }
    return true;
  }

  /** Its arguments can have subqueries and call functions. */
  private StatefulSql parseCall() {
    TableName name = cursor.readTableName();
    List<String> routines = new ArrayList<>();
    routines.add(
        parser.removeDatabase(
            decodeName(
                name.database() == null ? name.name() : name.database() + "." + name.name())));
    boolean hasArguments = cursor.isAt("(") && !cursor.isAt("(", ")");
    StatefulSql arguments =
        parser.analyzeAs(
            Kind.CALL,
            text,
            "SELECT " + (hasArguments ? text.substring(cursor.peekToken(0).start()) : "0"));
    routines.addAll(arguments.routines());
    return new StatefulSql(
        Kind.CALL,
        arguments.sql().withKind(PlanKind.UPDATE),
        sql,
        arguments.use(),
        routines,
        List.of());
  }

  private StatefulSql parseCreation() {
    cursor.accept("IF", "NOT", "EXISTS");
    String table = readTable();
    if (cursor.accept("LIKE") || cursor.accept("(", "LIKE")) {
      return createChange(Kind.TEMPORARY_COPY, List.of(table, readTable()));
    }
    while (!cursor.isAtEnd() && !isAtQuery()) {
      if (cursor.isAt("(")) {
        cursor.readParenthesizedTokens();
      } else {
        cursor.readToken();
      }
    }
    if (cursor.isAtEnd()) {
      return createChange(Kind.TEMPORARY_TABLE, List.of(table));
    }
    StatefulSql query =
        parser.analyzeAs(Kind.TEMPORARY_TABLE, text, text.substring(cursor.peekToken(0).start()));
    return new StatefulSql(
        query.kind(),
        query.sql().withKind(PlanKind.UPDATE),
        sql,
        query.use(),
        query.routines(),
        List.of(table));
  }

  private boolean isAtQuery() {
    int distance = 0;
    while (cursor.peekToken(distance).matches("(")) {
      distance++;
    }
    Token token = cursor.peekToken(distance);
    return List.of("SELECT", "TABLE", "VALUES", "WITH").stream().anyMatch(token::matches);
  }

  private List<String> readDroppedTables() {
    cursor.accept("IF", "EXISTS");
    return cursor.readList(this::readTable);
  }

  private StatefulSql createChange(Kind kind, List<String> tables) {
    // As a read it would be rolled back, which DDL ignores, and it locks no shard's rows.
    return new StatefulSql(
        kind, ForwardedSql.ofInternalRead(), sql, StateUse.NONE, List.of(), tables);
  }

  private String readTable() {
    TableName name = cursor.readTableName();
    String table = parser.foldName(decodeName(name.name()));
    if (name.database() != null) {
      parser.checkDatabase(new TableName(parser.foldName(decodeName(name.database())), table));
    }
    return table;
  }

  private @Nullable ClientStatement parseShowConditions() {
    boolean isCount = cursor.accept("COUNT", "(", "*", ")");
    boolean hasOnlyErrors = cursor.isAt("ERRORS");
    if (!cursor.acceptAny("WARNINGS", "ERRORS")) {
      return null;
    }
    int offset = 0;
    int limit = Integer.MAX_VALUE;
    if (!isCount && cursor.accept("LIMIT")) {
      limit = cursor.readSmallInteger();
      if (cursor.accept(",")) {
        offset = limit;
        limit = cursor.readSmallInteger();
      } else if (cursor.accept("OFFSET")) {
        offset = cursor.readSmallInteger();
      }
    }
    return finish(new ClientStatement.ShowConditions(hasOnlyErrors, isCount, offset, limit));
  }

  private @Nullable ClientStatement parseSnapshot() {
    boolean hasSnapshot = false;
    Boolean isReadOnly = null;
    do {
      if (cursor.accept("WITH", "CONSISTENT", "SNAPSHOT")) {
        hasSnapshot = true;
      } else if (cursor.accept("READ")) {
        isReadOnly = cursor.isAt("ONLY");
        cursor.expectAny("ONLY", "WRITE");
      }
    } while (cursor.accept(","));
    return hasSnapshot ? finish(new ClientStatement.BeginSnapshot(isReadOnly)) : null;
  }

  /** Dumps have it under LOCK TABLES. It does nothing to an InnoDB table. */
  private @Nullable ClientStatement parseKeySwitch() {
    TableName table = cursor.readTableName();
    return table.database() == null
            && (cursor.accept("DISABLE", "KEYS") || cursor.accept("ENABLE", "KEYS"))
            && cursor.isAtEnd()
        ? StatefulSql.of(
            Kind.COMMITTING_CHANGE,
            ForwardedSql.ofShow(parser.foldName(decodeName(table.name())), 0),
            sql)
        : null;
  }

  /** Returns null unless the statement only spells out the defaults of COMMIT or ROLLBACK. */
  private @Nullable ClientStatement parseCompletion() {
    String keyword = cursor.readToken().value();
    cursor.accept("WORK");
    cursor.accept("AND", "NO", "CHAIN");
    cursor.accept("NO", "RELEASE");
    return cursor.isAtEnd() ? new ClientStatement.Control(keyword) : null;
  }

  private @Nullable ClientStatement parseNamedStatement() {
    if (cursor.accept("DEALLOCATE", "PREPARE") || cursor.accept("DROP", "PREPARE")) {
      return finish(new ClientStatement.Deallocate(readStatementName()));
    }
    if (cursor.accept("EXECUTE")) {
      String name = readStatementName();
      return finish(
          new ClientStatement.Execute(
              name, cursor.accept("USING") ? cursor.readList(this::readVariable) : List.of()));
    }
    if (!cursor.accept("PREPARE")) {
      return null;
    }
    String name = readStatementName();
    cursor.expect("FROM");
    return finish(
        cursor.isAt("@")
            ? new ClientStatement.Prepare(name, null, readVariable())
            : new ClientStatement.Prepare(name, cursor.readString().getBytes(ISO_8859_1), null));
  }

  private String readStatementName() {
    return decodeName(cursor.readIdentifier()).toLowerCase(Locale.ROOT);
  }

  private String readVariable() {
    cursor.expect("@");
    return StateUse.readVariableName(text, cursor);
  }

  private String decodeName(String name) {
    return parser.characterSet().decodeLeniently(name.getBytes(ISO_8859_1), 0, name.length());
  }

  private ClientStatement finish(ClientStatement statement) {
    if (!cursor.isAtEnd()) {
      throw cursor.createError("expected the end of the statement");
    }
    return statement;
  }
}
