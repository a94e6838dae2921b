package io.schemalog.launcher;

import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.protocol.rpc.Futures;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Signals processes, which need not be children of this one, and waits for their exit. */
public final class Processes {
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  private Processes() {}

  /** Returns whether all {@code processes} received {@code signal}, a name such as STOP. */
  public static boolean sendSignal(List<ProcessHandle> processes, String signal) {
    List<String> command =
        new ArrayList<>(List.of("sh", "-c", "kill -" + signal + " \"$@\"", "sh"));
    processes.forEach(process -> command.add(Long.toString(process.pid())));
    try {
      Process kill = new ProcessBuilder(command).redirectError(Redirect.DISCARD).start();
      return Futures.await(kill.onExit()).exitValue() == 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Sends SIGTERM, then SIGKILL to those that are still running after {@link #STOP_TIMEOUT}. */
  static void terminate(List<ProcessHandle> processes) {
    processes.forEach(ProcessHandle::destroy);
    if (!processes.isEmpty()) {
      // A paused process handles SIGTERM only once it is resumed. This fails if one has exited.
      var _ = sendSignal(processes, "CONT");
    }
    kill(waitForExit(processes));
  }

  /** Sends SIGKILL and waits for the exit. */
  static void kill(List<ProcessHandle> processes) {
    processes.forEach(ProcessHandle::destroyForcibly);
    List<ProcessHandle> survivors = waitForExit(processes);
    if (!survivors.isEmpty()) {
      throw new LaunchException("processes " + survivors + " did not exit after SIGKILL");
    }
  }

  /** Returns the processes that are still running after {@link #STOP_TIMEOUT}. */
  private static List<ProcessHandle> waitForExit(List<ProcessHandle> processes) {
    Deadline deadline = Deadline.after(STOP_TIMEOUT);
    List<ProcessHandle> running = new ArrayList<>(processes);
    while (!running.isEmpty() && !deadline.hasPassed()) {
      Futures.sleep(POLL_INTERVAL);
      running.removeIf(process -> !isRunning(process));
    }
    return running;
  }

  /**
   * A process that has exited stays "alive" until it is reaped, which in a container may be never.
   * Its sockets are closed only when its last thread is a zombie; its executable and command line
   * disappear earlier.
   */
  private static boolean isRunning(ProcessHandle process) {
    try {
      String status =
          Files.readString(
              Path.of("/proc", Long.toString(process.pid()), "status"),
              StandardCharsets.ISO_8859_1);
      return !status.contains("\nState:\tZ") || !status.contains("\nThreads:\t1\n");
    } catch (IOException _) {
      return process.isAlive();
    }
  }
}
