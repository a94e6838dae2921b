package io.schemalog.cli.stream;

import static java.util.Objects.requireNonNull;

import io.schemalog.codec.file.DurableDirectories;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.router.routing.shard.Outcome;
import io.schemalog.stream.ChangeStreamReader;
import io.schemalog.stream.Checkpoint;
import io.schemalog.stream.EventBatch;
import io.schemalog.stream.json.JsonEventWriter;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Standard output. An event is safe once it is written and, in a regular file, synced. */
public final class StandardOutputSink implements EventSink {
  private static final Path PATH = Path.of("/dev/stdout");

  // The file types of stat(2).
  private static final int TYPE_MASK = 0xF000;
  private static final int PIPE = 0x1000;
  private static final int SOCKET = 0xC000;

  private final OutputStream output = new FileOutputStream(FileDescriptor.out);
  private final JsonEventWriter writer;
  private final boolean isRegularFile = Files.isRegularFile(PATH);
  private final @Nullable CheckpointFile checkpointFile;
  private Deadline nextSave = Deadline.after(Duration.ZERO);

  /** After a failed write or sync, earlier events may be lost too, so no checkpoint follows. */
  private volatile boolean hasFailed;

  public StandardOutputSink(@Nullable CheckpointFile checkpointFile, String database)
      throws IOException {
    writer = new JsonEventWriter(output, database);
    this.checkpointFile = checkpointFile;
    if (checkpointFile != null && isRegularFile && Files.isReadable(PATH)) {
      prepareFile();
    } else if (checkpointFile == null && Files.exists(PATH) && isPipe()) {
      PipeCapacity.enlargeLater(ProcessHandle.current(), 1);
    }
  }

  /** Returns whether written events wait in a buffer that is lost if their consumer exits. */
  public static boolean isPipe() throws IOException {
    int type = (Integer) Files.getAttribute(PATH, "unix:mode") & TYPE_MASK;
    return type == PIPE || type == SOCKET;
  }

  @Override
  public void write(EventBatch batch) throws IOException {
    try {
      writer.write(batch.events());
    } catch (IOException e) {
      hasFailed = true;
      throw e;
    }
  }

  @Override
  public boolean afterPoll(ChangeStreamReader reader) throws IOException {
    if (nextSave.hasPassed()) {
      saveCheckpoint(reader);
      nextSave = Deadline.after(CheckpointFile.SAVE_INTERVAL);
    }
    return true;
  }

  @Override
  public void finish(ChangeStreamReader reader, Outcome outcome) throws IOException {
    if (!hasFailed) {
      saveCheckpoint(reader);
    }
  }

  /** Makes all that {@code reader} has delivered safe now. */
  public void saveCheckpoint(ChangeStreamReader reader) throws IOException {
    Checkpoint checkpoint = reader.getCheckpoint();
    if (checkpointFile != null && !checkpointFile.isSaved(checkpoint)) {
      if (isRegularFile) {
        hasFailed = true;
        FileDescriptor.out.sync();
        hasFailed = false;
      }
      checkpointFile.save(checkpoint);
    }
  }

  /** Makes the file's name durable, and ends a line that a crash has left incomplete. */
  private void prepareFile() throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(PATH.toFile(), "r")) {
      file.seek(Math.max(0, file.length() - 1));
      if (file.length() > 0 && file.read() != '\n') {
        output.write('\n');
      }
    }
    // An unlinked temporary file has no name.
    if ((Integer) Files.getAttribute(PATH, "unix:nlink") > 0) {
      DurableDirectories.syncDirectory(requireNonNull(PATH.toRealPath().getParent()));
    }
  }
}
