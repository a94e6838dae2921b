package io.schemalog.replication.storage;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.replication.StateMachine;
import io.schemalog.replication.message.PeerMessage.CheckpointChunk;
import io.schemalog.replication.message.PeerMessage.CheckpointRequest;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The latest checkpoint: a header, the state machine's bytes, and a checksum of both. A new one is
 * completed and synced under another name and then renamed, so a crash leaves the old or the new.
 * Owned by the background thread after construction.
 */
public final class CheckpointStore {
  static final String FILE_NAME = "checkpoint";

  private static final Logger LOG = LoggerFactory.getLogger(CheckpointStore.class);
  private static final String WRITE_NAME = "checkpoint.tmp";
  private static final String DOWNLOAD_NAME = "checkpoint.download";
  private static final int FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = 1 + 2 * Long.BYTES + Integer.BYTES;

  /** Bounds the dirty pages that a sync of the log may have to wait for. */
  private static final int SYNC_INTERVAL_BYTES = 4 << 20;

  /** Describes a checkpoint file by the last entry that it includes. */
  public record Description(long index, long term, long fileSize) {
    public static final Description NONE = new Description(0, 0, 0);
  }

  private final Disk disk;
  private final int bufferBytes;
  private final CheckpointUploads uploads = new CheckpointUploads();
  private Description current;

  /** Deletes unfinished files and reads the header. The content is verified when it is used. */
  public CheckpointStore(Disk disk, int bufferBytes) {
    this.disk = disk;
    this.bufferBytes = bufferBytes;
    disk.delete(WRITE_NAME);
    disk.delete(DOWNLOAD_NAME);
    try (DiskFile file = disk.openForReading(FILE_NAME)) {
      current = file == null ? Description.NONE : readHeader(file);
      if (file != null && current.equals(Description.NONE)) {
        discardDamaged();
      }
    }
  }

  public Description current() {
    return current;
  }

  /** Writes a checkpoint, and publishes it unless the current one is later. */
  public void write(long index, long term, StateMachine.Snapshot snapshot) throws IOException {
    ByteWriter header = new ByteWriter();
    header.writeByte(FORMAT_VERSION);
    header.writeLong(index);
    header.writeLong(term);
    Checksums.seal(header);
    Description written;
    try (DiskFile file = disk.createFile(WRITE_NAME)) {
      ChecksummedOutput output = new ChecksummedOutput(file, bufferBytes, SYNC_INTERVAL_BYTES);
      output.write(header.array(), 0, header.size());
      snapshot.writeTo(output);
      output.finish();
      written = new Description(index, term, file.size());
    }
    publish(WRITE_NAME, written);
  }

  /** Reads the whole checkpoint, and deletes it and returns false if it is damaged. */
  public boolean verify() {
    if (current.equals(Description.NONE)) {
      return false;
    }
    if (!verifyFile(FILE_NAME).equals(current)) {
      discardDamaged();
      return false;
    }
    return true;
  }

  /** Returns {@link StateMachine#readCheckpoint}'s action, or null if the file is damaged. */
  public @Nullable Runnable read(StateMachine stateMachine) throws IOException {
    if (!verify()) {
      return null;
    }
    try (DiskFile file = Objects.requireNonNull(disk.openForReading(FILE_NAME))) {
      InputStream content =
          new FileRangeInput(file, HEADER_BYTES, current.fileSize() - Integer.BYTES);
      return stateMachine.readCheckpoint(
          current.index(), current.term(), new BufferedInputStream(content, bufferBytes));
    }
  }

  public CheckpointUploads getUploads() {
    return uploads;
  }

  /** Answers with up to {@code maxBytes}, or null if no checkpoint is late enough and intact. */
  public @Nullable CheckpointChunk readChunk(CheckpointRequest request, int maxBytes) {
    CheckpointUploads.Upload upload = uploads.find(request.checkpointIndex());
    if (upload == null || request.checkpointIndex() < request.minimumIndex()) {
      upload = current.index() < Math.max(1, request.minimumIndex()) ? null : openUpload();
    }
    if (upload == null) {
      return null;
    }
    long index = upload.description.index();
    boolean continues =
        index == request.checkpointIndex() && request.offset() < upload.description.fileSize();
    CheckpointChunk chunk = upload.readChunk(continues ? request.offset() : 0, maxBytes);
    if (chunk == null) {
      uploads.close(index);
      verify();
    }
    return chunk;
  }

  private CheckpointUploads.@Nullable Upload openUpload() {
    CheckpointUploads.Upload upload = uploads.find(current.index());
    if (upload != null) {
      return upload;
    }
    DiskFile file = disk.openForReading(FILE_NAME);
    if (file == null) {
      discardDamaged();
      return null;
    }
    return uploads.add(current, file);
  }

  /** Stores part of a peer's file. Offset 0 begins a new download. */
  public void writeDownloadChunk(long offset, byte[] chunk) {
    try (DiskFile file =
        offset == 0 ? disk.createFile(DOWNLOAD_NAME) : disk.openForWriting(DOWNLOAD_NAME)) {
      file.write(offset, chunk, 0, chunk.length);
      if ((offset + chunk.length) / SYNC_INTERVAL_BYTES > offset / SYNC_INTERVAL_BYTES) {
        file.sync();
      }
    }
  }

  /** Publishes the downloaded file if it is intact and not older than the current one. */
  public void finishDownload() {
    try (DiskFile file = disk.openForWriting(DOWNLOAD_NAME)) {
      file.sync();
    }
    publish(DOWNLOAD_NAME, verifyFile(DOWNLOAD_NAME));
  }

  private void publish(String name, Description description) {
    if (description.index() == 0 || description.index() < current.index()) {
      disk.delete(name);
      return;
    }
    disk.rename(name, FILE_NAME);
    disk.syncDirectory();
    current = description;
  }

  private void discardDamaged() {
    LOG.warn("File '{}' fails its checksum; it will be rebuilt or copied from a peer", FILE_NAME);
    uploads.close(current.index());
    disk.delete(FILE_NAME);
    current = Description.NONE;
  }

  private Description verifyFile(String name) {
    try (DiskFile file = disk.openForReading(name)) {
      if (file == null || file.size() < HEADER_BYTES + Integer.BYTES) {
        return Description.NONE;
      }
      long end = file.size() - Integer.BYTES;
      CRC32C checksum = new CRC32C();
      byte[] buffer = new byte[bufferBytes];
      for (long position = 0; position < end; position += bufferBytes) {
        checksum.update(
            buffer,
            0,
            file.readUntilError(position, buffer, 0, (int) Math.min(bufferBytes, end - position)));
      }
      return Checksums.matchesStored(checksum, file, end) ? readHeader(file) : Description.NONE;
    }
  }

  private static Description readHeader(DiskFile file) {
    byte[] header = new byte[HEADER_BYTES];
    file.readUntilError(0, header, 0, HEADER_BYTES);
    ByteReader reader = Checksums.unseal(header);
    if (reader == null) {
      return Description.NONE;
    }
    Checksums.requireVersion(reader.readByte(), FORMAT_VERSION, FILE_NAME);
    return new Description(reader.readLong(), reader.readLong(), file.size());
  }
}
