package io.schemalog.replication.simulation;

import io.schemalog.replication.member.Member;
import io.schemalog.replication.member.MemberConfig;
import io.schemalog.replication.member.MemberEnvironment;
import io.schemalog.replication.message.Envelope;
import io.schemalog.replication.message.PeerMessage;
import io.schemalog.replication.storage.SharedLog;
import io.schemalog.replication.storage.SharedLogContent;
import io.schemalog.replication.storage.SharedLogs;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One run of one member, from its start to its crash, with four threads and its own clocks. */
public final class SimulatedProcess implements MemberEnvironment, SharedLogs {
  private static final long WALL_CLOCK_ORIGIN_MILLIS = 1_000_000;

  private final Simulation simulation;
  private final int memberIndex;
  private int extraSyncMillis;
  private final SimulatedThread loop = new SimulatedThread(() -> 0);
  private final SimulatedThread syncThread;
  private final SimulatedThread fileThread;
  private final SimulatedThread backgroundThread;
  private final long clockSkewMillis;
  private final SimulatedSharedLogs sharedLogDisks;
  private final @Nullable SharedLog sharedLog;
  private final Member member;
  private boolean alive = true;
  private boolean replaced;
  private long pausedUntilMillis;
  private long stoppedClockMillis;
  private long timerCount;
  private Predicate<PeerMessage> isDropped = _ -> false;
  private int extraBackgroundMillis;
  private @Nullable SimulatedThread runningThread;

  /** How long the syncs of the running file operation have taken. */
  private long fileOperationMillis;

  SimulatedProcess(Simulation simulation, MemberConfig config, Machine machine) {
    this.simulation = simulation;
    memberIndex = config.member();
    syncThread =
        new SimulatedThread(
            () -> extraSyncMillis + random().nextInt(simulation.conditions().maxSyncMillis() + 1));
    fileThread =
        new SimulatedThread(() ->
            simulation.conditions().equals(Conditions.RELIABLE)
                ? 0
                : random().nextInt(simulation.conditions().maxSyncMillis() + 1));
    backgroundThread =
        new SimulatedThread(() ->
            extraBackgroundMillis
                + random().nextInt(simulation.conditions().maxBackgroundMillis() + 1));
    clockSkewMillis = random().nextInt(200);
    sharedLogDisks = machine.sharedLogs;
    // Now and then a server starts alone in its process, as after repacking.
    sharedLog = simulation.usesSharedLogs() && random().nextInt(8) > 0 ? createSharedLog() : null;
    machine.disk.skipFileSyncs(() ->
        simulation.lacksSync(Simulation.MissingSync.SEGMENT)
            && sharedLog != null
            && syncThread.equals(runningThread)
            && isRecyclingSync());
    member = new Member(config, machine.disk, this);
    sharedLogDisks.deleteUnusedLogs(machine.disk);
  }

  private SharedLog createSharedLog() {
    long logId = random().nextLong();
    SimulatedDisk disk = sharedLogDisks.createDisk(logId);
    SimulatedThread commitThread = new SimulatedThread(syncThread.latencyMillis);
    disk.skipFileSyncs(() ->
        simulation.lacksSync(Simulation.MissingSync.SHARED_LOG)
            && commitThread.equals(runningThread));
    disk.setSyncListener(() -> simulation.count("shared sync"));
    return new SharedLog(
        logId,
        disk,
        Conditions.drawOne(random(), 250, 600, 5000),
        commitThread,
        new SimulatedThread(backgroundThread.latencyMillis));
  }

