package io.schemalog.rollout.harm;

import java.util.List;

/**
 * Evidence that a change hurts one statement shape.
 *
 * @param symptom the error number, or {@link #SLOWDOWN}
 * @param shards the changed shards that show it
 * @param evidence one sentence for the operator, without literals
 */
public record Harm(int symptom, List<Integer> shards, String evidence) {
  public static final int SLOWDOWN = 0;
}
