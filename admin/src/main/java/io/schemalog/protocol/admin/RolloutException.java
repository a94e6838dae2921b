package io.schemalog.protocol.admin;

import java.util.List;

/** Thrown when a rollout command is refused. The message is for the operator. */
public final class RolloutException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final transient List<UsageSubject> affected;

  public RolloutException(String message) {
    this(message, List.of());
  }

  public RolloutException(String message, List<UsageSubject> affected) {
    super(message);
    this.affected = affected;
  }

  /** Returns what the change of a refused dry run drops, renames or narrows. */
  public List<UsageSubject> getAffected() {
    return affected;
  }

  public static RolloutException createUnknown(String id) {
    return new RolloutException("there is no rollout '" + id + "'; see 'rollout list'");
  }
}
