package io.schemalog.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.protocol.transport.TrunkMessage.Frame;
import io.schemalog.protocol.transport.TrunkMessage.FrameType;
import io.schemalog.protocol.transport.TrunkSimulation.TermCheck;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** Logical connections under faults, and the batching of a trunk. */
final class TrunkSimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("simulation.seeds", 100);
  private static final Duration WINDOW = Duration.ofMillis(1);

  @Test
  void keepsTheRulesOfConnectionsUnderFaults() {
    runSeeds(() -> frames -> frames);
  }

  @Test
  void detectsReorderedMessages() {
    assertFaultDetected(
        () ->
            frames ->
                frames.stream().allMatch(TrunkSimulationTest::isMessage)
                    ? frames.reversed()
                    : frames,
        "the order of responses");
  }

  @Test
  void detectsLostCredit() {
    assertFaultDetected(() -> dropFrames(FrameType.CREDIT), "clients of the servers beside it");
  }

  @Test
  void detectsLostClose() {
    assertFaultDetected(() -> dropFrames(FrameType.CLOSE), "servers");
  }

  /** As if a process answered the checks of a batch with the terms that it had seen before. */
  @Test
  void detectsCachedTerm() {
    assertFaultDetected(
        () -> {
          Map<Integer, Long> terms = new HashMap<>();
          return frames -> frames.stream().map(frame -> replaceTerm(frame, terms)).toList();
        },
        "the witnessed term");
  }

  @Test
  void neverDelaysClientThatAwaitsEachResponse() {
    TrunkSimulation simulation = startSimulation(0, Service.QUERY);
    for (int index = 0; index < 100; index++) {
      TrunkSimulation.Client client = simulation.clients.get(index % simulation.clients.size());
      client.sendCheck(10);
      simulation.network.clock.runFor(Duration.ofNanos(1));
      assertThat(client.awaited).isEmpty();
    }
  }

  @Test
  void writesAboutOnceInEachWindowWhenBusy() {
    TrunkSimulation simulation = startSimulation(10_000, Service.QUERY);
    long startCount = simulation.network.batchCount;
    for (int index = 0; index < 10_000; index++) {
      simulation.clients.get(index % simulation.clients.size()).sendCheck(10);
      simulation.network.clock.runFor(WINDOW.dividedBy(10));
    }
    simulation.network.clock.runFor(Duration.ofMillis(50));
    assertThat(simulation.clients).allMatch(client -> client.awaited.isEmpty());
    // A thousand windows, in two directions.
    assertThat(simulation.network.batchCount - startCount).isLessThan(2100);
  }

  @Test
  void collectsStreamEventsAlthoughTheReaderAnswers() {
    TrunkSimulation simulation = startSimulation(0, Service.STREAM);
    long startCount = simulation.network.batchCount;
    for (int index = 0; index < 500; index++) {
      simulation.clients.get(index % simulation.clients.size()).sendCheck(10);
      simulation.network.clock.runFor(WINDOW.multipliedBy(2));
    }
    simulation.network.clock.runFor(Duration.ofMillis(50));
    assertThat(simulation.clients).allMatch(client -> client.awaited.isEmpty());
    // The client's 500 writes, and the server's in one second.
    assertThat(simulation.network.batchCount - startCount).isLessThan(500 + 80);
  }

  private static TrunkSimulation startSimulation(int maxDelayMicros, Service service) {
    TrunkSimulation simulation = new TrunkSimulation(1, maxDelayMicros, WINDOW, service);
    simulation.clients.forEach(client -> client.sendCheck(0));
    simulation.network.clock.runFor(Duration.ofSeconds(1));
    return simulation;
  }

  private static void assertFaultDetected(
      Supplier<UnaryOperator<List<Frame>>> fault, String expectedMessage) {
    assertThatThrownBy(() -> runSeeds(fault)).hasMessageContaining(expectedMessage);
  }

  private static void runSeeds(Supplier<UnaryOperator<List<Frame>>> rewriters) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      TrunkSimulation simulation =
          new TrunkSimulation(
              seed,
              seed % 2 == 0 ? 200 : 5000,
              WINDOW.multipliedBy(seed % 3),
              seed % 5 == 4 ? Service.STREAM : Service.QUERY);
      simulation.network.rewriter = rewriters.get();
      assertThatCode(simulation::runWithFaults).as("seed %d", seed).doesNotThrowAnyException();
    }
  }

  private static UnaryOperator<List<Frame>> dropFrames(FrameType type) {
    return frames -> frames.stream().filter(frame -> frame.type() != type).toList();
  }

  private static boolean isMessage(Frame frame) {
    return frame.type() == FrameType.MESSAGE;
  }

  private static Frame replaceTerm(Frame frame, Map<Integer, Long> terms) {
    if (!isMessage(frame)) {
      return frame;
    }
    TermCheck check = TrunkSimulation.CODEC.fromBytes(frame.payload());
    long term = terms.computeIfAbsent(check.shard(), _ -> check.term());
    TermCheck stale =
        new TermCheck(
            check.sequence(), check.shard(), term, check.connectionNumber(), check.padding());
    return new Frame(
        frame.nodeIndex(),
        frame.connectionId(),
        frame.type(),
        frame.argument(),
        TrunkSimulation.CODEC.toBytes(stale));
  }
}
