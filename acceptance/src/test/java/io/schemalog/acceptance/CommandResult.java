package io.schemalog.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.rpc.Futures;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** The exit status and output of a finished process. */
public record CommandResult(int exitStatus, String output, String errors) {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  /** Runs {@code command} with no input, and fails the test if it does not finish. */
  public static CommandResult run(List<String> command) {
    try {
      Process process = new ProcessBuilder(command).redirectInput(new File("/dev/null")).start();
      Future<String> output = readInBackground(process.getInputStream());
      Future<String> errors = readInBackground(process.getErrorStream());
      if (!process.waitFor(TIMEOUT)) {
        process.destroyForcibly();
        throw new AssertionError(command + " did not finish within " + TIMEOUT);
      }
      return new CommandResult(process.exitValue(), Futures.await(output), Futures.await(errors));
    } catch (IOException | InterruptedException e) {
      throw new AssertionError("cannot run " + command, e);
    }
  }

  /** Returns the command line that runs {@code schemalog} from the test class path. */
  public static List<String> createSchemalogCommand(String... arguments) {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "--enable-native-access=ALL-UNNAMED",
                "-Dstdout.encoding=UTF-8",
                "-cp",
                System.getProperty("java.class.path"),
                "io.schemalog.cli.Main"));
    command.addAll(List.of(arguments));
    return command;
  }

  /** Asserts exit status 0 and returns the standard output. */
  public String requireSuccess() {
    assertThat(exitStatus).as("exit status; errors: %s; output: %s", errors, output).isZero();
    return output;
  }

  private static Future<String> readInBackground(InputStream stream) {
    return CompletableFuture.supplyAsync(
        () -> {
          try (stream) {
            return new String(stream.readAllBytes(), UTF_8);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        task -> Thread.ofPlatform().daemon().start(task));
  }
}
