package io.schemalog.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.catalog.LogPosition;
import io.schemalog.cli.CommandException;
import io.schemalog.cli.ExitStatus;
import io.schemalog.launcher.PrivateFiles;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.rpc.Futures;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The file that completes a backup. It is written last, and holds a checksum of every other file
 * and of itself. The format is in docs/backup.md.
 *
 * @param positions the last entry of each shard, in shard order
 * @param checksums the SHA-256 of each file, by its path in the backup
 */
record Manifest(Instant time, List<LogPosition> positions, SortedMap<String, String> checksums) {
  private static final String FILE_NAME = "manifest";
  private static final String HEADER = "schemalog-backup 1";
  private static final String TRAILER = "end ";
  private static final int MAX_CONCURRENT_FILES = 8;

  static Path getShardDirectory(Path backup, int shard) {
    return backup.resolve("shard" + shard);
  }

  /** Completes {@code backup}, whose other files must be durable. */
  static void write(Path backup, Instant time, List<LogPosition> positions) throws IOException {
    StringBuilder text = new StringBuilder(HEADER + "\ntime " + time + "\n");
    positions.forEach(position -> text.append("position ").append(position).append('\n'));
    Futures.mapConcurrently(
            listWrittenFiles(backup, positions.size()),
            MAX_CONCURRENT_FILES,
            file ->
                "file %s %s\n"
                    .formatted(
                        copyFile(file, OutputStream.nullOutputStream()), backup.relativize(file)))
        .forEach(text::append);
    PrivateFiles.write(
        backup.resolve(FILE_NAME), text + TRAILER + computeChecksum(text.toString()) + "\n");
  }

  /**
   * Reads the manifest of {@code backup}, and refuses one that is missing, incomplete or damaged.
   */
  static Manifest read(Path backup) throws IOException {
    Path file = backup.resolve(FILE_NAME);
    if (!Files.isRegularFile(file)) {
      throw new CommandException(
          ExitStatus.FAILURE, backup + " is not a complete backup: it has no " + FILE_NAME);
    }
    String text = new String(Files.readAllBytes(file), UTF_8);
    String body = text.substring(0, Math.max(0, text.lastIndexOf("\n" + TRAILER) + 1));
    if (!text.equals(body + TRAILER + computeChecksum(body) + "\n")) {
      throw createDamageError(file, "fails its checksum");
    }
    if (!body.startsWith(HEADER + "\n")) {
      throw new CommandException(ExitStatus.FAILURE, file + " has the format of a later release");
    }
    Instant time = Instant.EPOCH;
    List<LogPosition> positions = new ArrayList<>();
    SortedMap<String, String> checksums = new TreeMap<>();
    for (String line : body.lines().skip(1).toList()) {
      String[] fields = line.split(" ", 3);
      if (fields.length == 2 && fields[0].equals("time")) {
        time = Instant.parse(fields[1]);
      } else if (fields.length == 2 && fields[0].equals("position")) {
        positions.add(LogPosition.parse(fields[1]));
      } else if (fields.length == 3 && fields[2].matches("(\\w+/)?\\w[\\w.-]*")) {
        checksums.put(fields[2], fields[1]);
      } else {
        throw createDamageError(file, "has the invalid line '" + line + "'");
      }
    }
    Manifest manifest = new Manifest(time, positions, checksums);
    manifest.requireComplete(backup);
    return manifest;
  }

  /** Reads every listed file, and throws if one is missing or differs. */
  void verifyFiles(Path backup) {
    Futures.forEachConcurrently(
        checksums.keySet(),
        MAX_CONCURRENT_FILES,
        name -> copyVerified(backup, name, OutputStream.nullOutputStream()));
  }

  /** Returns the paths of the files of {@code shard}, relative to the backup. */
  List<String> listShardFiles(int shard) {
    Path directory = getShardDirectory(Path.of(""), shard);
    return checksums.keySet().stream().filter(name -> Path.of(name).startsWith(directory)).toList();
  }

  /** Copies file {@code name} to {@code output}, and throws if it is missing or differs. */
  void copyVerified(Path backup, String name, OutputStream output) {
    Path file = backup.resolve(name);
    if (!copyFile(file, output).equals(checksums.get(name))) {
      throw createDamageError(file, "fails its checksum");
    }
  }

  /** Release 0.4.0 listed no file of a backup that it wrote through a symbolic link. */
  private void requireComplete(Path backup) {
    if (!checksums.containsKey(ClusterDirectory.getClusterFile(Path.of("")).toString())
        || positions.isEmpty()
        || !IntStream.range(0, positions.size()).allMatch(this::hasCheckpointAndLog)) {
      throw new CommandException(
          ExitStatus.FAILURE,
          backup
              + " is incomplete: its manifest does not list cluster.yaml and each shard's checkpoint and log");
    }
  }

  private boolean hasCheckpointAndLog(int shard) {
    List<String> names = listShardFiles(shard);
    return names.stream().anyMatch(name -> name.endsWith("/checkpoint"))
        && names.stream().anyMatch(name -> name.endsWith(".log"));
  }

  /** Does not walk {@code backup}, which may be a symbolic link or hold a lost+found. */
  private static NavigableSet<Path> listWrittenFiles(Path backup, int shardCount)
      throws IOException {
    NavigableSet<Path> files = new TreeSet<>(List.of(ClusterDirectory.getClusterFile(backup)));
    Arrays.stream(Credential.values())
        .map(credential -> ClusterDirectory.getSecretFile(backup, credential))
        .filter(Files::exists)
        .forEach(files::add);
    for (int shard = 0; shard < shardCount; shard++) {
      try (Stream<Path> entries = Files.list(getShardDirectory(backup, shard))) {
        entries.forEach(files::add);
      }
    }
    return files;
  }

  /** Returns the checksum of the copied bytes. */
  private static String copyFile(Path file, OutputStream output) {
    MessageDigest digest = createDigest();
    try (InputStream input = new DigestInputStream(Files.newInputStream(file), digest)) {
      input.transferTo(output);
    } catch (NoSuchFileException _) {
      throw createDamageError(file, "is missing");
    } catch (IOException e) {
      throw new UncheckedIOException("cannot copy " + file + ": " + e, e);
    }
    return HexFormat.of().formatHex(digest.digest());
  }

  static String computeChecksum(String text) {
    return HexFormat.of().formatHex(createDigest().digest(text.getBytes(UTF_8)));
  }

  private static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }

  private static CommandException createDamageError(Path file, String problem) {
    return new CommandException(
        ExitStatus.FAILURE, "the backup is damaged: " + file + " " + problem);
  }
}
