package io.schemalog.server;

import io.schemalog.agent.AgentProcess;
import io.schemalog.monitoring.OptimizerScheduler;
import io.schemalog.server.backend.StandInBackend;
import io.schemalog.server.warmup.WarmUp;

/** Runs stand-in servers until the process is terminated. */
public final class ServerMain {
  /**
   * A larger process optimizes at once. One compilation serves all its servers, and its loops would
   * contend for the counters of unoptimized code; see journal/cold-start.md.
   */
  private static final int MAX_GATED_SERVER_COUNT = 16;

  private ServerMain() {}

  /** Takes the cluster directory and the servers' names. */
  public static void main(String[] arguments) throws InterruptedException {
    if (arguments.length - 1 <= MAX_GATED_SERVER_COUNT) {
      OptimizerScheduler.start();
    }
    WarmUp.run();
    AgentProcess.run(arguments, StandInBackend::create);
  }
}
