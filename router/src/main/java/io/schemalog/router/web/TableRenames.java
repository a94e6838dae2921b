package io.schemalog.router.web;

import io.schemalog.catalog.SqlException;
import io.schemalog.protocol.control.HistoryItem;
import io.schemalog.sql.ddl.syntax.DdlParser;
import io.schemalog.sql.ddl.syntax.DdlStatement;
import io.schemalog.sql.ddl.syntax.DdlStatement.RenameTables.Step;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The other names in a change of one table name.
 *
 * @param from the former name of the table that the change gave this name
 * @param to the new name of the table that had this name
 */
record TableRenames(@Nullable String from, @Nullable String to) {
  private static final Pattern RENAME = Pattern.compile("(?i)\\bRENAME\\b");

  static TableRenames find(HistoryItem item) {
    List<Step> steps = RENAME.matcher(item.ddl()).find() ? listSteps(item.ddl()) : List.of();
    String from = item.table();
    for (Step step : steps.reversed()) {
      from = step.to().name().equals(from) ? step.from().name() : from;
    }
    String to = item.table();
    for (Step step : steps) {
      to = step.from().name().equals(to) ? step.to().name() : to;
    }
    return new TableRenames(
        from.equals(item.table()) ? null : from, to.equals(item.table()) ? null : to);
  }

  private static List<Step> listSteps(String ddl) {
    try {
      return switch (DdlParser.parseStatement(ddl)) {
        case DdlStatement.RenameTables rename -> rename.steps();
        case DdlStatement.AlterTable alter -> List.of(new Step(alter.table(), alter.newName()));
        default -> List.of();
      };
    } catch (SqlException _) {
      // It needs its session's sql_mode. The page still shows its text.
      return List.of();
    }
  }
}
