package io.schemalog.agent;

import io.schemalog.protocol.cluster.RestoreIds;
import io.schemalog.replication.storage.Disk;

/** An empty file that names the restore from which a server's log descends, if there was one. */
public final class RestoreIdMarker {
  private static final String PREFIX = "restore-id-";

  private RestoreIdMarker() {}

  public static String readId(Disk disk) {
    return disk.listFiles().stream()
        .filter(name -> name.startsWith(PREFIX))
        .map(name -> name.substring(PREFIX.length()))
        .findFirst()
        .orElse(RestoreIds.NO_ID);
  }

  public static void writeId(Disk disk, String id) {
    disk.listFiles().stream().filter(name -> name.startsWith(PREFIX)).forEach(disk::delete);
    if (!id.equals(RestoreIds.NO_ID)) {
      disk.createFile(PREFIX + id).close();
    }
    disk.syncDirectory();
  }

  /**
   * Gives a directory without a log or a checkpoint the id {@code configuredId}. Closes the disk
   * and throws if its data belongs to another restore.
   */
  static void checkId(Disk disk, String configuredId) {
    String storedId = readId(disk);
    if (storedId.equals(configuredId)) {
      return;
    }
    if (disk.listFiles().stream().anyMatch(name -> name.matches("checkpoint|.*\\.log"))) {
      // A packed process outlives this failure, and must be able to lock the directory again.
      disk.close();
      throw new IllegalStateException(
          "the data belongs to %s, but cluster.yaml to %s; use the cluster.yaml of the latest restore, and then restore this machine with its id or move the data directory aside"
              .formatted(RestoreIds.describeId(storedId), RestoreIds.describeId(configuredId)));
    }
    writeId(disk, configuredId);
  }
}
