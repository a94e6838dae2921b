package io.schemalog.monitoring;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.MemorySegment;
import java.util.List;

/**
 * Decides whether HotSpot sends further methods to its optimizing compiler, C2. While the gate is
 * closed, the JVM acts as it does when C2's queue is long: it compiles methods with C1 and does not
 * profile them yet. The thresholds that decide this only choose when to compile, so any value is
 * safe. See journal/cold-start.md.
 */
final class OptimizerGate {
  private final JvmFlags jvmFlags = new JvmFlags();

  private record Flag(MemorySegment value, long openValue, long closedValue) {}

  private final List<Flag> flags =
      List.of(
          // Every queue is longer than -1, and no method is hot enough to ignore the queue.
          findFlag("Tier3DelayOn", -1),
          findFlag("Tier3DelayOff", -1),
          findFlag("TieredOldPercentage", Integer.MAX_VALUE),
          // Methods that already have a profile.
          findFlag("Tier4InvocationThreshold", Integer.MAX_VALUE),
          findFlag("Tier4CompileThreshold", Integer.MAX_VALUE),
          findFlag("Tier4BackEdgeThreshold", Integer.MAX_VALUE));

  void setOpen(boolean isOpen) {
    flags.forEach(flag -> flag.value.set(JAVA_LONG, 0, isOpen ? flag.openValue : flag.closedValue));
  }

  /** Returns a flag of type {@code intx}, which has 64 bits. */
  private Flag findFlag(String name, long closedValue) {
    MemorySegment value = jvmFlags.findValue(name);
    return new Flag(value, value.get(JAVA_LONG, 0), closedValue);
  }
}
