package io.schemalog.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.schemalog.codec.file.FileOwners;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeName;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The files in {@code run/}: each node's process id, and the markers of stopped packed servers. */
final class RunFiles {
  private final ClusterDirectory directory;

  RunFiles(ClusterDirectory directory) {
    this.directory = directory;
  }

  /**
   * Returns the process that hosts {@code node}, even if it has stopped that server; never another
   * program that reuses its pid.
   */
  Optional<ProcessHandle> findHostProcess(NodeName node) {
    try {
      return ProcessHandle.of(Long.parseLong(Files.readString(getPidFile(node)).strip()))
          .filter(process -> {
            String commandLine = readCommandLine(process) + " ";
            return commandLine.contains(" " + node + " ")
                && commandLine.contains("Main " + directory.path() + " ");
          });
    } catch (NoSuchFileException | NumberFormatException _) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns why the process of {@code node} has stopped it; an empty text if it was asked to. */
  Optional<String> findStopReason(NodeName node) {
    try {
      return Optional.of(Files.readString(directory.getStopMarker(node)));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Sets whether the next process that hosts {@code node} leaves it stopped. */
  void setStopped(NodeName node, boolean stopped) throws IOException {
    Path marker = directory.getStopMarker(node);
    if (stopped) {
      PrivateFiles.createDirectories(requireNonNull(marker.getParent()));
      Files.writeString(FileOwners.createFileIfAbsent(marker), "");
    } else {
      Files.deleteIfExists(marker);
    }
  }

  void writePidFile(NodeName node, Process process) throws IOException {
    PrivateFiles.createDirectories(requireNonNull(getPidFile(node).getParent()));
    Files.writeString(FileOwners.createFileIfAbsent(getPidFile(node)), process.pid() + "\n");
  }

  /** Returns whether {@code node} has been started from this directory. */
  boolean hasPidFile(NodeName node) {
    return Files.exists(getPidFile(node));
  }

  /**
   * Returns the nodes that have been started from this directory, whether or not it still lists
   * them.
   */
  List<NodeName> listStartedNodes() {
    String[] names = directory.path().resolve("run").toFile().list();
    return Stream.of(names == null ? new String[0] : names)
        .filter(name -> name.matches("(shard\\d+-[abc]|router\\d+)\\.pid"))
        .map(name -> NodeName.parse(name.substring(0, name.indexOf('.'))))
        .toList();
  }

  void deletePidFile(NodeName node) {
    try {
      Files.deleteIfExists(getPidFile(node));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** {@link ProcessHandle} reports 4 KiB, which is less than the names of many servers. */
  private static String readCommandLine(ProcessHandle process) {
    try {
      Path file = Path.of("/proc", Long.toString(process.pid()), "cmdline");
      return new String(Files.readAllBytes(file), UTF_8).replace('\0', ' ');
    } catch (IOException _) {
      return process.info().commandLine().orElse("");
    }
  }

  private Path getPidFile(NodeName node) {
    return directory.path().resolve("run").resolve(node + ".pid");
  }
}
