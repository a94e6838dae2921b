package io.schemalog.monitoring;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * Decides whether HotSpot sends further methods to its optimizing compiler, C2. While the gate is
 * closed, the JVM acts as it does when C2's queue is long: it compiles methods with C1 and does not
 * profile them yet. No management interface can set the thresholds that decide this, so they are
 * found through the JVM's serviceability tables, as profilers find its structures. They only choose
 * when to compile, so any value is safe. See journal/cold-start.md.
 */
final class OptimizerGate {
  @SuppressWarnings("restricted")
  private static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  @SuppressWarnings("restricted")
  private final SymbolLookup jvm =
      SymbolLookup.libraryLookup(System.mapLibraryName("jvm"), Arena.global());

  private record Flag(long address, long openValue, long closedValue) {}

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

  /** The flags' types and meanings may change, so other JVMs keep their own policy. */
  static boolean isSupported() {
    return Runtime.version().feature() == 25
        && System.getProperty("java.vm.name").endsWith("64-Bit Server VM")
        && System.getProperty("os.name").equals("Linux");
  }

  void setOpen(boolean isOpen) {
    flags.forEach(
        flag -> MEMORY.set(JAVA_LONG, flag.address, isOpen ? flag.openValue : flag.closedValue));
  }

  /** Returns a flag of type {@code intx}, which has 64 bits. */
  private Flag findFlag(String name, long closedValue) {
    long nameOffset = readFlagField("_name", "Offset");
    long flag =
        findEntry(
            readLong(readFlagField("flags", "Address")),
            readAttribute("Type", findTableEntry("Type", _ -> true), "Size"),
            nameOffset,
            entry -> hasString(entry + nameOffset, name));
    long address = readLong(flag + readFlagField("_addr", "Offset"));
    return new Flag(address, readLong(address), closedValue);
  }

  /** Returns the offset of an instance field of {@code JVMFlag}, or a static one's address. */
  private long readFlagField(String fieldName, String attribute) {
    long nameOffset = readSymbol("StructEntryFieldNameOffset");
    long entry = findTableEntry("Struct", other -> hasString(other + nameOffset, fieldName));
    return readAttribute("Struct", entry, attribute);
  }

  private long readAttribute(String table, long entry, String attribute) {
    return readLong(entry + readSymbol(table + "Entry" + attribute + "Offset"));
  }

  /** Returns the first entry of {@code table} that describes {@code JVMFlag} and matches. */
  private long findTableEntry(String table, LongPredicate matches) {
    long nameOffset = readSymbol(table + "EntryTypeNameOffset");
    return findEntry(
        readSymbol(table + "s"),
        readSymbol(table + "EntryArrayStride"),
        nameOffset,
        entry -> hasString(entry + nameOffset, "JVMFlag") && matches.test(entry));
  }

  /** Searches an array that ends with an entry whose name is null. */
  private static long findEntry(long start, long stride, long nameOffset, LongPredicate matches) {
    for (long entry = start; readLong(entry + nameOffset) != 0; entry += stride) {
      if (matches.test(entry)) {
        return entry;
      }
    }
    throw new IllegalStateException("the JVM's serviceability tables lack a compiler flag");
  }

  private static boolean hasString(long pointerAddress, String expected) {
    return MEMORY.getString(readLong(pointerAddress)).equals(expected);
  }

  private long readSymbol(String name) {
    return readLong(jvm.findOrThrow("gHotSpotVM" + name).address());
  }

  private static long readLong(long address) {
    return MEMORY.get(JAVA_LONG, address);
  }
}
