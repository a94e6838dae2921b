package io.schemalog.server;

import io.schemalog.agent.AgentProcess;
import io.schemalog.monitoring.OptimizerScheduler;
import io.schemalog.server.backend.StandInBackend;
import io.schemalog.server.warmup.WarmUp;

/** Runs stand-in servers until the process is terminated. */
public final class ServerMain {
  private ServerMain() {}

  /** Takes the cluster directory and the servers' names. */
  public static void main(String[] arguments) throws InterruptedException {
    OptimizerScheduler.start();
    WarmUp.run();
    AgentProcess.run(arguments, StandInBackend::create);
  }
}
