package io.schemalog.replication.simulation;

import io.schemalog.replication.storage.Disk;
import io.schemalog.replication.storage.SharedLogContent;
import io.schemalog.replication.storage.SharedLogMarker;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The directories of one machine's write-ahead logs, which outlast a change of its data directory.
 */
public final class SimulatedSharedLogs {
  private final Map<Long, SimulatedDisk> disks = new TreeMap<>();

  public SimulatedDisk createDisk(long logId) {
    return disks.computeIfAbsent(logId, _ -> new SimulatedDisk());
  }

  public @Nullable SharedLogContent readLog(long logId) {
    SimulatedDisk disk = disks.get(logId);
    if (disk == null) {
      return null;
    }
    SharedLogContent content = new SharedLogContent();
    disk.listFiles()
        .forEach(name -> content.addFile(name, Objects.requireNonNull(disk.readFile(name))));
    return content;
  }

  public void losePower(RandomGenerator random) {
    disks.replaceAll((_, disk) -> disk.losePower(random));
  }

  Collection<SimulatedDisk> getDisks() {
    return disks.values();
  }

  void deleteUnusedLogs(Disk dataDirectory) {
    List<Long> usedIds =
        SharedLogMarker.findMarkers(dataDirectory.listFiles()).stream()
            .map(SharedLogMarker::logId)
            .toList();
    disks.keySet().retainAll(usedIds);
  }
}
