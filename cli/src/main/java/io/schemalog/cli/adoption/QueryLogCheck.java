package io.schemalog.cli.adoption;

import io.schemalog.cli.CommandException;
import io.schemalog.cli.ExitStatus;
import io.schemalog.cli.ProgressReporter;
import io.schemalog.protocol.cluster.MysqlSources;
import io.schemalog.protocol.rpc.Futures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads general query logs in batches, and shares their connections among the cores. */
record QueryLogCheck(
    MysqlSources sources, FleetSchema schema, boolean isMultiMode, ShapeReport report) {
  static final Path STANDARD_INPUT = Path.of("-");

  private static final int MAX_THREAD_COUNT = 16;
  private static final int MAX_BATCH_BYTES = 16 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 100;

  /** Each file has its own connections, since it may be another server's. */
  void checkLog(Path log) {
    String name = log.toString();
    int threadCount = Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors());
    ProgramStatements programs = new ProgramStatements(schema.streamProgramBodies());
    List<QueryLogReplay> replays =
        Stream.generate(() -> new QueryLogReplay(sources, schema, programs, isMultiMode, report))
            .limit(threadCount)
            .toList();
    ProgressReporter progress = new ProgressReporter();
    try (GeneralLogReader reader =
        new GeneralLogReader(log.equals(STANDARD_INPUT) ? System.in : Files.newInputStream(log))) {
      List<GeneralLogReader.Entry> first = readBatch(reader);
      if (first.isEmpty()) {
        throw new IOException("it has no entry of MySQL's general query log");
      }
      for (List<GeneralLogReader.Entry> batch = first;
          !batch.isEmpty();
          batch = readBatch(reader)) {
        replayBatch(batch, replays, name);
        progress.report("Checked " + batch.getLast().lineNumber() + " lines of " + name);
      }
    } catch (IOException failure) {
      throw new CommandException(
          ExitStatus.USAGE, "cannot read --query-log " + name + ": " + failure.getMessage());
    }
  }

  private static List<GeneralLogReader.Entry> readBatch(GeneralLogReader reader)
      throws IOException {
    List<GeneralLogReader.Entry> batch = new ArrayList<>();
    long byteCount = 0;
    for (GeneralLogReader.Entry entry;
        byteCount < MAX_BATCH_BYTES && (entry = reader.readEntry()) != null; ) {
      batch.add(entry);
      byteCount += ENTRY_OVERHEAD_BYTES + (entry.argument() == null ? 0 : entry.argument().length);
    }
    return batch;
  }

  private static void replayBatch(
      List<GeneralLogReader.Entry> batch, List<QueryLogReplay> replays, String file) {
    Futures.forEachConcurrently(
        IntStream.range(0, replays.size()).boxed().toList(),
        replays.size(),
        index ->
            batch.stream()
                .filter(entry -> entry.connectionId() % replays.size() == index)
                .forEach(entry -> replays.get(index).acceptEntry(entry, file)));
  }
}
