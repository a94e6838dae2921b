package io.schemalog.server.primary;

import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.replication.ReplicatedLog;
import io.schemalog.server.memory.MemoryBudget;
import io.schemalog.server.state.ShardState;
import io.schemalog.server.storage.SliceScheduler;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * The collaborators that all of a server's services share. Owned by the event loop.
 *
 * @param background runs work that would stall the loop, one task at a time
 * @param worker the one thread that runs statements whose rows would stall the loop
 */
public record ServerContext(
    EventLoop loop,
    Executor background,
    Executor worker,
    SliceScheduler slices,
    ReplicatedLog log,
    ShardState state,
    MemoryBudget memory,
    ServerOptions options) {
  /** Returns the context of a server whose state is empty. */
  public static ServerContext create(
      int shard,
      EventLoop loop,
      Executor background,
      Executor worker,
      ReplicatedLog log,
      ServerOptions options,
      LongSupplier usedHeapBytes) {
    SliceScheduler slices = new SliceScheduler(loop, usedHeapBytes, options.ddlSpeed());
    return new ServerContext(
        loop,
        background,
        worker,
        slices,
        log,
        new ShardState(shard, loop, background, slices, options.memoryLimits()),
        new MemoryBudget(options.memoryLimits()),
        options);
  }
}
