package io.schemalog.rollout.harm;

import io.schemalog.protocol.statistics.ShardTraffic;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;

/** A paced rollout under a random workload, on machines with random faults. */
final class SimulatedRollout {
  static final ShardTraffic.Shape LOOKUP = new ShardTraffic.Shape(10, "SELECT by id", true);
  static final ShardTraffic.Shape SEARCH = new ShardTraffic.Shape(11, "SELECT by name", true);
  static final ShardTraffic.Shape UPDATE = new ShardTraffic.Shape(12, "UPDATE", false);
  private static final long INTERVAL_MILLIS = 500;

  /** Bounds the work for one shape on one shard in one interval. */
  private static final int MAX_EXECUTION_COUNT = 40;

  /** What some executions are subject to between two times. */
  record Effect(
      long startMillis,
      long endMillis,
      BiPredicate<ShardTraffic.Shape, Integer> scope,
      double latencyFactor,
      double addedMicros,
      double rateFactor,
      int errorNumber,
      double errorShare) {
    static Effect ofLatency(
        long startMillis,
        long millis,
        BiPredicate<ShardTraffic.Shape, Integer> scope,
        double factor,
        double addedMicros) {
      return new Effect(startMillis, startMillis + millis, scope, factor, addedMicros, 1, 0, 0);
    }

    static Effect ofErrors(
        long startMillis,
        long millis,
        BiPredicate<ShardTraffic.Shape, Integer> scope,
        int number,
        double share) {
      return new Effect(startMillis, startMillis + millis, scope, 1, 0, 1, number, share);
    }
  }

  /** Called when a shard saves the change. */
  interface ChangeListener {
    void onSaved(int shard, long nowMillis);
  }

  /** {@code harms} is empty if the rollout was done. */
  record Result(List<Harm> harms, int changedCount, long delayMillis) {}

  final Random random;
  final int shardCount;
  final List<Effect> effects = new ArrayList<>();
  final List<ChangeListener> listeners = new ArrayList<>();
  List<ShardTraffic.Shape> shapes =
      List.of(LOOKUP, SEARCH, UPDATE, ShardTraffic.OTHER_READS, ShardTraffic.OTHER_WRITES);
  Set<Integer> acceptedSymptoms = Set.of();
  long stepIntervalMillis;

  /** Of each shape, on the shard with the mean load. */
  double ratePerSecond;

  private final double[] shardLoads;
  private final double[] shardMicros;
  private final Set<Integer> saved = new HashSet<>();
  private final Set<Integer> started = new HashSet<>();

  SimulatedRollout(long seed, int shardCount) {
    this.random = new Random(new Random(seed).nextLong());
    this.shardCount = shardCount;
    this.stepIntervalMillis = choose(50, 250, 1000, 4700);
    this.ratePerSecond = choose(20, 60);
    // Loads and latencies differ by orders of magnitude, and the first shard may be the hottest.
    this.shardLoads = createSkewedValues(1, 1.0);
    this.shardMicros = createSkewedValues(500, 0.8);
  }

  int choose(int... values) {
    return values[random.nextInt(values.length)];
  }

  private double[] createSkewedValues(double median, double spread) {
    return IntStream.range(0, shardCount)
        .mapToDouble(_ -> median * Math.exp(spread * Math.clamp(random.nextGaussian(), -1.5, 3)))
        .toArray();
  }

  boolean isSaved(int shard) {
    return saved.contains(shard);
  }

  long getPlannedMillis() {
    return shardCount * stepIntervalMillis;
  }

  /** The rollout starts at time 0, and {@code failedOverShards} is what its driver finds out. */
  Result run(Set<Integer> failedOverShards) {
    HarmDetector detector = new HarmDetector(acceptedSymptoms);
    StepGate gate = new StepGate(shardCount, Set.of(), 0);
    for (long age = 32_000; age >= 1000; age /= 2) {
      Observation baseline = observeInterval(-age, age == 1000 ? 0 : -age / 2, Set.of());
      detector.addObservation(baseline);
      gate.addObservation(baseline, detector.assessObservations());
    }
    long nextStepMillis = 0;
    long delayMillis = 0;
    for (long now = 0; saved.size() < shardCount; now += INTERVAL_MILLIS) {
      Set<Integer> savedAtStart = Set.copyOf(saved);
      while (nextStepMillis < now + INTERVAL_MILLIS && saved.size() < shardCount) {
        if (!gate.mayBeginStep(Set.copyOf(saved), nextStepMillis)) {
          delayMillis += now + INTERVAL_MILLIS - nextStepMillis;
          nextStepMillis = now + INTERVAL_MILLIS;
          break;
        }
        int shard = saved.size();
        started.add(shard);
        saved.add(shard);
        for (ChangeListener listener : listeners) {
          listener.onSaved(shard, nextStepMillis);
        }
        nextStepMillis += stepIntervalMillis;
      }
      Observation observation = observeInterval(now, now + INTERVAL_MILLIS, savedAtStart);
      failedOverShards.forEach(detector::recordFailover);
      detector.addObservation(observation);
      Assessment assessment = detector.assessObservations();
      if (!assessment.harms().isEmpty() && saved.size() < shardCount) {
        return new Result(assessment.harms(), saved.size(), delayMillis);
      }
      gate.addObservation(observation, assessment);
    }
    return new Result(List.of(), shardCount, delayMillis);
  }

  private Observation observeInterval(long startMillis, long endMillis, Set<Integer> savedAtStart) {
    ShardTraffic traffic = new ShardTraffic();
    long middle = (startMillis + endMillis) / 2;
    List<Effect> current =
        effects.stream()
            .filter(effect -> effect.startMillis() <= middle && middle < effect.endMillis())
            .toList();
    for (ShardTraffic.Shape shape : shapes) {
      for (int shard = 0; shard < shardCount; shard++) {
        addExecutions(traffic, shape, shard, (endMillis - startMillis) / 1e3, current);
      }
    }
    return new Observation(startMillis, endMillis, traffic, savedAtStart, Set.copyOf(started));
  }

  private void addExecutions(
      ShardTraffic traffic,
      ShardTraffic.Shape shape,
      int shard,
      double seconds,
      List<Effect> current) {
    List<Effect> applying =
        current.stream().filter(effect -> effect.scope().test(shape, shard)).toList();
    double factor = shape.isRead() ? 1 : 4;
    double addedMicros = 0;
    double rate = Math.min(ratePerSecond * shardLoads[shard], 2 * MAX_EXECUTION_COUNT);
    for (Effect effect : applying) {
      factor *= effect.latencyFactor();
      addedMicros += effect.addedMicros();
      rate *= effect.rateFactor();
    }
    for (double time = random.nextExponential() / rate;
        time < seconds;
        time += random.nextExponential() / rate) {
      // One execution in twenty is far slower than the median.
      double spread = Math.exp(random.nextGaussian() * (random.nextInt(20) == 0 ? 2.5 : 0.4));
      long micros = (long) (shardMicros[shard] * factor * spread + addedMicros);
      int errorNumber = 0;
      for (Effect effect : applying) {
        errorNumber =
            random.nextDouble() < effect.errorShare() ? effect.errorNumber() : errorNumber;
      }
      traffic.getOutcomes(shape, shard).addExecution(micros, errorNumber);
      if (!shape.isOnOtherTables()) {
        traffic.getTotal().addExecution(micros, errorNumber);
      }
    }
  }
}
