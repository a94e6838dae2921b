package io.schemalog.replication.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.replication.message.PeerMessage;
import io.schemalog.replication.message.PeerMessage.Append;
import io.schemalog.replication.message.PeerMessage.AppendAccepted;
import io.schemalog.replication.message.PeerMessage.ProbeReply;
import io.schemalog.replication.message.PeerMessage.VoteReply;
import io.schemalog.replication.storage.MemberFile;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Runs the simulator. {@code -Dsimulation.seeds=N} sets the number of seeds and {@code
 * -Dsimulation.firstSeed=S} the first, so a failure is repeated with its seed and a count of 1.
 */
final class SimulationTest {
  private static final long FIRST_SEED = Long.getLong("simulation.firstSeed", 0);
  private static final long SEED_COUNT = Long.getLong("simulation.seeds", 2000);
  private static final long PLANTED_FAULT_SEED_COUNT = 20_000;

  /** A broken protocol rule, planted by rewriting messages. */
  enum PlantedFault {
    ACKNOWLEDGE_BEFORE_SYNC,
    RECOVERING_MEMBER_VOTES,
    RECOVERY_ENDS_AT_COMMIT_INDEX,
    RESTART_FORGETS_TERM,
    COMMIT_ANNOUNCED_EARLY,
    APPLY_ANNOUNCED_EARLY,
    READ_ROUND_CONFIRMED_EARLY;

    PeerMessage rewrite(PeerMessage message) {
      return switch (message) {
        case AppendAccepted reply when this == ACKNOWLEDGE_BEFORE_SYNC ->
            new AppendAccepted(
                reply.term(),
                reply.matchIndex(),
                reply.matchIndex(),
                reply.readRound(),
                reply.recovering(),
                reply.syncMillis());
        case AppendAccepted reply when this == READ_ROUND_CONFIRMED_EARLY ->
            new AppendAccepted(
                reply.term(),
                reply.matchIndex(),
                reply.durableIndex(),
                reply.readRound() + 1,
                reply.recovering(),
                reply.syncMillis());
        case VoteReply reply when this == RECOVERING_MEMBER_VOTES ->
            new VoteReply(
                reply.recipientIncarnation(),
                reply.term(),
                reply.requestedTerm(),
                reply.preVote(),
                reply.granted(),
                false);
        case ProbeReply reply when this == RESTART_FORGETS_TERM ->
            new ProbeReply(reply.recipientIncarnation(), 0, reply.acceptsToken());
        case Append append when this == RECOVERY_ENDS_AT_COMMIT_INDEX ->
            withIndexes(append, append.commitIndex(), append.commitIndex(), append.appliedIndex());
        case Append append when this == COMMIT_ANNOUNCED_EARLY ->
            withIndexes(
                append, append.leaderLastIndex(), append.leaderLastIndex(), append.appliedIndex());
        case Append append when this == APPLY_ANNOUNCED_EARLY ->
            withIndexes(
                append, append.leaderLastIndex(), append.commitIndex(), append.commitIndex());
        default -> message;
      };
    }

    private static Append withIndexes(
        Append append, long lastIndex, long commitIndex, long appliedIndex) {
      return new Append(
          append.recipientIncarnation(),
          append.term(),
          append.previousIndex(),
          append.previousTerm(),
          append.baseTimestampMillis(),
          lastIndex,
          commitIndex,
          appliedIndex,
          append.readRound(),
          append.entries());
    }
  }

  @Test
  void invariantsHoldAndProgressResumes() {
    Map<String, Long> totals = new ConcurrentHashMap<>();
    LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
        .parallel()
        .forEach(seed ->
            runSeed(seed, _ -> {})
                .forEach((event, count) -> totals.merge(event, count, Long::sum)));
    System.out.println(SEED_COUNT + " seeds: " + new TreeMap<>(totals));
    if (SEED_COUNT >= 100) {
      assertThat(totals)
          .containsKeys(
              "OLD_DISK",
              "EMPTY_DISK",
              "FLIP_BIT",
              "REPLACE",
              "fenced",
              "fail-stop",
              "checkpoint restored",
              "leadership transferred",
              "read by read index",
              "read by quorum",
              "read by quorum of two terms",
              "read by term witness");
    }
  }

  @Test
  void invariantsHoldWithCleanStops() {
    Map<String, Long> totals = new ConcurrentHashMap<>();
    LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
        .parallel()
        .forEach(seed ->
            runSeed(seed, SimulationTest::enableCleanStops)
                .forEach((event, count) -> totals.merge(event, count, Long::sum)));
    System.out.println(SEED_COUNT + " seeds with clean stops: " + new TreeMap<>(totals));
    if (SEED_COUNT >= 100) {
      assertThat(totals).containsKeys("token accepted", "OLD_DISK", "EMPTY_DISK", "REPLACE");
    }
  }

