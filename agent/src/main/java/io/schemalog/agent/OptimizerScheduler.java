package io.schemalog.agent;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.management.OperatingSystemMXBean;
import io.schemalog.protocol.rpc.Futures;
import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets the server processes of a machine take turns at the optimizing compiler, which needs more
 * CPU than a new server's queries. A turn is a lock on one byte of a shared file. A process needs
 * one only while it has load and its compilers are busy. Owned by its own thread.
 */
final class OptimizerScheduler {
  private static final Logger LOG = LoggerFactory.getLogger(OptimizerScheduler.class);
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final int CORES_PER_TURN = 4;

  /** CPU time in an interval, below which a process has no load. */
  private static final long IDLE_NANOS = INTERVAL.toNanos() / 50;

  /** Compile time in an interval, below which a process needs no turn. */
  private static final long QUIET_COMPILE_MILLIS = INTERVAL.toMillis() / 10;

  private final OptimizerGate gate;
  private final FileChannel lockFile;
  private @Nullable FileLock turn;
  private boolean isOpen;

  private OptimizerScheduler(OptimizerGate gate, FileChannel lockFile) {
    this.gate = gate;
    this.lockFile = lockFile;
  }

  static void start(Path runDirectory) {
    OptimizerGate gate = new OptimizerGate();
    gate.setOpen(false);
    Thread.ofPlatform()
        .name("optimizer")
        .daemon()
        .start(() -> {
          try (FileChannel file =
              FileChannel.open(
                  Files.createDirectories(runDirectory).resolve("optimizer.lock"), CREATE, WRITE)) {
            new OptimizerScheduler(gate, file).run();
          } catch (IOException e) {
            LOG.warn("compiling without taking turns, since locking in {} failed", runDirectory, e);
            gate.setOpen(true);
          }
        });
  }

  private void run() throws IOException {
    CompilationMXBean compilers = ManagementFactory.getCompilationMXBean();
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    while (true) {
      long startCpuNanos = system.getProcessCpuTime();
      long startCompileMillis = compilers.getTotalCompilationTime();
      Futures.sleep(INTERVAL);
      update(
          system.getProcessCpuTime() - startCpuNanos > IDLE_NANOS,
          compilers.getTotalCompilationTime() - startCompileMillis > QUIET_COMPILE_MILLIS);
    }
  }

  private void update(boolean hasLoad, boolean isCompiling) throws IOException {
    boolean needsTurn = hasLoad && (isCompiling || !isOpen);
    if (needsTurn && turn == null) {
      turn = tryAcquireTurn();
    } else if (!needsTurn && turn != null) {
      turn.release();
      turn = null;
    }
    isOpen = needsTurn ? turn != null : hasLoad;
    gate.setOpen(isOpen);
  }

  private @Nullable FileLock tryAcquireTurn() throws IOException {
    int turnCount = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_TURN);
    FileLock lock = null;
    for (int index = 0; lock == null && index < turnCount; index++) {
      lock = lockFile.tryLock(index, 1, false);
    }
    return lock;
  }
}
