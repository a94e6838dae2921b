package io.schemalog.replication.storage;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.replication.message.Generations;
import org.jspecify.annotations.Nullable;

/**
 * The token of the last clean stop, and the state of the disk for which a peer issued it. The file
 * is never deleted, since that peer accepts a token only once.
 *
 * @param durableIndex the last synced entry, whose term is {@code durableTerm}
 */
public record StopRecord(
    long token, long term, Generations generations, long durableIndex, long durableTerm) {
  public static final String FILE_NAME = "stop-token";
  private static final int FORMAT_VERSION = 1;

  /** Returns null if the file is missing or damaged. */
  public static @Nullable StopRecord read(Disk disk) {
    ByteReader reader = Checksums.unseal(disk.readFile(FILE_NAME));
    if (reader == null) {
      return null;
    }
    Checksums.requireVersion(reader.readByte(), FORMAT_VERSION, FILE_NAME);
    return new StopRecord(
        reader.readLong(),
        reader.readLong(),
        Generations.decode(reader),
        reader.readLong(),
        reader.readLong());
  }

  /** Returns whether the other files still have everything that they had at the stop. */
  public boolean matches(MemberFile memberFile, SegmentLog log) {
    return memberFile.term() == term
        && memberFile.generations().equals(generations)
        && durableIndex >= log.baseIndex()
        && durableIndex <= log.lastIndex()
        && log.getTerm(durableIndex) == durableTerm;
  }

  public void write(Disk disk) {
    ByteWriter writer = new ByteWriter();
    writer.writeByte(FORMAT_VERSION);
    writer.writeLong(token);
    writer.writeLong(term);
    generations.encode(writer);
    writer.writeLong(durableIndex);
    writer.writeLong(durableTerm);
    Checksums.seal(writer);
    try (DiskFile file = disk.createFile(FILE_NAME)) {
      file.write(0, writer.array(), 0, writer.size());
      file.sync();
    }
    disk.syncDirectory();
  }
}
