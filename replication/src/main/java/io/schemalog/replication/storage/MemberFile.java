package io.schemalog.replication.storage;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.replication.message.Generations;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The identity of a data directory, the current term and the known generations. Owned by the event
 * loop. Losing the file is no worse than an old disk, because probing restores its content.
 */
public final class MemberFile {
  /** An empty file that permits starting an empty log. It exists until the first commit. */
  public static final String CREATION_FLAG_NAME = "new-log";

  static final String FILE_NAME = "member";

  private static final Logger LOG = LoggerFactory.getLogger(MemberFile.class);
  private static final String TEMPORARY_NAME = "member.tmp";
  private static final int FORMAT_VERSION = 1;
  private static final int TERM_OFFSET = 2 + Long.BYTES;
  private static final long UNKNOWN_IDENTITY = 0;

  /** Matches no file, so that a copy is still recognized after a restart. */
  private static final long COPY_IDENTITY = -1;

  /** More than an election adds to the term. */
  private static final long MIN_TERM_JUMP = RestoreMarker.TERM_GAP / 10;

  private final Disk disk;
  private final long logId;
  private final int member;
  private long term;
  private long lastJumpTerm;
  private boolean isCopy;
  private Generations generations;
  private boolean creationFlag;
  private @Nullable RestoreMarker restoreMarker;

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
    restoreMarker = RestoreMarker.find(disk);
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

  /** Returns the term in which the data of {@code disk} was last used, or 0 if that is unknown. */
  public static long readUsedTerm(Disk disk) {
    RestoreMarker marker = RestoreMarker.find(disk);
    ByteReader reader = Checksums.unseal(disk.readFile(FILE_NAME));
    if (marker != null || reader == null) {
      return marker == null ? 0 : marker.discardedTerm();
    }
    var _ = reader.skip(TERM_OFFSET);
    return reader.readLong();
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

  /** Returns the term since which only elections have changed this member's term. */
  public long getLastJumpTerm() {
    return lastJumpTerm;
  }

  /** Returns whether the file is a copy of one that a member wrote, so that the log may be old. */
  public boolean isCopy() {
    return isCopy;
  }

  public void clearCopyFlag() {
    if (isCopy) {
      isCopy = false;
      save();
    }
  }

  public void saveTerm(long newTerm) {
    if (newTerm < term || newTerm - term >= MIN_TERM_JUMP) {
      lastJumpTerm = newTerm;
    }
    saveContinuedTerm(newTerm);
  }

  /** Saves a term that is known not to be a restore's, however high it is. */
  public void saveContinuedTerm(long newTerm) {
    term = newTerm;
    save();
  }

  public void saveGenerations(Generations newGenerations) {
    generations = newGenerations;
    save();
  }

  public void deleteCreationFlag() {
    disk.delete(CREATION_FLAG_NAME);
    disk.syncDirectory();
    creationFlag = false;
  }

  public @Nullable RestoreMarker findRestoreMarker() {
    return restoreMarker;
  }

  public void deleteRestoreMarker() {
    if (restoreMarker != null) {
      disk.delete(restoreMarker.getFileName());
      disk.syncDirectory();
      restoreMarker = null;
    }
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
          "the data directory belongs to generation %d, which generation %d has replaced; repeat an interrupted restore, or move the directory aside"
              .formatted(stored.get(member), generations.get(member)));
    }
    generations = generations.merge(stored);
    lastJumpTerm = term;
    // Releases before 0.4.1 neither write nor read these fields.
    if (reader.remaining() > 0) {
      lastJumpTerm = reader.readLong();
      long identity = reader.readLong();
      isCopy =
          restoreMarker == null
              && identity != UNKNOWN_IDENTITY
              && identity != disk.readFileIdentity(FILE_NAME);
    }
  }

  private void save() {
    ByteWriter writer = new ByteWriter();
    writer.writeByte(FORMAT_VERSION);
    writer.writeLong(logId);
    writer.writeByte(member);
    writer.writeLong(term);
    generations.encode(writer);
    writer.writeLong(lastJumpTerm);
    try (DiskFile file = disk.createFile(TEMPORARY_NAME)) {
      writer.writeLong(isCopy ? COPY_IDENTITY : disk.readFileIdentity(TEMPORARY_NAME));
      Checksums.seal(writer);
      file.write(0, writer.array(), 0, writer.size());
      file.sync();
    }
    disk.rename(TEMPORARY_NAME, FILE_NAME);
    disk.syncDirectory();
  }
}
