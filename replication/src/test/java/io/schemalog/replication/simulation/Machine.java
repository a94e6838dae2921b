package io.schemalog.replication.simulation;

import io.schemalog.replication.message.Generations;
import io.schemalog.replication.storage.MemberFile;
import org.jspecify.annotations.Nullable;

/** The disk of one member, and the process that currently runs on it. */
final class Machine {
  final int memberIndex;
  SimulatedDisk disk = new SimulatedDisk();
  SimulatedSharedLogs sharedLogs = new SimulatedSharedLogs();
  @Nullable SimulatedProcess process;

  /** An earlier state of the disk, as a backup or a volume snapshot would keep it. */
  @Nullable SimulatedDisk backup;

  /** The generations in this machine's copy of the configuration. */
  Generations generations = new Generations(0, 0, 0);

  Machine(int memberIndex) {
    this.memberIndex = memberIndex;
    disk.createFile(MemberFile.CREATION_FLAG_NAME).close();
    disk.syncDirectory();
  }
}
