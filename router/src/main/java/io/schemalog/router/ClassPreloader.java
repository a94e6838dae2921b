package io.schemalog.router;

import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/** Loads and verifies classes at the start, which a query loop would otherwise stop for. */
final class ClassPreloader {
  private static final String SUFFIX = ".class";

  private ClassPreloader() {}

  /** Initializes the classes of the package of {@code member}, and of the packages below it. */
  static void loadPackage(Class<?> member) {
    try {
      Path source = Path.of(member.getProtectionDomain().getCodeSource().getLocation().toURI());
      if (Files.isDirectory(source)) {
        loadClasses(source, member);
      } else {
        try (FileSystem archive = FileSystems.newFileSystem(source)) {
          loadClasses(archive.getPath("/"), member);
        }
      }
    } catch (IOException | URISyntaxException | ClassNotFoundException failure) {
      LoggerFactory.getLogger(ClassPreloader.class)
          .warn("cannot preload the package of {}", member, failure);
    }
  }

  private static void loadClasses(Path root, Class<?> member)
      throws IOException, ClassNotFoundException {
    try (Stream<Path> files = Files.walk(root.resolve(member.getPackageName().replace('.', '/')))) {
      for (String file : files.map(path -> root.relativize(path).toString()).toList()) {
        if (file.endsWith(SUFFIX)) {
          var _ = Class.forName(file.replace(SUFFIX, "").replace('/', '.'));
        }
      }
    }
  }
}
