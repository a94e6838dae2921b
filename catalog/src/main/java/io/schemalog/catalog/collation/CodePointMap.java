package io.schemalog.catalog.collation;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Maps every code point to a sequence of 16-bit units. Consecutive code points form a run if their
 * sequences are equal (step 0), or if only the last unit differs and increases by one (step 1).
 * Immutable.
 *
 * <p>The encoding is big-endian: the run count and the unit count in 4 bytes each; each run's first
 * code point in 4 bytes; each run's step in 1 byte; the offset of each run's units, and their end,
 * in 2 bytes; and the units of each run's first code point.
 */
final class CodePointMap {
  /** Code points of up to two UTF-8 bytes find their run without a search. */
  private static final int INDEXED_CODE_POINT_COUNT = 0x800;

  private final int[] starts;
  private final byte[] steps;
  private final char[] offsets;
  private final char[] units;
  private final char[] indexedRuns = new char[INDEXED_CODE_POINT_COUNT];

  /** Decodes one map and advances {@code input} past it. */
  CodePointMap(ByteBuffer input) {
    starts = new int[input.getInt()];
    units = new char[input.getInt()];
    steps = new byte[starts.length];
    offsets = new char[starts.length + 1];
    input.asIntBuffer().get(starts);
    input.position(input.position() + starts.length * Integer.BYTES).get(steps);
    input.asCharBuffer().get(offsets).get(units);
    input.position(input.position() + (offsets.length + units.length) * Character.BYTES);
    for (int codePoint = 0; codePoint < indexedRuns.length; codePoint++) {
      indexedRuns[codePoint] = (char) searchRun(codePoint);
    }
  }

  int findRun(int codePoint) {
    return codePoint < indexedRuns.length ? indexedRuns[codePoint] : searchRun(codePoint);
  }

  int countUnits(int run) {
    return offsets[run + 1] - offsets[run];
  }

  /** Returns the unit at {@code index} of the sequence of {@code codePoint}, which is in run. */
  int getUnit(int run, int codePoint, int index) {
    int unit = units[offsets[run] + index];
    return index == countUnits(run) - 1 ? unit + steps[run] * (codePoint - starts[run]) : unit;
  }

  private int searchRun(int codePoint) {
    int found = Arrays.binarySearch(starts, codePoint);
    return found >= 0 ? found : -found - 2;
  }
}
