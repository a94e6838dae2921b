package io.schemalog.server.primary;

import io.schemalog.agent.leader.AgentContext;
import io.schemalog.agent.memory.MemoryBudget;
import io.schemalog.agent.state.ShardState;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.replication.ReplicatedLog;
import io.schemalog.server.storage.RowStore;
import io.schemalog.server.storage.tree.SliceScheduler;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * The collaborators that all of a server's services share. Owned by the event loop.
 *
 * @param worker the one thread that runs statements whose rows would stall the loop
 */
public record ServerContext(
    EventLoop loop,
    Executor worker,
    SliceScheduler slices,
    ReplicatedLog log,
    ShardState state,
    AppliedRows appliedRows,
    MemoryBudget memory,
    ServerOptions options) {
  /** Returns the context of a server whose state is empty. */
  public static ServerContext create(
      AgentContext agent, Executor worker, ServerOptions options, LongSupplier usedHeapBytes) {
    SliceScheduler slices = new SliceScheduler(agent.loop(), usedHeapBytes, options.ddlSpeed());
    AppliedRows rows = new AppliedRows(agent, slices, options.shardCount() > 1);
    agent
        .log()
        .setRebuild(
            new ReplicatedLog.Rebuild(
                () -> rows.getStore().isRekeying(), () -> rows.getStore().expediteRekeying()));
    return new ServerContext(
        agent.loop(), worker, slices, agent.log(), agent.state(), rows, agent.memory(), options);
  }

  /** Restoring a checkpoint replaces the store, so callers do not keep it beyond one event. */
  public RowStore rows() {
    return appliedRows.getStore();
  }
}
