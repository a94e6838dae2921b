package io.schemalog.acceptance.checked;

import io.schemalog.agent.fault.FaultHooks;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Halts a server at one step of a schema change. Runs inside that server. */
public final class KillPoint implements FaultHooks {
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

  private volatile Step armedStep;

  /** Arms the step whose trigger file exists first on the class path, and deletes that file. */
  @Override
  public void onChangeProposed() {
    String directory = System.getProperty("java.class.path").split(File.pathSeparator, 2)[0];
    for (Step step : Step.values()) {
      if (Path.of(directory, step.name()).toFile().delete()) {
        armedStep = step;
        if (step == Step.LOGGED || step == Step.REPLICATED) {
          haltAfter(HALT_DELAY);
        }
      }
    }
  }

  @Override
  public boolean dropsOutgoingReplication() {
    return armedStep == Step.LOGGED;
  }

  @Override
  public boolean dropsIncomingReplication() {
    return armedStep == Step.REPLICATED;
  }

  @Override
  public void onChangeCommitted() {
    if (armedStep == Step.COMMITTED) {
      Runtime.getRuntime().halt(1);
    }
  }

  @Override
  public boolean dropsChangeOutcome() {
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
