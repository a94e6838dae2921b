package io.schemalog.router.statistics;

/** Learns where a client's statement runs. Called on its event loop, and only before its reply. */
public interface ShardObserver {
  /** For the router's own statements. */
  ShardObserver NONE = new ShardObserver() {};

  /** The statement runs on {@code shard} alone. */
  default void onShardChosen(int shard) {}

  /** One part of a read of several shards has ended; {@code errorNumber} is 0 for a success. */
  default void onPartFinished(int shard, int errorNumber) {}
}
