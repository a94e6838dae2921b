package io.schemalog.rollout.harm;

import static io.schemalog.rollout.harm.SimulatedRollout.LOOKUP;
import static io.schemalog.rollout.harm.SimulatedRollout.SEARCH;
import static io.schemalog.rollout.harm.SimulatedRollout.UPDATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.statistics.ShardTraffic;
import io.schemalog.rollout.harm.SimulatedRollout.Effect;
import io.schemalog.rollout.harm.SimulatedRollout.Result;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The detector and the gate on seeded workloads. {@code -Dschemalog.harmSeeds=N} runs more. */
final class HarmSimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("schemalog.harmSeeds", 24);
  private static final long FOREVER_MILLIS = 1L << 40;

  /** Returns the seeds for which {@code scenario} describes a failure, with those descriptions. */
  private static List<String> listFailures(Function<SimulatedRollout, String> scenario) {
    return LongStream.range(0, SEED_COUNT)
        .parallel()
        .mapToObj(seed -> {
          int shardCount = List.of(4, 10, 20, 64).get((int) seed % 4);
          String failure = scenario.apply(new SimulatedRollout(seed, shardCount));
          return failure.isEmpty() ? "" : "seed " + seed + " of " + shardCount + ": " + failure;
        })
        .filter(failure -> !failure.isEmpty())
        .toList();
  }

  private static void assertNeverPauses(Consumer<SimulatedRollout> setUp) {
    assertThat(
            listFailures(rollout -> {
              setUp.accept(rollout);
              Result result = rollout.run(Set.of());
              return result.harms().isEmpty() ? "" : result.toString();
            }))
        .isEmpty();
  }

  /** {@code minCount} replaces a tenth that is smaller. */
  private static void assertStopsInFirstTenth(
      int symptom, int minCount, Consumer<SimulatedRollout> setUp) {
    assertThat(
            listFailures(rollout -> {
              setUp.accept(rollout);
              Result result = rollout.run(Set.of());
              return result.changedCount() <= Math.max(minCount, rollout.shardCount / 10)
                      && result.harms().stream().allMatch(harm -> harm.symptom() == symptom)
                  ? ""
                  : result.toString();
            }))
        .isEmpty();
  }

  private static BiPredicate<ShardTraffic.Shape, Integer> selectChanged(
      SimulatedRollout rollout, ShardTraffic.Shape harmed) {
    return (shape, shard) -> shape.equals(harmed) && rollout.isSaved(shard);
  }

  /** Machines of three shards each become slow at random, in either way, for up to a minute. */
  private static void addNoisyMachines(SimulatedRollout rollout) {
    Random random = rollout.random;
    for (long time = -40_000; time < rollout.getPlannedMillis() + 30_000; ) {
      time += (long) (random.nextExponential() * 600_000 / rollout.shardCount);
      int machine = random.nextInt((rollout.shardCount + 2) / 3);
      boolean isEverywhere = random.nextInt(4) == 0;
      boolean isAdditive = random.nextBoolean();
      rollout.effects.add(
          Effect.ofLatency(
              time,
              random.nextInt(60_000),
              (_, shard) -> isEverywhere || shard / 3 == machine,
              isAdditive ? 1 : 2 + random.nextInt(30),
              isAdditive ? random.nextInt(200_000) : 0));
    }
  }

  @Test
  void renamedColumnStopsTheRollout() {
    assertStopsInFirstTenth(
        1054,
        1,
        rollout -> {
          addNoisyMachines(rollout);
          rollout.effects.add(
              Effect.ofErrors(0, FOREVER_MILLIS, selectChanged(rollout, SEARCH), 1054, 1));
        });
  }

  @Test
  void lastingMismatchStopsTheRollout() {
    assertStopsInFirstTenth(
        9001,
        1,
        rollout ->
            rollout.effects.add(
                Effect.ofErrors(0, FOREVER_MILLIS, selectChanged(rollout, UPDATE), 9001, 1)));
  }

  @Test
  void narrowedColumnStopsTheRollout() {
    assertStopsInFirstTenth(
        1406,
        2,
        rollout -> {
          rollout.ratePerSecond = 60;
          rollout.effects.add(
              Effect.ofErrors(0, FOREVER_MILLIS, selectChanged(rollout, UPDATE), 1406, 0.8));
        });
  }

  @Test
  void droppedIndexOfAReadStopsTheRollout() {
    assertStopsInFirstTenth(
        Harm.SLOWDOWN,
        1,
        rollout -> {
          if (rollout.random.nextBoolean()) {
            rollout.shapes = List.of(SEARCH);
          }
          rollout.effects.add(
              Effect.ofLatency(0, FOREVER_MILLIS, selectChanged(rollout, SEARCH), 10, 50_000));
        });
  }

  @Test
  void slowdownOfWholeShardsStopsTheRolloutAtTheSecond() {
    assertStopsInFirstTenth(
        Harm.SLOWDOWN,
        2,
        rollout ->
            rollout.effects.add(
                Effect.ofLatency(
                    0, FOREVER_MILLIS, (_, shard) -> rollout.isSaved(shard), 10, 100_000)));
  }

  @Test
  void rareStatementStopsALongRollout() {
    for (long seed = 0; seed < 5; seed++) {
      for (int symptom : List.of(1054, Harm.SLOWDOWN)) {
        SimulatedRollout rollout = new SimulatedRollout(seed, 256);
        rollout.stepIntervalMillis = 4700;
        rollout.ratePerSecond = 0.1;
        BiPredicate<ShardTraffic.Shape, Integer> scope = selectChanged(rollout, SEARCH);
        rollout.effects.add(
            symptom == Harm.SLOWDOWN
                ? Effect.ofLatency(0, FOREVER_MILLIS, scope, 10, 50_000)
                : Effect.ofErrors(0, FOREVER_MILLIS, scope, symptom, 1));
        assertThat(rollout.run(Set.of()).changedCount()).as("seed " + seed).isLessThan(26);
      }
    }
  }

  @Test
  void severeSlowdownOfOneLaterShardPauses() {
    SimulatedRollout rollout = new SimulatedRollout(1, 64);
    rollout.stepIntervalMillis = 4700;
    rollout.effects.add(
        Effect.ofLatency(
            0,
            FOREVER_MILLIS,
            selectChanged(rollout, SEARCH).and((_, shard) -> shard == 30),
            10,
            500_000));
    Result result = rollout.run(Set.of());
    assertThat(result.changedCount()).isBetween(31, 34);
    assertThat(result.harms()).singleElement().extracting(Harm::shards).isEqualTo(List.of(30));
  }

  /** One shape is spared, as if only a replica on another machine served it. */
  @Test
  void machineThatSaturatesAtALaterShardsChangeDoesNotPause() {
    SimulatedRollout rollout = new SimulatedRollout(1, 64);
    rollout.stepIntervalMillis = 4700;
    rollout.effects.add(
        Effect.ofLatency(
            0,
            FOREVER_MILLIS,
            (shape, shard) -> shard == 30 && rollout.isSaved(shard) && !shape.equals(LOOKUP),
            10,
            500_000));
    assertThat(rollout.run(Set.of()).harms()).isEmpty();
  }

  @Test
  void acceptedSymptomsDoNotPauseButOthersDo() {
    for (int errorNumber : List.of(1054, 1364)) {
      SimulatedRollout rollout = new SimulatedRollout(1, 20);
      rollout.acceptedSymptoms = Set.of(1054, Harm.SLOWDOWN);
      rollout.effects.add(
          Effect.ofErrors(0, FOREVER_MILLIS, selectChanged(rollout, UPDATE), errorNumber, 1));
      rollout.effects.add(
          Effect.ofLatency(0, FOREVER_MILLIS, selectChanged(rollout, SEARCH), 10, 50_000));
      assertThat(rollout.run(Set.of()).harms().stream().map(Harm::symptom))
          .isEqualTo(errorNumber == 1054 ? List.of() : List.of(1364));
    }
  }

  @Test
  void noisyMachinesNeverPause() {
    assertNeverPauses(rollout -> {
      rollout.ratePerSecond = rollout.choose(1, 5, 50);
      addNoisyMachines(rollout);
    });
  }

  @Test
  void stallAndBacklogAfterEachStepNeverPause() {
    assertNeverPauses(rollout -> {
      rollout.shapes = rollout.random.nextBoolean() ? rollout.shapes : List.of(LOOKUP);
      int drainMillis = rollout.choose(500, 3000, 8000, 15_000);
      rollout.listeners.add((saved, nowMillis) -> {
        for (int elapsed = 0; elapsed < drainMillis; elapsed += 500) {
          rollout.effects.add(
              Effect.ofLatency(
                  nowMillis + elapsed,
                  500,
                  (_, shard) -> shard == saved,
                  1,
                  200.0 * (drainMillis - elapsed)));
        }
      });
    });
  }

  @Test
  void replansAndMismatchesNeverPause() {
    assertNeverPauses(rollout -> {
      rollout.listeners.add((saved, nowMillis) ->
          rollout.effects.add(
              Effect.ofLatency(nowMillis, 1000, (_, shard) -> shard == saved, 1, 300_000)));
      rollout.effects.add(
          Effect.ofErrors(0, FOREVER_MILLIS, (_, shard) -> rollout.isSaved(shard), 9001, 0.3));
    });
  }

  @Test
  void flashSaleOnTheFirstShardNeverPauses() {
    assertNeverPauses(rollout -> {
      rollout.ratePerSecond = 5;
      rollout.effects.add(
          new Effect(
              rollout.choose(0, 500, 3000),
              FOREVER_MILLIS,
              (shape, shard) -> shard == 0 && !shape.isOnOtherTables(),
              50,
              0,
              10,
              1062,
              0.3));
    });
  }

  @Test
  void errorsThatTheChangeHasNotCausedNeverPause() {
    assertNeverPauses(rollout -> {
      long deployMillis = rollout.random.nextLong(-2000, rollout.getPlannedMillis());
      // A broken deploy, one tenant's duplicates, rare ones everywhere, and an early deploy.
      rollout.effects.add(
          Effect.ofErrors(
              deployMillis,
              rollout.choose(3000, 60_000),
              (shape, _) -> shape.equals(LOOKUP),
              1054,
              0.5));
      rollout.effects.add(
          Effect.ofErrors(
              -60_000, FOREVER_MILLIS, (shape, shard) -> !shape.isRead() && shard == 0, 1062, 0.4));
      rollout.effects.add(
          Effect.ofErrors(-60_000, FOREVER_MILLIS, (shape, _) -> !shape.isRead(), 1452, 0.002));
      rollout.effects.add(
          Effect.ofErrors(
              -5_000,
              FOREVER_MILLIS,
              (shape, shard) -> shape.equals(SEARCH) && !rollout.isSaved(shard),
              1054,
              1));
    });
  }

  @Test
  void failoverToAColdOrDistantPrimaryNeverPauses() {
    assertThat(
            listFailures(rollout -> {
              Set<Integer> failedOver = new HashSet<>();
              int failing = rollout.choose(0, 0, 1, 3);
              boolean hasErrors = rollout.random.nextBoolean();
              rollout.listeners.add((saved, nowMillis) -> {
                if (saved == failing) {
                  BiPredicate<ShardTraffic.Shape, Integer> scope = (_, shard) -> shard == failing;
                  if (hasErrors) {
                    rollout.effects.add(Effect.ofErrors(nowMillis, 2000, scope, 9002, 1));
                  } else {
                    failedOver.add(failing);
                  }
                  rollout.effects.add(
                      Effect.ofLatency(
                          nowMillis,
                          FOREVER_MILLIS,
                          scope.and((shape, _) -> shape.equals(SEARCH)),
                          30,
                          60_000));
                }
              });
              Result result = rollout.run(failedOver);
              return result.harms().isEmpty() ? "" : result.toString();
            }))
        .isEmpty();
  }

  @Test
  void idleTablesCauseNoDelayAndHealthyOnesAShortOne() {
    assertThat(
            listFailures(rollout -> {
              boolean isIdle = rollout.random.nextBoolean();
              rollout.shapes = isIdle ? List.of(ShardTraffic.OTHER_READS) : rollout.shapes;
              Result result = rollout.run(Set.of());
              return result.delayMillis() <= (isIdle ? 0 : 3500) ? "" : result.toString();
            }))
        .isEmpty();
  }
}
