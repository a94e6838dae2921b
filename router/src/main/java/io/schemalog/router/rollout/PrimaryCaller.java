package io.schemalog.router.rollout;

import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import java.util.List;

/** Blocking calls to the primaries of the shards. Thread-safe. */
interface PrimaryCaller {
  /**
   * Sends {@code request}, possibly more than once.
   *
   * @throws io.schemalog.catalog.SqlException if the primary refuses it
   * @throws java.io.UncheckedIOException if none answers; it may have taken effect, or still do so
   */
  ControlResponse callPrimary(int shard, ControlRequest request);

  default <R extends ControlResponse> R callPrimary(
      int shard, ControlRequest request, Class<R> responseType) {
    return responseType.cast(callPrimary(shard, request));
  }

  /** Returns the current versions of those of {@code tables} that exist. */
  default ControlResponse.Tables describeTables(int shard, List<String> tables) {
    return callPrimary(
        shard, new ControlRequest.DescribeTables(tables), ControlResponse.Tables.class);
  }
}
