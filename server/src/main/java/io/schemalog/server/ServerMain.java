package io.schemalog.server;

import io.schemalog.agent.AgentProcess;
import io.schemalog.agent.OptimizerScheduler;

/** Runs stand-in servers until the process is terminated. */
public final class ServerMain {
  private ServerMain() {}

  /** Takes the cluster directory and the servers' names. */
  public static void main(String[] arguments) throws InterruptedException {
    OptimizerScheduler.start();
    AgentProcess.run(arguments, StandInBackend::create);
  }
}
