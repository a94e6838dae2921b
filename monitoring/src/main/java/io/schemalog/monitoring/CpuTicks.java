package io.schemalog.monitoring;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.IntPredicate;

/** The kernel's cumulative times of some cores, in ticks of 10 ms. */
public record CpuTicks(long total, long idle, long stolen) {
  private static final int IDLE_FIELD = 3;
  private static final int IO_WAIT_FIELD = 4;

  /** The guest times that follow this field are part of user time. */
  private static final int STEAL_FIELD = 7;

  public static CpuTicks read(Path procDirectory, IntPredicate includesCore) {
    long[] sums = new long[STEAL_FIELD + 1];
    try {
      for (String line : Files.readAllLines(procDirectory.resolve("stat"))) {
        if (line.startsWith("cpu") && !line.startsWith("cpu ")) {
          String[] fields = line.substring("cpu".length()).split(" ", -1);
          if (includesCore.test(Integer.parseInt(fields[0]))) {
            Arrays.setAll(sums, index -> sums[index] + Long.parseLong(fields[index + 1]));
          }
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new CpuTicks(
        Arrays.stream(sums).sum(), sums[IDLE_FIELD] + sums[IO_WAIT_FIELD], sums[STEAL_FIELD]);
  }

  /** Returns the cores on which this process may run. */
  static IntPredicate readAllowedCores(Path procDirectory) {
    String status;
    try {
      status = Files.readString(procDirectory.resolve("self/status"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    String mask = status.replaceFirst("(?s).*Cpus_allowed:\\s*(\\S+).*", "$1").replace(",", "");
    return new BigInteger(mask, 16)::testBit;
  }

  public CpuTicks minus(CpuTicks earlier) {
    return new CpuTicks(total - earlier.total, idle - earlier.idle, stolen - earlier.stolen);
  }
}
