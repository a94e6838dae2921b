package io.schemalog.workload.faults;

import static java.util.Objects.requireNonNull;

import io.schemalog.protocol.admin.Rollout;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.workload.dataset.DatasetColumn;
import io.schemalog.workload.load.SellerNames;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Renames the seller column of a run's changing tables as the manual says, and back again. The load
 * uses both names while the rename rolls out, and only the new one before it is completed.
 */
final class SellerRename {
  private final CheckedRun run;
  private final SchemaDriver driver;
  private String storedName = DatasetColumn.SELLER_ID.getName();
  private @Nullable String incompleteId;
  private Deadline drained = Deadline.after(Duration.ZERO);

  SellerRename(CheckedRun run, SchemaDriver driver) {
    this.run = run;
    this.driver = driver;
  }

  /** Returns {@code ddl} with the name that the column is stored under. */
  String adaptDdl(String ddl) {
    return ddl.replace(DatasetColumn.SELLER_ID.getName(), storedName);
  }

  /** Takes the next step, unless statements with the old name may still be running. */
  void advance(Duration duration) {
    if (incompleteId == null) {
      rename(duration, UnaryOperator.identity(), _ -> {});
    } else if (drained.hasPassed()) {
      complete();
    }
  }

  /** {@code scriptFilter} sees the script before it is sent. */
  void rename(
      Duration duration, UnaryOperator<String> scriptFilter, Consumer<Rollout> progressListener) {
    String oldName = storedName;
    String newName =
        oldName.equals(DatasetColumn.SELLER_ID_ALIAS)
            ? DatasetColumn.SELLER_ID.getName()
            : DatasetColumn.SELLER_ID_ALIAS;
    String script =
        run.getChangingTables().stream()
            .map(table ->
                "ALTER TABLE %s RENAME COLUMN %s TO %s;".formatted(table.name(), oldName, newName))
            .collect(Collectors.joining("\n"));
    String id = driver.startRename(scriptFilter.apply(script), duration);
    run.getSellerNames().setNames(oldName, newName);
    incompleteId = driver.awaitRollout(id, progressListener);
    storedName = newName;
    run.getSellerNames().setNames(newName);
    drained = Deadline.after(SellerNames.DRAIN_TIME);
  }

  /** Waits until no statement with the old name is running, and removes that name. */
  void complete() {
    while (!drained.hasPassed()) {
      Futures.sleep(Duration.ofMillis(100));
    }
    driver.completeRename(requireNonNull(incompleteId));
    incompleteId = null;
  }
}
