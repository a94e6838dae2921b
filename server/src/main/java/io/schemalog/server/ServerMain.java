package io.schemalog.server;

import io.schemalog.agent.AgentProcess;

/** Runs stand-in servers until the process is terminated. */
public final class ServerMain {
  private ServerMain() {}

  /** Takes the cluster directory and the servers' names. */
  public static void main(String[] arguments) throws InterruptedException {
    AgentProcess.run(arguments, StandInBackend::create);
  }
}
