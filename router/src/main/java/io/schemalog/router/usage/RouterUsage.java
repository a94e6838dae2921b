package io.schemalog.router.usage;

import io.schemalog.protocol.admin.RouterResponse;
import io.schemalog.protocol.admin.UsageSubject;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;

/** The {@link UsageRecorder}s of all query loops of a router. Thread-safe. */
public final class RouterUsage {
  /** The recorders together may take this fraction of the heap. */
  private static final int HEAP_DIVISOR = 16;

  private record Member(Executor loop, UsageRecorder recorder) {}

  private final List<Member> members = new CopyOnWriteArrayList<>();
  private final long bytesPerLoop;

  public RouterUsage(long heapBytes, int loopCount) {
    bytesPerLoop = heapBytes / HEAP_DIVISOR / loopCount;
  }

  /** Returns a recorder that {@code loop} owns. */
  public UsageRecorder createRecorder(Executor loop) {
    UsageRecorder recorder = new UsageRecorder(bytesPerLoop, System.currentTimeMillis());
    members.add(new Member(loop, recorder));
    return recorder;
  }

  /** Asks each loop in turn. Blocks. */
  public RouterResponse.Usage collectUsage(List<UsageSubject> subjects) {
    return RouterResponse.Usage.merge(
        members.stream()
            .map(member ->
                CompletableFuture.supplyAsync(
                        () -> member.recorder().getUsage(subjects), member.loop())
                    .join())
            .toList(),
        subjects.size());
  }
}
