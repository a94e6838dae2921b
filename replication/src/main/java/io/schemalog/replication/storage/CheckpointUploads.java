package io.schemalog.replication.storage;

import io.schemalog.replication.message.PeerMessage.CheckpointChunk;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The checkpoint files that peers and backups are downloading. Each stays open, so that its
 * download continues after a later checkpoint has replaced it. Owned by the background thread.
 */
public final class CheckpointUploads {
  private final Map<Long, Upload> uploadsByIndex = new HashMap<>();

  /** Closes the files that were not read since the last call, and returns whether any is left. */
  public boolean closeIdle() {
    for (Upload upload : List.copyOf(uploadsByIndex.values())) {
      if (upload.idle) {
        close(upload.description.index());
      }
      upload.idle = true;
    }
    return !uploadsByIndex.isEmpty();
  }

  public void closeAll() {
    List.copyOf(uploadsByIndex.keySet()).forEach(this::close);
  }

  @Nullable Upload find(long index) {
    return uploadsByIndex.get(index);
  }

  /** Takes ownership of {@code file}, whose index has no upload yet. */
  Upload add(CheckpointStore.Description description, DiskFile file) {
    Upload upload = new Upload(description, file);
    uploadsByIndex.put(description.index(), upload);
    return upload;
  }

  void close(long index) {
    Upload upload = uploadsByIndex.remove(index);
    if (upload != null) {
      upload.file.close();
    }
  }

  /** Verifies a file as its chunks are read, so that no request waits for all of it to be read. */
  static final class Upload {
    final CheckpointStore.Description description;

    private final DiskFile file;
    private final CRC32C checksum = new CRC32C();
    private long checksumOffset;
    private boolean idle;

    private Upload(CheckpointStore.Description description, DiskFile file) {
      this.description = description;
      this.file = file;
    }

    /** Returns null if the file turns out to be damaged. */
    @Nullable CheckpointChunk readChunk(long offset, int maxBytes) {
      idle = false;
      byte[] bytes = new byte[Math.clamp(description.fileSize() - offset, 0, maxBytes)];
      return file.readUntilError(offset, bytes, 0, bytes.length) == bytes.length
              && updateChecksum(offset, bytes)
          ? new CheckpointChunk(description.index(), description.fileSize(), offset, bytes)
          : null;
    }

    /** Returns false if {@code bytes} complete a checksum that differs from the stored one. */
    private boolean updateChecksum(long offset, byte[] bytes) {
      if (offset == 0) {
        checksum.reset();
      } else if (offset != checksumOffset) {
        return true;
      }
      long contentEnd = description.fileSize() - Integer.BYTES;
      checksum.update(bytes, 0, Math.clamp(contentEnd - offset, 0, bytes.length));
      checksumOffset = offset + bytes.length;
      return checksumOffset < description.fileSize()
          || Checksums.matchesStored(checksum, file, contentEnd);
    }
  }
}
