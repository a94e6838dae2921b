package io.schemalog.router.web;

import static io.schemalog.router.web.monitor.Problem.formatShards;

import io.schemalog.router.web.monitor.Problem;
import io.schemalog.router.web.monitor.Problem.Severity;
import io.schemalog.router.web.monitor.Problem.Step;
import io.schemalog.router.web.monitor.ReaderMonitor.Reader;
import io.schemalog.router.web.monitor.ReaderMonitor.ReaderState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Finds stream readers that do not keep up, or that can no longer resume. */
public final class ReaderProblems {
  private ReaderProblems() {}

  public static List<Problem> findReaderProblems(List<Reader> readers) {
    return readers.stream()
        .filter(reader ->
            reader.state() != ReaderState.READING
                || !reader.prunedShards().isEmpty()
                || !reader.atRiskShards().isEmpty())
        .map(ReaderProblems::describeReader)
        .toList();
  }

  private static Problem describeReader(Reader reader) {
    boolean isPruned = !reader.prunedShards().isEmpty();
    List<String> details = new ArrayList<>();
    List<Step> steps =
        new ArrayList<>(
            List.of(
                Step.of("See its lag and the changes that it has not passed", "reader", "list")));
    String state =
        switch (reader.state()) {
          case STALLED -> {
            details.add(
                "It is connected, but takes no events: its process is paused, or its consumer is blocked.");
            yield "is stalled";
          }
          case EXITED -> {
            if (!isPruned) {
              details.add(
                  "If its process has ended, start it again; it resumes from its own checkpoint.");
            }
            // After "--", an appended --cluster would be taken as another name.
            String name = reader.name().startsWith("-") ? "--name=" + reader.name() : reader.name();
            steps.add(Step.of("If it is retired", "reader", "forget", name));
            yield "has exited or is disconnected";
          }
          case LAGGING -> {
            details.add("Its consumer is " + reader.lagMillis() / 1000 + " s behind.");
            yield "lags";
          }
          case READING -> "is near or past the end of retention";
        };
    if (!reader.atRiskShards().isEmpty()) {
      details.add(
          "Its position is about to be pruned on " + formatShards(reader.atRiskShards()) + ".");
    }
    if (isPruned) {
      details.add(
          "Its position is pruned on "
              + formatShards(reader.prunedShards())
              + ": it cannot resume there. Rebuild its consumer with --from snapshot and a new checkpoint.");
    }
    return new Problem(
        "reader-" + reader.name(),
        isPruned ? Severity.CRITICAL : Severity.WARNING,
        "Reader " + reader.name() + " " + state,
        reader.since(),
        details,
        steps,
        Map.of());
  }
}
