package io.schemalog.replication.storage;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.replication.message.Generations;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The identity of a data directory, the current term and the known generations. Changed by one
 * thread at a time, and readable by any. Losing the file is no worse than an old disk, because
 * probing restores its content.
 */
public final class MemberFile {
  /** An empty file that permits starting an empty log. It exists until the first commit. */
  public static final String CREATION_FLAG_NAME = "new-log";

  /** An empty file of an automatic replacement. It exists until that member has recovered. */
  public static final String NON_VOTER_FLAG_NAME = "non-voter";

  static final String FILE_NAME = "member";

  private static final Logger LOG = LoggerFactory.getLogger(MemberFile.class);
  private static final String TEMPORARY_NAME = "member.tmp";
  private static final int FORMAT_VERSION = 1;
  private static final int TERM_OFFSET = 2 + Long.BYTES;

  private final Disk disk;
  private final long logId;
  private final int member;
  private volatile long term;
  private volatile Generations generations;
  private volatile boolean creationFlag;
  private volatile boolean nonVoterFlag;

  /**
   * Reads or creates the file.
   *
   * @throws IllegalStateException if the directory belongs to another log, member or generation
   */
  public MemberFile(Disk disk, long logId, int member, Generations configuredGenerations) {
    this.disk = disk;
    this.logId = logId;
    this.member = member;
    generations = configuredGenerations;
    creationFlag = disk.listFiles().contains(CREATION_FLAG_NAME);
    nonVoterFlag = disk.listFiles().contains(NON_VOTER_FLAG_NAME);
    byte[] content = disk.readFile(FILE_NAME);
    ByteReader reader = Checksums.unseal(content);
    if (reader != null) {
      decode(reader);
    } else if (content != null) {
      LOG.warn("File '{}' fails its checksum; the term will be taken from the peers", FILE_NAME);
    }
    // What was read may exist only in the page cache, if the last process was killed.
    save();
  }

  /** Returns the term that {@code disk} has saved, unless the file is missing or damaged. */
  public static OptionalLong readTerm(Disk disk) {
    ByteReader reader = Checksums.unseal(disk.readFile(FILE_NAME));
    if (reader == null) {
      return OptionalLong.empty();
    }
    var _ = reader.skip(TERM_OFFSET);
    return OptionalLong.of(reader.readLong());
  }

  public long term() {
    return term;
  }

  public Generations generations() {
    return generations;
  }

  public boolean hasCreationFlag() {
    return creationFlag;
  }

  public void saveTerm(long newTerm) {
    term = newTerm;
    save();
  }

  public void saveGenerations(Generations newGenerations) {
    generations = newGenerations;
    save();
  }

  public boolean hasNonVoterFlag() {
    return nonVoterFlag;
  }

  public void deleteNonVoterFlag() {
    disk.delete(NON_VOTER_FLAG_NAME);
    disk.syncDirectory();
    nonVoterFlag = false;
  }

  public void deleteCreationFlag() {
    disk.delete(CREATION_FLAG_NAME);
    disk.syncDirectory();
    creationFlag = false;
  }

  private void decode(ByteReader reader) {
    Checksums.requireVersion(reader.readByte(), FORMAT_VERSION, FILE_NAME);
    long storedLogId = reader.readLong();
    int storedMember = reader.readByte();
    if (storedLogId != logId || storedMember != member) {
      throw new IllegalStateException(
          "the data directory belongs to member %d of log %016x, not to member %d of log %016x"
              .formatted(storedMember, storedLogId, member, logId));
    }
    term = reader.readLong();
    Generations stored = Generations.decode(reader);
    if (stored.get(member) < generations.get(member)) {
      throw new IllegalStateException(
          "the data directory belongs to generation %d, which generation %d has replaced; move the directory aside"
              .formatted(stored.get(member), generations.get(member)));
    }
    generations = generations.merge(stored);
    // Release 0.4.1 wrote two more fields, which have no use.
  }

  private void save() {
    ByteWriter writer = new ByteWriter();
    writer.writeByte(FORMAT_VERSION);
    writer.writeLong(logId);
    writer.writeByte(member);
    writer.writeLong(term);
    generations.encode(writer);
    Checksums.seal(writer);
    try (DiskFile file = disk.createFile(TEMPORARY_NAME)) {
      file.write(0, writer.array(), 0, writer.size());
      file.sync();
    }
    disk.rename(TEMPORARY_NAME, FILE_NAME);
    disk.syncDirectory();
  }
}
