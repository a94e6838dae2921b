package io.schemalog.rollout;

import io.schemalog.protocol.admin.Rollout;
import io.schemalog.protocol.admin.ShardProgress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A rollout's state and next steps, as the commands and the status page show them.
 *
 * @param updatedMillis as in {@code TimedRollout}
 * @param state the label of its status, or {@code reverting} or {@code reverted}
 * @param detail what it waits for, what has become of it or why it stopped; possibly empty
 * @param nextSteps what an operator can do, the likeliest first
 * @param keepsOldNames whether aliases of {@code --keep-old-names} await its completion
 */
public record RolloutReport(
    Rollout rollout,
    @Nullable Long updatedMillis,
    String state,
    String detail,
    List<NextStep> nextSteps,
    boolean keepsOldNames) {
  static final String REVERTED = "reverted";
  static final String REVERTING = "reverting";

  /** A command, as the {@code arguments} of {@code schemalog}. */
  public record NextStep(String purpose, List<String> arguments) {
    static NextStep of(String purpose, String command) {
      return new NextStep(purpose, List.of(("rollout " + command).split(" ")));
    }

    public String formatCommand() {
      return "schemalog " + String.join(" ", arguments);
    }
  }

  /** Returns whether the rollout is unfinished or uncompleted. */
  public boolean needsAttention() {
    return !rollout.status().isFinal() || keepsOldNames;
  }

  /** Returns whether a revert has undone it or is doing so. */
  public boolean isReverted() {
    return state.equals(REVERTED) || state.equals(REVERTING);
  }

  /** Returns the label of the shard's state, or else held, skipped, partial or reverted. */
  public String getShardState(ShardProgress progress) {
    if (progress.isHeld() && !progress.isCopying()) {
      return "held";
    }
    return switch (progress.state()) {
      case QUEUED -> rollout.status().isFinal() ? "skipped" : "queued";
      case PENDING -> rollout.status().isFinal() ? "partial" : "pending";
      case SAVED -> state.equals(REVERTED) ? REVERTED : "saved";
      case FAILED -> "failed";
    };
  }
}
