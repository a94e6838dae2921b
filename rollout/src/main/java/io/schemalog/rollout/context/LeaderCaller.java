package io.schemalog.rollout.context;

import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;

/** Blocking calls to the leaders of the shards. Thread-safe. */
public interface LeaderCaller {
  /**
   * Sends {@code request}, possibly more than once.
   *
   * @throws io.schemalog.catalog.SqlException if the leader refuses it
   * @throws java.io.UncheckedIOException if none answers; it may have taken effect, or still do so
   */
  ControlResponse callLeader(int shard, ControlRequest request);

  default <R extends ControlResponse> R callLeader(
      int shard, ControlRequest request, Class<R> responseType) {
    return responseType.cast(callLeader(shard, request));
  }
}
