package io.schemalog.acceptance.checked;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Halts a patched server at one step of a schema change. Runs inside that server. */
public final class KillPoint {
  /** The last step that the change completes on the primary. */
  public enum Step {
    /** In the primary's log only: it sends its replicas nothing more. */
    LOGGED,
    /** In the replicas' logs too: the primary receives no acknowledgement. */
    REPLICATED,
    /** Committed, but the primary tells nobody. */
    COMMITTED,
    /** Announced to replicas, routers and readers, but not answered. */
    ANNOUNCED,
    /** Answered. */
    ACKNOWLEDGED
  }

  /** Long enough for the syncs and messages of the completed steps. */
  private static final Duration HALT_DELAY = Duration.ofMillis(250);

  private static volatile Step armedStep;

  private KillPoint() {}

  /** Arms the step whose trigger file exists in {@code directory}, and deletes that file. */
  public static void onPropose(String directory) {
    for (Step step : Step.values()) {
      if (Path.of(directory, step.name()).toFile().delete()) {
        armedStep = step;
        if (step == Step.LOGGED || step == Step.REPLICATED) {
          haltAfter(HALT_DELAY);
        }
      }
    }
  }

  public static boolean dropsOutgoingMessages() {
    return armedStep == Step.LOGGED;
  }

  public static boolean dropsIncomingMessages() {
    return armedStep == Step.REPLICATED;
  }

  public static void onCommit() {
    if (armedStep == Step.COMMITTED) {
      Runtime.getRuntime().halt(1);
    }
  }

  /** Returns whether the answer must be withheld. */
  public static boolean onAnswer() {
    if (armedStep == Step.ANNOUNCED || armedStep == Step.ACKNOWLEDGED) {
      haltAfter(HALT_DELAY.dividedBy(10));
    }
    return armedStep == Step.ANNOUNCED;
  }

  private static void haltAfter(Duration delay) {
    CompletableFuture.delayedExecutor(delay.toMillis(), TimeUnit.MILLISECONDS)
        .execute(() -> Runtime.getRuntime().halt(1));
  }
}
