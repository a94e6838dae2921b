package io.schemalog.binlog.schema;

import io.schemalog.catalog.FillValue;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.SavedChange;
import io.schemalog.catalog.history.SchemaHistory;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Finds the copies of gh-ost and pt-online-schema-change that may lack a partition for some row of
 * the original, which their {@code INSERT IGNORE} then skips. Definitions have no partitioning, so
 * it reads the statements in the copy's history.
 */
final class CutOverPartitions {
  private static final Pattern COPY_NAME = Pattern.compile("_.+_(gho|new)");
  private static final Pattern BOUNDED_SCHEME =
      Pattern.compile("(?is)PARTITION\\s+BY\\s+(LIST|RANGE(?!.*\\bTHAN[\\s(]+MAXVALUE\\b))\\b");

  /** pt-online-schema-change creates its copy from the original's {@code SHOW CREATE TABLE}. */
  private static final Pattern SHOWN_SCHEME =
      Pattern.compile("(?s)^CREATE TABLE .*\n/\\*!50[15]00 PARTITION BY ");

  private CutOverPartitions() {}

  /**
   * Returns whether the history must keep {@code sql}, which alters {@code table}, even if its
   * definition stays.
   */
  static boolean boundsCopy(String table, String sql) {
    return COPY_NAME.matcher(table).matches() && BOUNDED_SCHEME.matcher(sql).find();
  }

  /** Adds {@link FillValue#NARROWED_PARTITIONS} to {@code change} if it renames such a copy. */
  static TableChange markCutOver(
      TableChange change, SchemaHistory history, LogLookahead lookahead) {
    return change instanceof TableChange.Alter rename
            && rename.isRename()
            && COPY_NAME.matcher(rename.sourceName()).matches()
            && mayLackPartitions(rename, history, lookahead)
        ? rename.withFillValue(FillValue.NARROWED_PARTITIONS)
        : change;
  }

  private static boolean mayLackPartitions(
      TableChange.Alter rename, SchemaHistory history, LogLookahead lookahead) {
    List<TableVersion> versions = history.getVersions(rename.sourceName());
    for (TableVersion version : versions) {
      if (version.tableId() != versions.getFirst().tableId()) {
        break;
      }
      SavedChange change = history.findChange(version.index());
      if (change == null) {
        // The statement is pruned, so any bounds may be new.
        String shown = lookahead.readCreateStatement(rename.name());
        return shown == null ? !lookahead.isComplete() : BOUNDED_SCHEME.matcher(shown).find();
      }
      if ((BOUNDED_SCHEME.matcher(change.ddl()).find()
              && !SHOWN_SCHEME.matcher(change.ddl()).find())
          || change.tables().stream()
              .map(table -> FillValue.findUnloggedCause(table.fillValues()))
              .anyMatch(cause -> cause != null && cause.contains("PARTITION"))) {
        return true;
      }
    }
    return false;
  }
}
