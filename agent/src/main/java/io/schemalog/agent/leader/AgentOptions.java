package io.schemalog.agent.leader;

import io.schemalog.agent.memory.MemoryLimits;
import io.schemalog.protocol.cluster.Settings;
import java.time.Duration;

/** The settings that a member uses with any backend. */
public record AgentOptions(
    MemoryLimits memoryLimits,
    Duration logRetention,
    long logSizeLimit,
    Duration streamBatchDelay,
    boolean isPacked) {

  public static AgentOptions of(Settings settings) {
    return new AgentOptions(
        MemoryLimits.forHeap(settings.get(Settings.SERVER_HEAP)),
        settings.get(Settings.LOG_RETENTION),
        settings.get(Settings.LOG_SIZE_LIMIT),
        settings.getStreamBatchDelay(),
        settings.isPacked());
  }
}
