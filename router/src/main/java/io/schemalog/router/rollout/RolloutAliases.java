package io.schemalog.router.rollout;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.sql.ddl.Aliases;
import io.schemalog.sql.ddl.ColumnRename;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;

/**
 * The aliases that a rollout adds to every shard before its statements run or, for {@code rollout
 * complete}, that it removes.
 */
record RolloutAliases(List<ColumnRename> renames, boolean isRemoval) {
  static final RolloutAliases NONE = new RolloutAliases(List.of(), false);

  boolean keepsOldNames() {
    return !renames.isEmpty() && !isRemoval;
  }

  void encode(ByteWriter writer) {
    writer.writeList(
        renames,
        (rename, output) -> {
          output.writeString(rename.table());
          output.writeString(rename.oldName());
          output.writeString(rename.newName());
        });
    writer.writeBoolean(isRemoval);
  }

  static RolloutAliases decode(ByteReader reader) {
    return new RolloutAliases(
        reader.readList(
            input -> new ColumnRename(input.readString(), input.readString(), input.readString())),
        reader.readBoolean());
  }

  /** Asks every shard for the old names that rollout {@code id} has kept and that still exist. */
  static RolloutAliases findRemoval(RolloutContext context, String id, RolloutPlan plan) {
    Set<ColumnRename> renames =
        new ConcurrentSkipListSet<>(
            Comparator.comparing(ColumnRename::table)
                .thenComparing(ColumnRename::oldName)
                .thenComparing(ColumnRename::newName));
    context
        .scheduler()
        .forEachConcurrently(
            plan.scriptsByShard().keySet(),
            plan.getInspectionConcurrency(),
            shard -> {
              ControlResponse.RolloutChanges history = ShardRevert.fetchChanges(context, shard, id);
              renames.addAll(
                  Aliases.listKeptNames(id, history.changes(), history.current().tables()));
            });
    return new RolloutAliases(List.copyOf(renames), true);
  }
}
