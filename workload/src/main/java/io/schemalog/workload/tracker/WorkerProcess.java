package io.schemalog.workload.tracker;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.launcher.JavaCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** The parent's handle on a {@link Worker}. */
final class WorkerProcess implements AutoCloseable {
  private final Process process;

  WorkerProcess(
      String role, Path cluster, NotificationDesign design, SyntheticSchema schema, String host)
      throws IOException {
    process =
        new ProcessBuilder(
                JavaCommand.create(
                    List.of(
                        "-Xms768m",
                        "-Dio.netty.leakDetection.level=disabled",
                        "-Xmx4g",
                        "-XX:+ExitOnOutOfMemoryError",
                        "--sun-misc-unsafe-memory-access=allow"),
                    Worker.class.getName(),
                    role,
                    cluster.toString(),
                    design.name(),
                    Integer.toString(schema.tableCount()),
                    Integer.toString(schema.shapeCount()),
                    host))
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
  }

  void begin(Worker.Step step, long... arguments) throws IOException {
    process
        .outputWriter(UTF_8)
        .append(step.name())
        .append(' ')
        .append(formatNumbers(arguments))
        .append('\n')
        .flush();
  }

  long[] awaitResult() throws IOException {
    String line = process.inputReader(UTF_8).readLine();
    if (line == null) {
      throw new IOException("benchmark process " + process.pid() + " failed; its error is above");
    }
    return parseNumbers(line);
  }

  static String formatNumbers(long[] numbers) {
    return Arrays.stream(numbers).mapToObj(Long::toString).collect(Collectors.joining(" "));
  }

  static long[] parseNumbers(String text) {
    return text.isEmpty()
        ? new long[0]
        : Arrays.stream(text.split(" ", -1)).mapToLong(Long::parseLong).toArray();
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
