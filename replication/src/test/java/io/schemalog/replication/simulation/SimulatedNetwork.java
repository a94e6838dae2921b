package io.schemalog.replication.simulation;

import static io.schemalog.replication.ReplicatedLog.MEMBER_COUNT;

import io.schemalog.replication.message.Envelope;
import io.schemalog.replication.message.PeerMessage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** Carries encoded messages between members, with loss, delay, duplication and one-way cuts. */
final class SimulatedNetwork {
  private static final int MAX_STRAGGLER_MILLIS = 5 * Simulation.ELECTION_TIMEOUT_MILLIS;

  private final Simulation simulation;
  private final boolean[][] blocked = new boolean[MEMBER_COUNT][MEMBER_COUNT];
  private final int[] addedDelayMillis = new int[MEMBER_COUNT];
  private final Map<Integer, List<byte[]>> sentMessages = new HashMap<>();
  private UnaryOperator<PeerMessage> rewriter = UnaryOperator.identity();

  SimulatedNetwork(Simulation simulation) {
    this.simulation = simulation;
  }

  void setRewriter(UnaryOperator<PeerMessage> newRewriter) {
    rewriter = newRewriter;
  }

  void setBlocked(int sender, int recipient, boolean value) {
    blocked[sender][recipient] = value;
  }

  /** Delays each message from {@code sender} by {@code delayMillis} more than the others'. */
  void setAddedDelay(int sender, int delayMillis) {
    addedDelayMillis[sender] = delayMillis;
  }

  void heal() {
    for (boolean[] row : blocked) {
      Arrays.fill(row, false);
    }
  }

  void send(int recipient, Envelope envelope) {
    Conditions conditions = simulation.conditions();
    if (blocked[envelope.sender()][recipient] || drawChance(conditions.lossPercent())) {
      return;
    }
    byte[] bytes =
        Envelope.CODEC.toBytes(
            new Envelope(
                envelope.logId(),
                envelope.sender(),
                envelope.incarnation(),
                envelope.generations(),
                rewriter.apply(envelope.message())));
    do {
      int maxDelayMillis =
          drawChance(conditions.stragglerPercent())
              ? MAX_STRAGGLER_MILLIS
              : conditions.maxDelayMillis();
      simulation
          .scheduler()
          .schedule(
              1 + addedDelayMillis[envelope.sender()] + simulation.random().nextInt(maxDelayMillis),
              () -> deliver(recipient, bytes));
    } while (drawChance(conditions.duplicationPercent()));
    List<byte[]> history = sentMessages.computeIfAbsent(recipient, _ -> new ArrayList<>());
    history.add(bytes);
    // A duplicate of any age, most often while the recipient has only just restarted.
    if (drawChance(
        conditions.duplicationPercent()
            * (envelope.message() instanceof PeerMessage.ProbeReply ? 10 : 1))) {
      byte[] earlier = history.get(simulation.random().nextInt(history.size()));
      simulation
          .scheduler()
          .schedule(
              simulation.random().nextInt(2 * conditions.maxDelayMillis()),
              () -> deliver(recipient, earlier));
    }
  }

  /** Delivers to the process that runs by now; a replaced one that still runs gets a few. */
  private void deliver(int recipient, byte[] bytes) {
    for (SimulatedProcess process : simulation.processes()) {
      if (process.memberIndex() == recipient && (!process.isReplaced() || drawChance(5))) {
        process.execute(() -> process.member().receive(Envelope.CODEC.fromBytes(bytes)));
      }
    }
  }

  private boolean drawChance(int percent) {
    return percent > 0 && simulation.random().nextInt(100) < percent;
  }
}
