package io.schemalog.router.metadata;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * A child JVM that runs {@link EngineMain}. H2 can neither bound nor cancel its planning, so the
 * limits of a query are that process's heap and its termination. One thread at a time uses it.
 */
final class EngineProcess {
  /** The exit status of {@code -XX:+ExitOnOutOfMemoryError}. */
  static final int OUT_OF_MEMORY_STATUS = 3;

  private static final Duration START_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(1);

  private final MetadataService.Limits limits;
  private final Process process;
  private final DataInputStream input;
  private final DataOutputStream output;
  private SchemaSnapshot mirrored = new SchemaSnapshot("", List.of());

  /** Ends the process when it expires. Completing it first cancels that. */
  private CompletableFuture<Boolean> timeout = CompletableFuture.completedFuture(true);

  /** Returns once the engine is ready. */
  EngineProcess(MetadataService.Limits limits) {
    this.limits = limits;
    ProcessBuilder builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xms8m",
            "-Xmx" + limits.heapBytes(),
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "-XX:-UsePerfData",
            "-XX:+ExitOnOutOfMemoryError",
            // The standard output carries the responses.
            "-XX:+DisplayVMOutputToStderr",
            "-Xlog:disable",
            "-cp",
            System.getProperty("java.class.path"),
            EngineMain.class.getName(),
            Long.toString(ProcessHandle.current().pid()),
            Long.toString(limits.maxResultBytes()));
    // These may choose another collector, or an agent with the router's port.
    List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS")
        .forEach(builder.environment()::remove);
    try {
      process = builder.redirectError(ProcessBuilder.Redirect.INHERIT).start();
      input = new DataInputStream(process.getInputStream());
      output = new DataOutputStream(process.getOutputStream());
      scheduleTermination(START_TIMEOUT);
      readFrame(input);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot start the information_schema engine", e);
    }
  }

  /** Cancels the pending termination, and returns whether the process can take a query. */
  boolean tryAcquire() {
    return timeout.complete(true) && process.isAlive();
  }

  MetadataResult execute(
      String sql, List<Argument> arguments, Collation collation, SchemaSnapshot snapshot) {
    ByteWriter request = new ByteWriter();
    scheduleTermination(limits.timeout());
    TableMirror.writeUpdate(mirrored, snapshot, request);
    request.writeString(sql);
    request.writeList(arguments, Argument::encode);
    request.writeString(collation.name());
    mirrored = snapshot;
    ByteReader response;
    try {
      writeFrame(request, output);
      response = readFrame(input);
    } catch (IOException e) {
      throw createTerminationError(e);
    }
    if (tryAcquire()) {
      scheduleTermination(IDLE_TIMEOUT);
    }
    if (!response.readBoolean()) {
      throw SqlException.decode(response);
    }
    return MetadataResult.decode(response);
  }

  private void scheduleTermination(Duration delay) {
    timeout.complete(true);
    timeout = new CompletableFuture<>();
    var _ =
        timeout
            .orTimeout(delay.toNanos(), TimeUnit.NANOSECONDS)
            .exceptionally(_ -> process.toHandle().destroyForcibly());
  }

  private SqlException createTerminationError(IOException cause) {
    int status = process.onExit().join().exitValue();
    boolean hasExpired = !timeout.complete(true);
    if (!hasExpired && status != OUT_OF_MEMORY_STATUS) {
      return new SqlException(
          SqlError.INTERNAL_ERROR,
          "The information_schema engine ended with exit status " + status,
          cause);
    }
    String reason =
        hasExpired
            ? "did not finish within " + limits.timeout().toMillis() + " ms"
            : "needs more memory than " + limits.heapBytes() + " bytes";
    return new SqlException(
        SqlError.LIMIT_EXCEEDED,
        "The information_schema query " + reason + "; restrict it by TABLE_NAME");
  }

  static void writeFrame(ByteWriter frame, DataOutputStream output) throws IOException {
    output.writeInt(frame.size());
    output.write(frame.array(), 0, frame.size());
    output.flush();
  }

  static ByteReader readFrame(DataInputStream input) throws IOException {
    byte[] frame = new byte[input.readInt()];
    input.readFully(frame);
    return new ByteReader(frame);
  }
}
