package io.schemalog.router.usage;

import static java.util.Objects.requireNonNull;

import io.schemalog.codec.file.DurableDirectories;
import io.schemalog.protocol.admin.RouterResponse;
import io.schemalog.protocol.admin.UsageSubject;
import io.schemalog.protocol.rpc.Futures;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link UsageRecorder}s of all query loops of a router, and their file. After a crash the file
 * lacks the last uses, so the records count as complete only from the restart. Thread-safe.
 */
public final class RouterUsage {
  private static final Logger LOG = LoggerFactory.getLogger(RouterUsage.class);

  /** The recorders together may take this fraction of the heap. */
  private static final int HEAP_DIVISOR = 16;

  private static final Duration SAVE_INTERVAL = Duration.ofMinutes(1);

  /** Keeps each task on a query loop near 100 microseconds. */
  private static final int TABLES_PER_CHUNK = 64;

  private record Member(Executor loop, UsageRecorder recorder) {
    <T> T call(Function<UsageRecorder, T> action) {
      return CompletableFuture.supplyAsync(() -> action.apply(recorder), loop).join();
    }
  }

  private final List<Member> members = new CopyOnWriteArrayList<>();
  private final Path file;
  private final long bytesPerLoop;
  private final int loopCount;
  private final String dataId;

  /** What the previous process saved, until the last recorder has taken its part. */
  private UsageFile loaded = new UsageFile(false, List.of(), "");

  private boolean isClosed;

  /**
   * Loads {@code file}. If it is missing or unreadable, the records start now. So they do if it is
   * of another restore: restored data may have been used through another cluster.
   */
  public RouterUsage(
      Path file, long heapBytes, int loopCount, int lowestGeneration, String restoreId) {
    this.dataId = UsageFile.formatDataId(lowestGeneration, restoreId);
    this.file = file;
    this.bytesPerLoop = heapBytes / HEAP_DIVISOR / loopCount;
    this.loopCount = loopCount;
    try {
      UsageFile saved = UsageFile.read(file);
      new UsageFile(false, saved.chunksByLoop(), dataId).write(file);
      loaded =
          new UsageFile(
              saved.isFinal() && saved.dataId().equals(dataId), saved.chunksByLoop(), dataId);
    } catch (NoSuchFileException _) {
      // This is the router's first start.
    } catch (IOException e) {
      LOG.warn("the recorded uses in {} are ignored: {}", file, e.toString());
      deleteOutdatedFile();
    }
  }

  /** The next process would take the file for complete, although it lacks this one's queries. */
  private void deleteOutdatedFile() {
    try {
      if (Files.isRegularFile(file)) {
        Files.delete(file);
        DurableDirectories.syncDirectory(requireNonNull(file.toAbsolutePath().getParent()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot rewrite or delete the recorded uses in " + file + ": " + e, e);
    }
  }

  /** Returns a recorder that {@code loop} owns. Called once for each loop, before any query. */
  public synchronized UsageRecorder createRecorder(Executor loop) {
    UsageRecorder recorder =
        new UsageRecorder(bytesPerLoop, loaded.isFinal() ? 0 : System.currentTimeMillis());
    for (int index = members.size(); index < loaded.chunksByLoop().size(); index += loopCount) {
      loaded.chunksByLoop().get(index).forEach(recorder::mergeTables);
    }
    members.add(new Member(loop, recorder));
    if (members.size() == loopCount) {
      loaded = new UsageFile(false, List.of(), "");
    }
    return recorder;
  }

  public void startSaving() {
    Thread.startVirtualThread(() -> {
      while (true) {
        Futures.sleep(SAVE_INTERVAL);
        save(/* isFinal= */ false);
      }
    });
  }

  /** Saves the records as complete. The router must take no more queries. Blocks. */
  public void close() {
    save(/* isFinal= */ true);
  }

  /** Asks each loop in turn. Blocks. */
  public RouterResponse.Usage collectUsage(List<UsageSubject> subjects) {
    return RouterResponse.Usage.merge(
        members.stream()
            .map(member -> member.call(recorder -> recorder.getUsage(subjects)))
            .toList(),
        subjects.size());
  }

  synchronized void save(boolean isFinal) {
    if (isClosed) {
      return;
    }
    isClosed = isFinal;
    try {
      new UsageFile(isFinal, members.stream().map(RouterUsage::encodeChunks).toList(), dataId)
          .write(file);
    } catch (IOException e) {
      LOG.warn("cannot save the recorded uses in {}: {}", file, e.toString());
    }
  }

  /** The last chunk has no table, and carries the time from which the records are complete. */
  private static List<byte[]> encodeChunks(Member member) {
    return Stream.concat(
            member.call(UsageRecorder::listTableKeys).stream()
                .gather(Gatherers.windowFixed(TABLES_PER_CHUNK)),
            Stream.of(List.<Long>of()))
        .map(keys -> member.call(recorder -> recorder.encodeTables(keys)))
        .toList();
  }
}
