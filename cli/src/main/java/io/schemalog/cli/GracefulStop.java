package io.schemalog.cli;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/**
 * Turns SIGTERM and SIGINT into a request that the command polls, and keeps the process alive until
 * the command has closed this object.
 */
final class GracefulStop implements AutoCloseable {
  /** A command that is blocked on its output for this long is ended as if it had crashed. */
  private static final long TIMEOUT_SECONDS = 30;

  private final CountDownLatch closed = new CountDownLatch(1);
  private volatile boolean requested;
  private volatile int exitStatus = ExitStatus.FAILURE;

  GracefulStop() {
    Runtime.getRuntime().addShutdownHook(new Thread(this::awaitCommand));
  }

  boolean isRequested() {
    return requested;
  }

  int getExitStatus() {
    return exitStatus;
  }

  void setExitStatus(int exitStatus) {
    this.exitStatus = exitStatus;
  }

  @Override
  public void close() {
    closed.countDown();
  }

  private void awaitCommand() {
    requested = true;
    try {
      if (closed.getCount() > 0 && closed.await(TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        // The JVM would report the signal, though the command has finished its work.
        Runtime.getRuntime().halt(exitStatus);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
