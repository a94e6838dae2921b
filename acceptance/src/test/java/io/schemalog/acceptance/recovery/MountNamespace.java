package io.schemalog.acceptance.recovery;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.launcher.JavaCommand;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Makes a directory a mount point for the duration of one command. */
final class MountNamespace {
  private MountNamespace() {}

  /** Runs a command in a private mount namespace in which {@code mountPoint} is one. */
  static CommandResult runWithMountPoint(Path mountPoint, Path cluster, String... arguments) {
    List<String> prefix =
        List.of(
            "sh",
            "-c",
            "unshare -rm sh -c 'mount --bind \"$0\" \"$0\" && exec \"$@\"' \"$0\" \"$@\"",
            mountPoint.toString());
    List<String> command = new ArrayList<>(prefix);
    command.add("true");
    assumeTrue(CommandResult.run(command).exitStatus() == 0, "mount namespaces are available");
    command.removeLast();
    command.addAll(JavaCommand.createSchemalogCommand(arguments));
    command.addAll(List.of("--cluster", cluster.toString()));
    return CommandResult.run(command);
  }
}
