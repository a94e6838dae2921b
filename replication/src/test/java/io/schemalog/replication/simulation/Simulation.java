package io.schemalog.replication.simulation;

import static io.schemalog.replication.ReplicatedLog.MEMBER_COUNT;

import io.schemalog.replication.ReplicationSettings;
import io.schemalog.replication.Role;
import io.schemalog.replication.member.Member;
import io.schemalog.replication.member.MemberConfig;
import io.schemalog.replication.message.PeerMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One seeded run: random faults under load, then no faults until the members converge. Everything
 * runs on the calling thread, and a failure names the seed that reproduces it.
 */
public final class Simulation {
  public static final int ELECTION_TIMEOUT_MILLIS = 200;

  private static final long FAULT_MILLIS = 20L * ELECTION_TIMEOUT_MILLIS;
  private static final long CONVERGENCE_MILLIS = 100L * ELECTION_TIMEOUT_MILLIS;
  private static final long MAX_EVENT_COUNT = 2_000_000;
  private static final int TRACE_LINE_COUNT = 40;
  static final long LOG_ID = 42;

  /** A sync that the shared log needs, and that a test leaves out. */
  enum MissingSync {
    SHARED_LOG,
    SEGMENT
  }

  private final long seed;
  private final RandomGenerator random;
  private final Scheduler scheduler = new Scheduler();
  private final SimulatedNetwork network = new SimulatedNetwork(this);
  private final AppliedEntriesAgree history = new AppliedEntriesAgree();
  private final LinearizableReads reads = new LinearizableReads(this);
  private final QuorumReads quorumReads = new QuorumReads(this, reads);
  private final List<Invariant> invariants = new ArrayList<>();
  private final ArrayDeque<String> traceLines = new ArrayDeque<>();
  private final Map<String, Long> counts = new TreeMap<>();
  private final ReplicationSettings settings;
  private final SimulatedFaults faults;
  private List<SimulatedProcess> processes = List.of();
  private RandomGenerator memberRandom;
  private Conditions conditions;
  private Application application;
  private boolean proposing = true;
  private boolean usesSharedLogs;
  private @Nullable MissingSync missingSync;

  public Simulation(long seed) {
    this.seed = seed;
    random = new SplittableRandom(seed);
    memberRandom = random;
    conditions = Conditions.draw(random);
    // Sizes are tiny, so that a short run seals, prunes, evicts and transfers many times.
    settings =
        new ReplicationSettings(
            ELECTION_TIMEOUT_MILLIS,
            Conditions.drawOne(random, 0, 4, 20),
            Conditions.drawOne(random, 200, 1000),
            100,
            Conditions.drawOne(random, 100, 5000),
            Conditions.drawOne(random, 100, 1000),
            Conditions.drawOne(random, 1000, 20_000),
            10 * ELECTION_TIMEOUT_MILLIS,
            ELECTION_TIMEOUT_MILLIS);
    faults = new SimulatedFaults(this);
    invariants.addAll(
        List.of(
            history,
            reads,
            quorumReads,
            new SinglePrimaryPerTerm(),
            new NoAcknowledgementInEarlierTerm(),
            new CommittedEntriesSurvive(this, history),
            new RetainedLogIsComplete(this, history)));
  }

  public RandomGenerator random() {
    return random;
  }

  public Scheduler scheduler() {
    return scheduler;
  }

  /** Returns the running processes, including replaced ones that have not stopped yet. */
  public List<SimulatedProcess> processes() {
    return processes;
  }

  /** Returns whether faults are still being injected. */
  public boolean isFaultPhase() {
    return scheduler.nowMillis() < FAULT_MILLIS;
  }

  /** Returns the highest index that any member has applied. */
  public long committedIndex() {
    return history.lastIndex();
  }

  public void addInvariant(Invariant invariant) {
    invariants.add(invariant);
  }

  /** Rewrites every message between members, to plant a fault that an invariant must catch. */
  public void rewriteMessages(UnaryOperator<PeerMessage> rewriter) {
    network.setRewriter(rewriter);
  }

  /** Counts an event, so that a test can require that the runs have exercised it. */
  public void count(String event) {
    counts.merge(event, 1L, Long::sum);
  }

  /** Records a line; the last ones are part of a failure's message. */
  public void trace(String line) {
    traceLines.add(scheduler.nowMillis() + " ms: " + line);
    if (traceLines.size() > TRACE_LINE_COUNT) {
      traceLines.removeFirst();
    }
  }

