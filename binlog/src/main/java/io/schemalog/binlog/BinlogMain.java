package io.schemalog.binlog;

import io.schemalog.agent.AgentProcess;

/** Runs members that follow MySQL until the process is terminated. */
public final class BinlogMain {
  private BinlogMain() {}

  /** Takes the cluster directory and the members' names. */
  public static void main(String[] arguments) throws InterruptedException {
    AgentProcess.run(arguments, MysqlBackend::new);
  }
}
