package io.schemalog.agent.stream;

import io.schemalog.agent.state.EndCheck;
import io.schemalog.protocol.stream.StreamMessage;
import java.time.Duration;

/** Holds a bounded reader's request until its {@link EndCheck} decides. Owned by the event loop. */
final class EndWait {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final int POLLS_PER_HEARTBEAT = 50;

  /** After this many polls the reader is told the reason, and asks again. */
  private static final int MAX_UNKNOWN_COUNT = 150;

  private final StreamContext context;
  private final ReaderChannel channel;
  private final EndCheck check;
  private final Runnable onComplete;
  private int pollCount;
  private int unknownCount;

  EndWait(StreamContext context, ReaderChannel channel, Runnable onComplete) {
    this.context = context;
    this.channel = channel;
    this.check = context.source().createEndCheck();
    this.onComplete = onComplete;
  }

  void poll() {
    if (!context.isLeader()) {
      channel.decline("the server is not the primary");
    }
    if (channel.isClosed()) {
      return;
    }
    switch (check.getOutcome()) {
      case EndCheck.Outcome.Complete _ -> onComplete.run();
      case EndCheck.Outcome.Incomplete(String reason) -> {
        channel.reply(new StreamMessage.EndIncomplete(reason));
        onComplete.run();
      }
      case EndCheck.Outcome.Refused(String reason) ->
          channel.finish(new StreamMessage.EndRefused(reason));
      case EndCheck.Outcome.Unknown(String reason) -> {
        if (++unknownCount > MAX_UNKNOWN_COUNT) {
          channel.decline(reason);
        } else {
          schedulePoll();
        }
      }
      case EndCheck.Outcome.Saving _ -> schedulePoll();
    }
  }

  private void schedulePoll() {
    if (++pollCount % POLLS_PER_HEARTBEAT == 0) {
      channel.reply(new StreamMessage.Heartbeat());
    }
    context.loop().schedule(POLL_INTERVAL, this::poll);
  }
}
