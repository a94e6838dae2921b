package io.schemalog.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.launcher.JavaCommand;
import io.schemalog.protocol.rpc.Futures;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** The exit status and output of a finished process. */
public record CommandResult(int exitStatus, String output, String errors) {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  /**
   * Runs {@code command} with no input, and fails the test if it does not finish. Its standard
   * output is a regular file, as {@code stream --checkpoint} requires.
   */
  public static CommandResult run(List<String> command) {
    try {
      Path file = Files.createTempFile("schemalog-output", null);
      try {
        CommandResult result = run(command, Redirect.to(file.toFile()));
        return new CommandResult(
            result.exitStatus(), new String(Files.readAllBytes(file), UTF_8), result.errors());
      } finally {
        Files.delete(file);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Like {@link #run(List)}. The result has the standard output only if that is a pipe. */
  public static CommandResult run(List<String> command, Redirect standardOutput) {
    try {
      Process process =
          new ProcessBuilder(command)
              .redirectInput(new File("/dev/null"))
              .redirectOutput(standardOutput)
              .start();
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

  /** Runs {@code schemalog} from the test class path. */
  public static CommandResult runSchemalog(String... arguments) {
    return run(JavaCommand.createSchemalogCommand(arguments));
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
