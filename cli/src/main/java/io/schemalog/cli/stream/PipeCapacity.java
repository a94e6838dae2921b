package io.schemalog.cli.stream;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/**
 * Enlarges a pipe on Linux. The default of 64 KB holds under 100 events, so a catch-up would wait
 * for the scheduler as often. See journal/stream-parallel-catch-up.md.
 */
final class PipeCapacity {
  /** The most that an unprivileged process may request by default. */
  private static final int CAPACITY_BYTES = 1 << 20;

  private static final int O_NONBLOCK = 0x800;
  private static final int F_SETPIPE_SZ = 1031;

  private PipeCapacity() {}

  /**
   * Enlarges {@code descriptor} of {@code process} after a second, since linking takes CPU time.
   */
  static void enlargeLater(ProcessHandle process, int descriptor) {
    CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS)
        .execute(() -> {
          if (process.isAlive()) {
            enlarge("/proc/" + process.pid() + "/fd/" + descriptor);
          }
        });
  }

  private static void enlarge(String path) {
    try (Arena arena = Arena.ofConfined()) {
      FunctionDescriptor open = FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT);
      int file = (int) link("open", open).invoke(arena.allocateFrom(path), O_NONBLOCK);
      if (file >= 0) {
        FunctionDescriptor fcntl = FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT);
        link("fcntl", fcntl, Linker.Option.firstVariadicArg(2))
            .invoke(file, F_SETPIPE_SZ, CAPACITY_BYTES);
        link("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT)).invoke(file);
      }
    } catch (Throwable e) {
      LoggerFactory.getLogger(PipeCapacity.class).debug("cannot enlarge the pipe {}", path, e);
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle link(String name, FunctionDescriptor type, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), type, options);
  }
}
