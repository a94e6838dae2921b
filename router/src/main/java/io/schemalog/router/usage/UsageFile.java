package io.schemalog.router.usage;

import static java.util.Objects.requireNonNull;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.file.DurableDirectories;
import io.schemalog.codec.file.FileOwners;
import io.schemalog.protocol.cluster.RestoreIds;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * A router's saved uses. The file holds a format version, these fields and a CRC-32C.
 *
 * @param isFinal whether the router saved it after its last query, so that no later use is missing
 * @param chunksByLoop for each query loop, results of {@link UsageRecorder#encodeTables}
 * @param dataId from {@link #formatDataId}
 */
record UsageFile(boolean isFinal, List<List<byte[]>> chunksByLoop, String dataId) {
  private static final int FORMAT_VERSION = 2;

  /** Ends with the generation if release 0.4.1 wrote it, and otherwise with the chunks. */
  private static final int FIRST_FORMAT_VERSION = 1;

  /** Returns a text that each restore changes, whichever release has run it. */
  static String formatDataId(int lowestGeneration, String restoreId) {
    return lowestGeneration + " " + restoreId;
  }

  static UsageFile read(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int length = bytes.length - Integer.BYTES;
    ByteReader reader = new ByteReader(bytes);
    boolean isIntact =
        length >= 1 && ByteBuffer.wrap(bytes).getInt(length) == computeChecksum(bytes, length);
    int version = isIntact ? reader.readVarInt() : 0;
    if (version != FORMAT_VERSION && version != FIRST_FORMAT_VERSION) {
      throw new IOException("it is damaged, or has another format");
    }
    return new UsageFile(
        reader.readBoolean(),
        reader.readList(_ -> reader.readList(ByteReader::readBytes)),
        version == FORMAT_VERSION
            ? reader.readString()
            : formatDataId(
                reader.remaining() > Integer.BYTES ? reader.readVarInt() : 0, RestoreIds.NO_ID));
  }

  /** Replaces {@code file} atomically and durably. */
  void write(Path file) throws IOException {
    ByteWriter writer = new ByteWriter();
    writer.writeVarInt(FORMAT_VERSION);
    writer.writeBoolean(isFinal);
    writer.writeList(
        chunksByLoop,
        (chunks, _) -> writer.writeList(chunks, (chunk, _) -> writer.writeBytes(chunk)));
    writer.writeString(dataId);
    writer.writeInt(computeChecksum(writer.array(), writer.size()));
    Path directory = requireNonNull(file.getParent());
    Path temporary = directory.resolve(file.getFileName() + ".new");
    DurableDirectories.createDirectories(directory);
    Files.write(
        FileOwners.createFileIfAbsent(temporary),
        writer.toByteArray(),
        StandardOpenOption.CREATE,
        StandardOpenOption.TRUNCATE_EXISTING,
        StandardOpenOption.DSYNC);
    Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
    DurableDirectories.syncDirectory(directory);
  }

  private static int computeChecksum(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }
}
