package io.schemalog.rollout.store;

import io.schemalog.protocol.admin.Rollout;
import org.jspecify.annotations.Nullable;

/**
 * A rollout's state, and when a router last stored it.
 *
 * @param updatedMillis for a rollout that needs no driver, when it stopped; null if a release
 *     before 0.3.0 stored it
 */
public record TimedRollout(Rollout rollout, @Nullable Long updatedMillis) {}
