package io.schemalog.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeName;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The JVM's ahead-of-time caches of a cluster directory, one for servers and one for routers. They
 * hold loaded classes and method profiles, which all processes of a machine then share. A cache is
 * valid for one JDK and one set of jars, so its name is a hash of those.
 */
public final class AotCache {
  private final Path directory;
  private final String key;

  AotCache(ClusterDirectory cluster, String classPath) {
    directory = cluster.path().resolve("aot");
    String identity =
        System.getProperty("java.home")
            + Runtime.version()
            + Stream.of(classPath.split(File.pathSeparator, -1))
                .map(File::new)
                .map(jar -> jar + " " + jar.length() + " " + jar.lastModified())
                .toList();
    key = UUID.nameUUIDFromBytes(identity.getBytes(UTF_8)).toString();
  }

  public boolean exists() {
    return Files.exists(getFile(true)) && Files.exists(getFile(false));
  }

  /** Replaces this cache with the one that a training cluster has recorded. */
  public void replaceWith(AotCache recorded) throws IOException {
    if (Files.exists(directory)) {
      FileTrees.delete(directory);
    }
    recorded.extractTlsLibrary();
    Files.move(recorded.directory, directory);
  }

  /** Netty otherwise extracts a copy for each process, whose 2 MB of pages are not shared. */
  private void extractTlsLibrary() throws IOException {
    String fileName = "libnetty_tcnative_linux_x86_64.so";
    try (InputStream library =
        ClassLoader.getSystemResourceAsStream("META-INF/native/" + fileName)) {
      if (library != null) {
        Files.copy(library, directory.resolve(fileName));
      }
    }
  }

  List<String> getUseOptions(NodeName node) {
    // Mapping the cache at its own address lets the processes share its pages.
    return exists()
        ? List.of(
            "-XX:AOTCache=" + getFile(node.isServer()),
            "-XX:+UnlockDiagnosticVMOptions",
            "-XX:ArchiveRelocationMode=0",
            "-Djava.library.path=" + directory)
        : List.of();
  }

  List<String> getRecordOptions(NodeName node) throws IOException {
    PrivateFiles.createDirectories(directory);
    return List.of("-XX:AOTCacheOutput=" + getFile(node.isServer()));
  }

  private Path getFile(boolean isServer) {
    return directory.resolve((isServer ? "server-" : "router-") + key + ".aot");
  }
}
