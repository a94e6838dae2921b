package io.schemalog.protocol.transport;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;
import java.util.concurrent.Executor;
import org.slf4j.LoggerFactory;

/**
 * Asks Linux 6.12 or later for short time slices. A thread that wakes then preempts a compiler or
 * collector thread on its core, instead of waiting up to 3 ms for the end of that one's slice. Its
 * share of the processor stays the same, so this needs no privilege. See sched_setattr(2) and
 * journal/overload-measurements.md.
 */
public final class TimeSlice {
  private static final long SLICE_NANOS = 300_000;

  /** By platform. That of {@code sched_getattr} is the next number. */
  private static final Map<String, Long> SCHED_SETATTR_NUMBERS =
      Map.of("Linux amd64", 314L, "Linux aarch64", 274L);

  // The layout of struct sched_attr.
  private static final long ATTRIBUTES_BYTES = 48;
  private static final long POLICY_OFFSET = 4;
  private static final long FLAGS_OFFSET = 8;
  private static final long RUNTIME_OFFSET = 24;

  private static final int SCHED_OTHER = 0;
  private static final long SCHED_FLAG_RESET_ON_FORK = 1;

  private TimeSlice() {}

  /** Shortens the slices of the one thread of {@code loop}, but not of the threads it starts. */
  public static void shorten(Executor loop) {
    Long number =
        SCHED_SETATTR_NUMBERS.get(
            System.getProperty("os.name") + " " + System.getProperty("os.arch"));
    if (number != null) {
      loop.execute(() -> shortenCurrentThread(number));
    }
  }

  @SuppressWarnings("restricted")
  private static void shortenCurrentThread(long setNumber) {
    try (Arena arena = Arena.ofConfined()) {
      Linker linker = Linker.nativeLinker();
      MethodHandle syscall =
          linker.downcallHandle(
              linker.defaultLookup().findOrThrow("syscall"),
              FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
              Linker.Option.firstVariadicArg(1));
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      if ((long) syscall.invokeExact(setNumber + 1, 0L, attributes, ATTRIBUTES_BYTES, 0L) == 0
          && attributes.get(JAVA_INT, POLICY_OFFSET) == SCHED_OTHER) {
        attributes.set(JAVA_LONG, FLAGS_OFFSET, SCHED_FLAG_RESET_ON_FORK);
        attributes.set(JAVA_LONG, RUNTIME_OFFSET, SLICE_NANOS);
        long _ = (long) syscall.invokeExact(setNumber, 0L, attributes, 0L, 0L);
      }
    } catch (Throwable e) {
      LoggerFactory.getLogger(TimeSlice.class).debug("cannot set the time slice", e);
    }
  }
}
