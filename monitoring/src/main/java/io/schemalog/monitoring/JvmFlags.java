package io.schemalog.monitoring;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.util.List;
import java.util.function.LongPredicate;
import org.slf4j.LoggerFactory;

/**
 * Finds HotSpot flags that no management interface can set, through the JVM's serviceability
 * tables, as profilers find its structures.
 */
public final class JvmFlags {
  /** The size of each integer type in HotSpot's {@code JVMFlag::FlagType}, and 0 for bool. */
  private static final List<Integer> TYPE_SIZES = List.of(0, 4, 4, 8, 8, 8, 8);

  @SuppressWarnings("restricted")
  private static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  @SuppressWarnings("restricted")
  private final SymbolLookup jvm =
      SymbolLookup.libraryLookup(System.mapLibraryName("jvm"), Arena.global());

  /** The flags' types and meanings may change, so other JVMs keep their own policy. */
  public static boolean isSupported() {
    return Runtime.version().feature() == 25
        && System.getProperty("java.vm.name").endsWith("64-Bit Server VM")
        && System.getProperty("os.name").equals("Linux")
        && !"false".equals(System.getProperty("schemalog.setJvmFlags"));
  }

  /** Runs {@code setup}, whose failure in an unforeseen build of the JVM costs only speed. */
  public static void runIfSupported(Runnable setup) {
    try {
      if (isSupported()) {
        setup.run();
      }
    } catch (RuntimeException e) {
      LoggerFactory.getLogger(JvmFlags.class).warn("leaving the JVM's flags as they are", e);
    }
  }

  /** Returns exactly the memory of an integer flag's value, so that a wider access throws. */
  public MemorySegment findValue(String name) {
    long nameOffset = readFlagField("_name", "Offset");
    long flag =
        findEntry(
            readLong(readFlagField("flags", "Address")),
            readAttribute("Type", findTableEntry("Type", _ -> true), "Size"),
            nameOffset,
            entry -> hasString(entry + nameOffset, name));
    int type = MEMORY.get(JAVA_INT, flag + readFlagField("_type", "Offset"));
    return MEMORY.asSlice(readLong(flag + readFlagField("_addr", "Offset")), TYPE_SIZES.get(type));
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
    throw new IllegalStateException("the JVM's serviceability tables lack an entry");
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
