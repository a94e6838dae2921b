package io.schemalog.workload.history;

import io.schemalog.workload.dataset.Dataset;
import io.schemalog.workload.load.LoadSettings;
import io.schemalog.workload.result.Measurements;
import java.util.List;

/** Checks a run's {@link History} against the five guarantees and for linearizability. */
public final class HistoryChecker {
  private HistoryChecker() {}

  /**
   * Adds the violations, and a count of what each check covered, to {@code target}.
   *
   * @param faultsRecorded false if faults came from outside, so a slow query proves nothing
   */
  public static void check(
      History history,
      FinalState state,
      Dataset dataset,
      LoadSettings settings,
      boolean faultsRecorded,
      Measurements target) {
    List<IndexFloor> savedFloors =
        SavedChangeChecker.check(history, state, dataset.getShardCount(), target);
    ViewChecker.check(history, savedFloors, target);
    UnchangedTableChecker.check(history, state, dataset, savedFloors, faultsRecorded, target);
    StreamChecker.check(history, state, dataset, settings.readOnlyTableCount(), target);
    new StructureChecker(history, state, dataset, settings.readOnlyTableCount(), savedFloors)
        .check(target);
    LinearizabilityChecker.check(
        history, state, dataset.getTables().size() - settings.readOnlyTableCount(), target);
    ZoneFaultChecker.check(history, target);
    FailoverTimes.record(history, target);
  }
}
