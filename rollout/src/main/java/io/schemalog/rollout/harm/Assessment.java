package io.schemalog.rollout.harm;

import java.util.List;

/**
 * What the observations so far show.
 *
 * @param harms empty unless the rollout should pause
 * @param isSuspect whether a few more seconds of the same would show a harm
 */
public record Assessment(List<Harm> harms, boolean isSuspect) {
  public static final Assessment CLEAR = new Assessment(List.of(), false);
  static final Assessment SUSPECT = new Assessment(List.of(), true);

  static Assessment of(Harm harm) {
    return new Assessment(List.of(harm), false);
  }

  static Assessment combine(List<Assessment> parts) {
    return new Assessment(
        parts.stream().flatMap(part -> part.harms.stream()).toList(),
        parts.stream().anyMatch(Assessment::isSuspect));
  }
}