  /** Returns whether the running sync is one that lets the shared log overwrite a file. */
  private static boolean isRecyclingSync() {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("syncForListeners")));
  }

  @Override
  public SharedLogs sharedLogs() {
    return this;
  }

  @Override
  public @Nullable SharedLog getActiveLog() {
    return sharedLog;
  }

  @Override
  public @Nullable SharedLogContent readLog(long logId) {
    SharedLogContent content = sharedLogDisks.readLog(logId);
    simulation.count(content == null ? "shared log missing" : "shared log replayed");
    return content;
  }

  /** Delays the syncs of appended entries. */
  void delayBackgroundSyncs(int delayMillis) {
    extraSyncMillis = delayMillis;
  }

  void delayBackgroundTasks(int delayMillis) {
    extraBackgroundMillis = delayMillis;
  }

  void dropMessages(Predicate<PeerMessage> predicate) {
    isDropped = predicate;
  }

  public int memberIndex() {
    return memberIndex;
  }

  public Member member() {
    return member;
  }

  public boolean isAlive() {
    return alive;
  }

  /** Returns whether an operator has replaced this process although it still runs. */
  public boolean isReplaced() {
    return replaced;
  }

  /** Runs {@code task} on the event loop after a delay, unless the process has crashed by then. */
  public void schedule(long delayMillis, Runnable task) {
    simulation.scheduler().schedule(delayMillis, () -> execute(task));
  }

  void markReplaced() {
    replaced = true;
  }

  void kill() {
    alive = false;
  }

  /** Makes the running task take {@code durationMillis} longer, if it is a file operation. */
  void prolongFileOperation(long durationMillis) {
    if (fileThread.equals(runningThread)) {
      fileOperationMillis += durationMillis;
    }
  }

  boolean isIdle() {
    return loop.tasks.isEmpty() && fileThread.tasks.isEmpty();
  }

  boolean isOnEventLoop() {
    return loop.equals(runningThread);
  }

  /** Freezes all threads, and the monotonic clock too if {@code stopsClock}. */
  void pause(long durationMillis, boolean stopsClock) {
    if (simulation.scheduler().nowMillis() >= pausedUntilMillis) {
      pausedUntilMillis = simulation.scheduler().nowMillis() + durationMillis;
      stoppedClockMillis += stopsClock ? durationMillis : 0;
    }
  }

  @Override
  public long monotonicMillis() {
    return simulation.scheduler().nowMillis() - stoppedClockMillis;
  }

  @Override
  public long wallClockMillis() {
    return WALL_CLOCK_ORIGIN_MILLIS + monotonicMillis() + clockSkewMillis;
  }

  /** Returns the term of an entry that this process has applied, also if it is pruned. */
  public long getCommittedTerm(long index) {
    return simulation.getCommittedTerm(index);
  }

  @Override
  public RandomGenerator random() {
    return simulation.getMemberRandom();
  }

  @Override
  public void execute(Runnable task) {
    if (fileOperationMillis > 0) {
      simulation.scheduler().schedule(fileOperationMillis, () -> loop.execute(task));
    } else {
      loop.execute(task);
    }
  }

  @Override
  public void setTimer(long delayMillis, Runnable task) {
    if (delayMillis > Duration.ofNanos(Long.MAX_VALUE).toMillis()) {
      throw new AssertionError("an event loop cannot schedule a delay of " + delayMillis + " ms");
    }
    long timer = ++timerCount;
    schedule(
        delayMillis,
        () -> {
          if (timer == timerCount) {
            task.run();
          }
        });
  }

  @Override
  public Executor syncExecutor() {
    return syncThread;
  }

  @Override
  public Executor fileExecutor() {
    return fileThread;
  }

  @Override
  public Executor backgroundExecutor() {
    return backgroundThread;
  }

  @Override
  public void send(int peer, Envelope envelope) {
    if (isDropped.test(envelope.message())) {
      return;
    }
    simulation.invariants().forEach(invariant -> invariant.onSent(this, envelope.message()));
    if (!replaced || random().nextInt(20) == 0) {
      simulation.network().send(peer, envelope);
    }
  }

  /** Runs tasks in order, each as one step of the simulation. */
  private final class SimulatedThread implements Executor {
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final IntSupplier latencyMillis;

    SimulatedThread(IntSupplier latencyMillis) {
      this.latencyMillis = latencyMillis;
    }

    @Override
    public void execute(Runnable task) {
      if (alive) {
        tasks.add(task);
        if (tasks.size() == 1) {
          simulation.scheduler().schedule(latencyMillis.getAsInt(), this::runNextTask);
        }
      }
    }

    private void runNextTask() {
      long pauseMillis = pausedUntilMillis - simulation.scheduler().nowMillis();
      if (pauseMillis > 0) {
        simulation.scheduler().schedule(pauseMillis, this::runNextTask);
      } else if (alive) {
        runningThread = this;
        tasks.getFirst().run();
        runningThread = null;
        fileOperationMillis = 0;
        tasks.removeFirst();
        if (!tasks.isEmpty()) {
          simulation.scheduler().schedule(latencyMillis.getAsInt(), this::runNextTask);
        }
      }
    }
  }
}
