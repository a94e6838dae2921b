package io.schemalog.acceptance;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;

/** Runs the manual's shell commands in a {@code directory} that has a {@code bin/schemalog}. */
public record ManualShell(Path directory) {
  /** Writes a {@code bin/schemalog} that runs {@code command}, in which "$@" is its arguments. */
  public static ManualShell create(Path directory, List<String> command) throws IOException {
    Path launcher = Files.createDirectory(directory.resolve("bin")).resolve("schemalog");
    String words = command.stream().map(word -> '"' + word + '"').collect(joining(" "));
    Files.writeString(launcher, "#!/bin/sh\nexec " + words + "\n");
    Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
    return new ManualShell(directory);
  }

  /** Runs {@code commands} until one of them fails. */
  public CommandResult run(String commands) {
    return CommandResult.run(List.of("sh", "-ec", "cd \"$0\"\n" + commands, directory.toString()));
  }
}
