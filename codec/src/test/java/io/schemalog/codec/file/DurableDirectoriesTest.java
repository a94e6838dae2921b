package io.schemalog.codec.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurableDirectoriesTest {
  @Test
  void syncsTheParentOfEachNewDirectoryOnce(@TempDir Path root) throws IOException {
    Path directory = root.resolve("data/server");
    Path recordingFile = root.resolve("syncs.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      DurableDirectories.createDirectories(directory);
      DurableDirectories.createDirectories(directory);
      recording.dump(recordingFile);
    }

    assertThat(directory).isDirectory();
    assertThat(RecordingFile.readAllEvents(recordingFile))
        .map(event -> Path.of(event.getString("path")))
        .filteredOn(path -> path.startsWith(root))
        .containsExactlyInAnyOrder(root, root.resolve("data"));
  }
}
