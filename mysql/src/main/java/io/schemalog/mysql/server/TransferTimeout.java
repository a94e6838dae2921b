package io.schemalog.mysql.server;

import io.netty.channel.Channel;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Closes a connection whose client neither reads its reply nor finishes its command, while others
 * are refused the memory that it holds. Owned by the channel's event loop.
 */
final class TransferTimeout {
  static final Duration INTERVAL = Duration.ofSeconds(30);

  private final Channel channel;
  private final ConnectionBudget budget;
  private final BooleanSupplier holdsMemory;
  private boolean isScheduled;
  private boolean hasProgress;

  TransferTimeout(Channel channel, ConnectionBudget budget, BooleanSupplier holdsMemory) {
    this.channel = channel;
    this.budget = budget;
    this.holdsMemory = holdsMemory;
  }

  /** Called when a transfer starts or advances. */
  void recordProgress() {
    hasProgress = true;
    if (!isScheduled) {
      scheduleCheck();
    }
  }

  private void scheduleCheck() {
    hasProgress = false;
    isScheduled = channel.isActive() && holdsMemory.getAsBoolean();
    if (isScheduled) {
      long refusalCount = budget.getRefusalCount();
      var _ =
          channel
              .eventLoop()
              .schedule(() -> checkProgress(refusalCount), INTERVAL.toSeconds(), TimeUnit.SECONDS);
    }
  }

  private void checkProgress(long earlierRefusalCount) {
    if (!hasProgress
        && holdsMemory.getAsBoolean()
        && budget.getRefusalCount() > earlierRefusalCount) {
      channel.close();
    } else {
      scheduleCheck();
    }
  }
}