  @Test
  void invariantsHoldWithSharedLogs() {
    Map<String, Long> totals = new ConcurrentHashMap<>();
    LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
        .parallel()
        .forEach(seed ->
            runSeed(
                    seed,
                    simulation -> {
                      simulation.enableSharedLogs(null);
                      if (seed % 2 == 0) {
                        enableCleanStops(simulation);
                      }
                    })
                .forEach((event, count) -> totals.merge(event, count, Long::sum)));
    System.out.println(SEED_COUNT + " seeds with shared logs: " + new TreeMap<>(totals));
    if (SEED_COUNT >= 100) {
      assertThat(totals)
          .containsKeys(
              "shared sync",
              "shared log replayed",
              "shared log missing",
              "token accepted",
              "OLD_DISK",
              "EMPTY_DISK",
              "FLIP_BIT",
              "REPLACE",
              "fail-stop");
    }
  }

  @ParameterizedTest
  @EnumSource
  void missingSyncIsCaught(Simulation.MissingSync sync) {
    requireViolation(sync.name(), simulation -> simulation.enableSharedLogs(sync));
  }

  private static void enableCleanStops(Simulation simulation) {
    simulation.faults().enableCleanStops();
    simulation.rewriteMessages(message -> {
      if (message instanceof ProbeReply reply && reply.acceptsToken()) {
        simulation.count("token accepted");
      }
      return message;
    });
  }

  /** Runs in which a survivor restarts during the rebuild end without progress, by design. */
  @Test
  void automaticReplacementLosesNothing() {
    List<String> failures =
        LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
            .parallel()
            .mapToObj(seed -> findFailure(seed, SimulationTest::enableAutomaticReplacement))
            .flatMap(Optional::stream)
            .toList();
    System.out.println(
        failures.size() + " of " + SEED_COUNT + " runs with a spare wait for an operator");

    assertThat(failures).allMatch(line -> line.contains("no progress"));
    assertThat((long) failures.size()).isLessThanOrEqualTo(SEED_COUNT * 3 / 4 + 1);
  }

  private static void enableAutomaticReplacement(Simulation simulation) {
    simulation
        .faults()
        .enableAutomaticReplacement(disk -> {
          disk.createFile(MemberFile.NON_VOTER_FLAG_NAME).close();
          disk.syncDirectory();
        });
  }

  @Test
  void automaticReplacementThatVotesIsCaught() {
    requireViolation(
        "VOTING_SPARE", simulation -> simulation.faults().enableAutomaticReplacement(_ -> {}));
  }

  /** The planted peer accepts the token of every disk that matches its own stop record. */
  @Test
  void reusedTokenIsCaught() {
    requireViolation(
        "REUSED_TOKEN",
        simulation -> {
          simulation.faults().enableCleanStops();
          Set<Long> incarnationsWithToken = new HashSet<>();
          simulation.addInvariant(
              new Invariant() {
                @Override
                public void onSent(SimulatedProcess process, PeerMessage message) {
                  if (message instanceof PeerMessage.Probe(long token)
                      && token != PeerMessage.NO_TOKEN) {
                    incarnationsWithToken.add(process.member().createHello().incarnation());
                  }
                }
              });
          simulation.rewriteMessages(message ->
              message instanceof ProbeReply(long incarnation, long term, boolean _)
                  ? new ProbeReply(incarnation, term, incarnationsWithToken.contains(incarnation))
                  : message);
        });
  }

  @Test
  void seedDeterminesTheRun() {
    assertThat(runSeed(7, _ -> {})).isEqualTo(runSeed(7, _ -> {}));
  }

  @ParameterizedTest
  @EnumSource
  void plantedFaultIsCaught(PlantedFault fault) {
    requireViolation(fault.name(), simulation -> simulation.rewriteMessages(fault::rewrite));
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
  void plantedFaultOfQuorumReadsIsCaught(QuorumReads.PlantedFault fault) {
    requireViolation(fault.name(), simulation -> simulation.quorumReads().plantFault(fault));
  }

  private static void requireViolation(String faultName, Consumer<Simulation> plantFault) {
    Optional<String> violation =
        LongStream.range(0, PLANTED_FAULT_SEED_COUNT)
            .mapToObj(seed -> findSafetyViolation(seed, plantFault))
            .flatMap(Optional::stream)
            .findFirst();
    assertThat(violation).get().asString().startsWith("seed ");
    System.out.println(faultName + ": " + violation.orElseThrow());
  }

  /** A run that merely stops making progress does not show that the safety invariants work. */
  private static Optional<String> findSafetyViolation(long seed, Consumer<Simulation> plantFault) {
    return findFailure(seed, plantFault).filter(line -> !line.contains("no progress"));
  }

  private static Optional<String> findFailure(long seed, Consumer<Simulation> plantFault) {
    try {
      runSeed(seed, plantFault);
      return Optional.empty();
    } catch (AssertionError e) {
      return e.getMessage().lines().findFirst();
    }
  }

  static Map<String, Long> runSeed(long seed, Consumer<Simulation> plantFault) {
    Simulation simulation = new Simulation(seed);
    plantFault.accept(simulation);
    return simulation.run(new HashChainApplication(simulation));
  }
}
