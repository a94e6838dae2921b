package io.schemalog.agent.leader;

import io.schemalog.agent.memory.MemoryBudget;
import io.schemalog.agent.state.ShardState;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.replication.ReplicatedLog;
import java.util.concurrent.Executor;

/**
 * The collaborators that a member's services and its backend share. Owned by the event loop.
 *
 * @param background runs work that would stall the loop, one task at a time
 */
public record AgentContext(
    EventLoop loop,
    Executor background,
    ReplicatedLog log,
    ShardState state,
    MemoryBudget memory,
    AgentOptions options) {
  /** Returns the context of a member whose state is empty. */
  public static AgentContext create(
      int shard, EventLoop loop, Executor background, ReplicatedLog log, AgentOptions options) {
    return new AgentContext(
        loop,
        background,
        log,
        new ShardState(shard, loop, background, options.memoryLimits()),
        new MemoryBudget(options.memoryLimits()),
        options);
  }
}
