package io.schemalog.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.replication.message.PeerMessage.CheckpointRequest;
import io.schemalog.replication.simulation.SimulatedDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class CheckpointStoreTest {
  private static final int BUFFER_BYTES = 64;

  private final SimulatedDisk disk = new SimulatedDisk();
  private final CheckpointStore store = new CheckpointStore(disk, BUFFER_BYTES);

  @Test
  void failureAtAnyOperationLeavesTheOldOrTheNewCheckpoint() throws IOException {
    writeCheckpoint(store, 5);
    Set<Long> survivors = new HashSet<>();
    for (int changeCount = 0; changeCount < 15; changeCount++) {
      SimulatedDisk failing = disk.losePower(new SplittableRandom(0));
      CheckpointStore writer = new CheckpointStore(failing, BUFFER_BYTES);
      failing.failAfter(changeCount);
      try {
        writeCheckpoint(writer, 9);
      } catch (UncheckedIOException e) {
        assertThat(writer.current().index()).isEqualTo(5);
      }
      CheckpointStore reopened =
          new CheckpointStore(failing.losePower(new SplittableRandom(changeCount)), BUFFER_BYTES);
      assertThat(reopened.verify()).isTrue();
      assertThat(reopened.current().index()).isGreaterThanOrEqualTo(writer.current().index());
      survivors.add(reopened.current().index());
    }
    assertThat(survivors).containsExactlyInAnyOrder(5L, 9L);
  }

  @Test
  void damageToAnyByteIsDetected() throws IOException {
    writeCheckpoint(store, 5);
    for (int position = 0; position < store.current().fileSize(); position++) {
      SimulatedDisk damaged = disk.losePower(new SplittableRandom(0));
      damaged.flipBit(CheckpointStore.FILE_NAME, position, position % Byte.SIZE);
      CheckpointStore reopened = new CheckpointStore(damaged, BUFFER_BYTES);
      assertThat(reopened.verify()).isFalse();
      assertThat(reopened.current().index()).isZero();
    }
  }

  @Test
  void downloadIsPublishedOnlyIfIntactAndNotOlder() throws IOException {
    writeCheckpoint(store, 5);
    byte[] content = store.readChunk(new CheckpointRequest(1, 0, 0, 0), Integer.MAX_VALUE).bytes();
    CheckpointStore receiver = new CheckpointStore(new SimulatedDisk(), BUFFER_BYTES);

    assertThat(download(receiver, Arrays.copyOf(content, content.length - 1))).isZero();
    assertThat(download(receiver, content)).isEqualTo(5);
    writeCheckpoint(receiver, 9);
    assertThat(download(receiver, content)).isEqualTo(9);
  }

  @Test
  void replacedCheckpointIsServedUntilItsDownloadIsIdle() throws IOException {
    writeCheckpoint(store, 5);
    store.readChunk(new CheckpointRequest(1, 0, 0, 0), BUFFER_BYTES);
    writeCheckpoint(store, 9);
    CheckpointRequest request = new CheckpointRequest(1, 5, BUFFER_BYTES, 0);

    assertThat(store.getUploads().closeIdle()).isTrue();
    assertThat(store.readChunk(request, BUFFER_BYTES).checkpointIndex()).isEqualTo(5);
    assertThat(store.getUploads().closeIdle()).isTrue();
    assertThat(store.getUploads().closeIdle()).isFalse();
    assertThat(store.readChunk(request, BUFFER_BYTES).offset()).isZero();
  }

  @Test
  void uploadDiscardsADamagedCheckpointInsteadOfItsLastChunk() throws IOException {
    writeCheckpoint(store, 5);
    disk.flipBit(CheckpointStore.FILE_NAME, 30, 0);
    store.readChunk(new CheckpointRequest(1, 0, 0, 0), BUFFER_BYTES);

    assertThat(store.readChunk(new CheckpointRequest(1, 5, BUFFER_BYTES, 0), 1000)).isNull();
    assertThat(store.current().index()).isZero();
  }

  private static long download(CheckpointStore receiver, byte[] content) {
    receiver.writeDownloadChunk(0, content);
    receiver.finishDownload();
    return receiver.current().index();
  }

  private static void writeCheckpoint(CheckpointStore target, long index) throws IOException {
    target.write(index, 1, output -> output.write(new byte[200]));
  }
}
