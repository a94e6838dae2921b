package io.schemalog.replication.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/**
 * A reading of a machine's clocks that another process can compare with its own.
 *
 * @param bootId changes when the machine reboots; {@link #UNKNOWN_BOOT} except on Linux
 * @param uptimeMillis the time since that boot, which no step of the wall clock affects
 */
public record MachineTime(long wallMillis, long bootId, long uptimeMillis) {
  public static final long UNKNOWN_BOOT = 0;

  public static MachineTime readClocks() {
    long wallMillis = System.currentTimeMillis();
    try {
      String bootId = Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
      String uptimeSeconds = Files.readString(Path.of("/proc/uptime")).split(" ", 2)[0];
      return new MachineTime(
          wallMillis,
          Integer.toUnsignedLong(UUID.fromString(bootId).hashCode()),
          Math.round(Double.parseDouble(uptimeSeconds) * 1000));
    } catch (IOException | IllegalArgumentException _) {
      return new MachineTime(wallMillis, UNKNOWN_BOOT, 0);
    }
  }

  public boolean isOfSameBoot(MachineTime earlier) {
    return bootId != UNKNOWN_BOOT && bootId == earlier.bootId;
  }

  /** Uses the wall clock, which may have stepped, unless {@link #isOfSameBoot} holds. */
  public long computeMillisSince(MachineTime earlier) {
    return isOfSameBoot(earlier)
        ? uptimeMillis - earlier.uptimeMillis
        : wallMillis - earlier.wallMillis;
  }
}