  /**
   * Runs to the end and returns the counted events.
   *
   * @throws AssertionError if an invariant fails or the members do not converge
   */
  public Map<String, Long> run(Application testedApplication) {
    application = testedApplication;
    try {
      faults.start();
      scheduleClient(Conditions.drawOne(random, 10, 40));
      quorumReads.scheduleReads();
      runUntil("the end of the faults", () -> !isFaultPhase());
      faults.stop();
      conditions = Conditions.RELIABLE;
      long requiredIndex = history.lastIndex() + 10;
      runUntil("new commits", () -> history.lastIndex() >= requiredIndex);
      proposing = false;
      runUntil("convergence", this::hasConverged);
      invariants.forEach(Invariant::checkAtEnd);
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError(
          "seed "
              + seed
              + " failed at "
              + scheduler.nowMillis()
              + " ms: "
              + e
              + "\n"
              + String.join("\n", traceLines),
          e);
    }
    counts.put("entries", history.lastIndex());
    counts.put("steps", scheduler.scheduledCount());
    return counts;
  }

  /** Starts the members under load with no random faults, for a test that scripts its own. */
  void startReliably(Application testedApplication) {
    application = testedApplication;
    conditions = Conditions.RELIABLE;
    faults.start();
    faults.stop();
    scheduleClient(10);
    runUntil("the first commits", () -> committedIndex() > 5 && hasConverged());
  }

  /** Makes most processes commit their entries through a write-ahead log. */
  void enableSharedLogs(@Nullable MissingSync plantedFault) {
    usesSharedLogs = true;
    missingSync = plantedFault;
  }

  boolean usesSharedLogs() {
    return usesSharedLogs;
  }

  boolean lacksSync(MissingSync sync) {
    return missingSync == sync;
  }

  long getCommittedTerm(long index) {
    return history.getEntry(index).term();
  }

  RandomGenerator getMemberRandom() {
    return memberRandom;
  }

  /** Replaces the generator of the members from now on. */
  void setMemberRandom(RandomGenerator generator) {
    memberRandom = generator;
  }

  ReplicationSettings settings() {
    return settings;
  }

  Conditions conditions() {
    return conditions;
  }

  SimulatedNetwork network() {
    return network;
  }

  QuorumReads quorumReads() {
    return quorumReads;
  }

  SimulatedFaults faults() {
    return faults;
  }

  List<Invariant> invariants() {
    return invariants;
  }

  SimulatedProcess startProcess(Machine machine) {
    return startProcess(machine, settings);
  }

  SimulatedProcess startProcess(Machine machine, ReplicationSettings memberSettings) {
    SimulatedProcess process =
        new SimulatedProcess(
            this,
            new MemberConfig(LOG_ID, machine.memberIndex, machine.generations, memberSettings),
            machine);
    machine.disk.setSyncListener(() -> {
      if (process.isOnEventLoop()) {
        throw new AssertionError("member " + machine.memberIndex + " syncs on its event loop");
      }
    });
    processes = Stream.concat(processes.stream(), Stream.of(process)).toList();
    process
        .member()
        .start(new ObservedStateMachine(this, process, application.createStateMachine(process)));
    return process;
  }

  void removeProcess(SimulatedProcess process) {
    process.kill();
    processes = processes.stream().filter(SimulatedProcess::isAlive).toList();
  }

  void runUntil(String goal, BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      if (scheduler.nowMillis() > FAULT_MILLIS + CONVERGENCE_MILLIS
          || scheduler.scheduledCount() > MAX_EVENT_COUNT) {
        throw new AssertionError(
            "no progress while waiting for "
                + goal
                + ": "
                + processes.stream().map(Simulation::describeProcess).toList());
      }
      scheduler.runNextEvent();
      for (Invariant invariant : invariants) {
        invariant.check();
      }
    }
  }

  private void scheduleClient(int maxGapMillis) {
    scheduler.schedule(
        random.nextInt(maxGapMillis),
        () -> {
          for (SimulatedProcess process : processes) {
            if (process.member().role() == Role.PRIMARY) {
              process.execute(() -> runClient(process));
            }
          }
          scheduleClient(maxGapMillis);
        });
  }

  void stopProposing() {
    proposing = false;
  }

  private void runClient(SimulatedProcess process) {
    if (process.member().role() == Role.PRIMARY && random.nextInt(3) == 0) {
      reads.issueReads(process);
    } else if (proposing && process.member().canPropose()) {
      application.propose(process);
    }
  }

  private boolean hasConverged() {
    for (SimulatedProcess process : processes) {
      Member member = process.member();
      if (process.isReplaced()
          || member.role() == Role.RECOVERING
          || member.appliedIndex() < history.lastIndex()
          || member.reader().readableIndex() != history.lastIndex()) {
        return false;
      }
    }
    return processes.size() == MEMBER_COUNT && faults.isDamageGone() && application.hasConverged();
  }

  private static String describeProcess(SimulatedProcess process) {
    Member member = process.member();
    return "member %d: %s, term %d, log %d..%d, readable %d, applied %d"
        .formatted(
            process.memberIndex(),
            member.role(),
            member.term(),
            member.reader().baseIndex(),
            member.lastIndex(),
            member.reader().readableIndex(),
            member.appliedIndex());
  }
}
