package io.schemalog.launcher;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Builds the command lines of child JVMs that use this JVM's JDK and class path. */
public final class JavaCommand {
  static final String EXECUTABLE =
      Path.of(System.getProperty("java.home"), "bin", "java").toString();

  private JavaCommand() {}

  /** Returns a modifiable command line that runs {@code mainClass} with the serial collector. */
  public static List<String> create(
      List<String> jvmOptions, String mainClass, String... arguments) {
    List<String> command =
        new ArrayList<>(
            List.of(EXECUTABLE, "-XX:+UseSerialGC", "--enable-native-access=ALL-UNNAMED"));
    command.addAll(jvmOptions);
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), mainClass));
    command.addAll(List.of(arguments));
    return command;
  }

  /** Returns a modifiable command line that runs {@code schemalog} with {@code arguments}. */
  public static List<String> createSchemalogCommand(String... arguments) {
    return create(
        List.of("-XX:TieredStopAtLevel=1", "-Dstdout.encoding=UTF-8"),
        "io.schemalog.cli.Main",
        arguments);
  }
}
