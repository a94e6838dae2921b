package io.schemalog.acceptance.checked;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/** Compiles modified copies of product classes, which shadow the originals on a class path. */
final class PatchedClasses {
  private final Path directory;
  private final Map<Path, String> sources = new HashMap<>();

  PatchedClasses(Path directory) {
    this.directory = directory;
  }

  /** Inserts {@code code} at the start of the only method called {@code methodName}. */
  PatchedClasses insertAtStart(String className, String methodName, String code) {
    return replace(
        className,
        "(?<=\\w) " + methodName + "\\([^)]*\\) \\{",
        "$0" + Matcher.quoteReplacement(code));
  }

  /**
   * Replaces the only match of {@code regex} in a class of module {@code agent} or {@code server}.
   */
  PatchedClasses replace(String className, String regex, String replacement) {
    Path file =
        Stream.of("agent", "server")
            .map(module ->
                Path.of(
                    System.getProperty("schemalog.home"),
                    module,
                    "src/main/java/io/schemalog",
                    module,
                    className + ".java"))
            .filter(Files::exists)
            .findFirst()
            .orElseThrow();
    String source = sources.computeIfAbsent(file, PatchedClasses::readSource);
    assertThat(Pattern.compile(regex).matcher(source).results())
        .as("matches of %s in %s", regex, file)
        .hasSize(1);
    sources.put(file, source.replaceFirst(regex, replacement));
    return this;
  }

  /** Returns this JVM's class path, with the patched classes first. */
  String compile() throws IOException {
    String classPath = System.getProperty("java.class.path");
    List<String> arguments =
        new ArrayList<>(List.of("-proc:none", "-cp", classPath, "-d", directory.toString()));
    for (Map.Entry<Path, String> source : sources.entrySet()) {
      arguments.add(
          Files.writeString(directory.resolve(source.getKey().getFileName()), source.getValue())
              .toString());
    }
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, arguments.toArray(String[]::new)))
        .isZero();
    return directory + File.pathSeparator + classPath;
  }

  private static String readSource(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
