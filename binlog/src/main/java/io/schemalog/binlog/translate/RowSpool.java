package io.schemalog.binlog.translate;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.file.DurableDirectories;
import io.schemalog.protocol.change.RowBatch;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one transaction, in blocks that each become a log entry. The last block is in memory
 * and the others are in a temporary file. Batches have no version index yet. Not thread-safe.
 */
final class RowSpool implements Closeable {
  static final int BLOCK_BYTES = 1 << 20;

  private final Path directory;
  private final List<Long> blockEnds = new ArrayList<>();
  private final Map<String, Integer> lastBlocks = new HashMap<>();
  private List<RowBatch> batches = new ArrayList<>();
  private long batchBytes;
  private @Nullable FileChannel file;

  RowSpool(Path directory) {
    this.directory = directory;
  }

  Set<String> getTables() {
    return lastBlocks.keySet();
  }

  boolean isEmpty() {
    return batches.isEmpty() && blockEnds.isEmpty();
  }

  void addBatch(RowBatch batch) throws IOException {
    if (batchBytes > 0 && batchBytes + batch.images().length > BLOCK_BYTES) {
      writeBlock();
    }
    batches.add(batch);
    batchBytes += getSize(batch);
    lastBlocks.put(batch.table(), blockEnds.size());
  }

  /** Returns the number of blocks, which is 1 for no rows. */
  int getBlockCount() {
    return blockEnds.size() + 1;
  }

  List<RowBatch> readBlock(int index) throws IOException {
    if (index == blockEnds.size()) {
      return batches;
    }
    long start = getStart(index);
    ByteBuffer block = ByteBuffer.allocate((int) (blockEnds.get(index) - start));
    while (block.hasRemaining()) {
      if (requireNonNull(file).read(block, start + block.position()) < 0) {
        throw new EOFException("the spool file in " + directory + " lacks block " + index);
      }
    }
    return new ByteReader(block.array()).readList(RowBatch::decode);
  }

  /** Returns the tables that have rows in a block after {@code index}. */
  List<String> listTablesAfter(int index) {
    return index == blockEnds.size()
        ? List.of()
        : lastBlocks.entrySet().stream()
            .filter(entry -> entry.getValue() > index)
            .map(Map.Entry::getKey)
            .toList();
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }

  private void writeBlock() throws IOException {
    if (file == null) {
      DurableDirectories.createDirectories(directory);
      Path path = directory.resolve(UUID.randomUUID() + ".spool");
      file = FileChannel.open(path, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
    }
    ByteWriter writer = new ByteWriter((int) batchBytes);
    writer.writeList(batches, RowBatch::encode);
    long start = getStart(blockEnds.size());
    for (ByteBuffer block = ByteBuffer.wrap(writer.array(), 0, writer.size());
        block.hasRemaining(); ) {
      file.write(block, start + block.position());
    }
    blockEnds.add(start + writer.size());
    batches = new ArrayList<>();
    batchBytes = 0;
  }

  private long getStart(int index) {
    return index == 0 ? 0 : blockEnds.get(index - 1);
  }

  /** Includes an estimate of the batch's header. */
  private static long getSize(RowBatch batch) {
    return batch.images().length + batch.table().length() + 32L;
  }
}
