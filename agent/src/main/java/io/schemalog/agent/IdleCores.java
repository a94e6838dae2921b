package io.schemalog.agent;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;

/** Measures how idle the cores are that this process may run on. */
final class IdleCores {
  private static final String MASK_PREFIX = "Cpus_allowed:";

  /** The fields of a core's line in /proc/stat, after its name. Guest time repeats user time. */
  private static final int IDLE_FIELD = 4;

  private static final int IO_WAIT_FIELD = 5;
  private static final int LAST_FIELD = 8;

  private final BigInteger allowedCores = readAllowedCores();
  private long idleTicks;
  private long totalTicks;

  /** Returns the idle share of the time since the previous call. */
  double measureIdleShare() {
    long previousIdleTicks = idleTicks;
    long previousTotalTicks = totalTicks;
    idleTicks = 0;
    totalTicks = 0;
    try (BufferedReader reader = Files.newBufferedReader(Path.of("/proc/stat"))) {
      reader.lines().skip(1).takeWhile(line -> line.startsWith("cpu")).forEach(this::addCore);
    } catch (IOException e) {
      // For example, the process has no free file descriptor.
      return 0;
    }
    return (double) (idleTicks - previousIdleTicks) / Math.max(1, totalTicks - previousTotalTicks);
  }

  private void addCore(String line) {
    String[] fields = line.split(" ", -1);
    if (allowedCores.testBit(Integer.parseInt(fields[0].substring("cpu".length())))) {
      idleTicks += Long.parseLong(fields[IDLE_FIELD]) + Long.parseLong(fields[IO_WAIT_FIELD]);
      for (int index = 1; index <= LAST_FIELD; index++) {
        totalTicks += Long.parseLong(fields[index]);
      }
    }
  }

  private static BigInteger readAllowedCores() {
    try {
      String line =
          Files.readAllLines(Path.of("/proc/self/status")).stream()
              .filter(other -> other.startsWith(MASK_PREFIX))
              .findFirst()
              .orElseThrow();
      return new BigInteger(line.substring(MASK_PREFIX.length()).strip().replace(",", ""), 16);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
