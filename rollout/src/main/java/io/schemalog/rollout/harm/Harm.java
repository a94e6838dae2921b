package io.schemalog.rollout.harm;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Evidence that a change hurts one statement shape.
 *
 * @param symptom the error number, or {@link #SLOWDOWN}
 * @param shards the changed shards that show it
 * @param evidence one sentence for the operator, without literals
 */
public record Harm(int symptom, List<Integer> shards, String evidence) {
  public static final int SLOWDOWN = 0;

  /** Returns the evidence of the first harm with each symptom, which a resume then accepts. */
  public static String describeHarms(List<Harm> harms) {
    Map<Integer, String> firstEvidence = new LinkedHashMap<>();
    harms.forEach(harm -> firstEvidence.putIfAbsent(harm.symptom, harm.evidence));
    int otherCount = harms.size() - firstEvidence.size();
    return "it paused itself, since "
        + String.join("; ", firstEvidence.values())
        + (otherCount == 0
            ? ""
            : "; likewise for "
                + otherCount
                + " more "
                + (otherCount == 1 ? "statement" : "statements"));
  }
}
