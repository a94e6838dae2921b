package io.schemalog.agent.fault;

import java.util.ServiceLoader;

/**
 * Faults that a test injects into a real process, by putting a provider of this interface on its
 * class path. The product has none, so each call is a constant.
 */
public interface FaultHooks {
  FaultHooks INSTANCE =
      ServiceLoader.load(FaultHooks.class).findFirst().orElse(new FaultHooks() {});

  /** Returns whether a query runs whatever structure it was planned against. */
  default boolean skipsQueryGuard() {
    return false;
  }

  /** Returns whether rows are streamed with their table's current definition. */
  default boolean streamsCurrentDefinitions() {
    return false;
  }

  /** Called before the leader logs a schema change. */
  default void onChangeProposed() {}

  /** Called before a committed schema change is applied. */
  default void onChangeCommitted() {}

  /** Called when a schema change ends. Returns whether its sender gets no answer. */
  default boolean dropsChangeOutcome() {
    return false;
  }

  default boolean dropsOutgoingReplication() {
    return false;
  }

  default boolean dropsIncomingReplication() {
    return false;
  }
}
