package io.schemalog.protocol.cluster;

import io.schemalog.codec.file.FileOwners;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A machine's copy of the configuration that the cluster stores. It lets a machine start added
 * nodes while no other runs. Nothing else depends on it, so its failures are only logged.
 */
record StoredConfigFile(Path directory) {
  private static final String FILE_NAME = "stored-cluster.yaml";

  @Nullable ClusterConfig read() {
    Path file = directory.resolve(FILE_NAME);
    try {
      return ClusterFile.parse(file.toString(), Files.readAllBytes(file));
    } catch (NoSuchFileException _) {
      return null;
    } catch (IOException | ClusterConfigException e) {
      LoggerFactory.getLogger(StoredConfigFile.class).warn("ignoring {}: {}", file, e.toString());
      return null;
    }
  }

  /** Leaves a later version, which another process of this machine may have written. */
  void write(ClusterConfig config) {
    ClusterConfig existing = read();
    if (!Files.isWritable(directory)
        || (existing != null
            && existing.hasIdentityOf(config)
            && existing.revision().version() >= config.revision().version())) {
      return;
    }
    try {
      Path temporary = Files.createTempFile(directory, ".writing", null);
      FileOwners.inheritOwner(temporary);
      Files.writeString(
          temporary, ClusterFile.format(config), StandardOpenOption.WRITE, StandardOpenOption.SYNC);
      Files.move(temporary, directory.resolve(FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      LoggerFactory.getLogger(StoredConfigFile.class)
          .warn("cannot write {}: {}", directory.resolve(FILE_NAME), e.toString());
    }
  }
}
