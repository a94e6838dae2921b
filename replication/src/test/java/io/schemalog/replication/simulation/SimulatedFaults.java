package io.schemalog.replication.simulation;

import static io.schemalog.replication.ReplicatedLog.MEMBER_COUNT;
import static io.schemalog.replication.ReplicatedLog.NO_MEMBER;
import static io.schemalog.replication.ReplicatedLog.NO_TERM;

import io.schemalog.replication.member.Member;
import io.schemalog.replication.message.Generations;
import io.schemalog.replication.storage.StopRecord;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Starts the processes and injects faults within the fault model: any number of crashes, power
 * losses, pauses and partitions, but only one disk at a time that has lost durable data. A disk
 * counts as damaged until its member has recovered.
 */
final class SimulatedFaults {
  enum Fault {
    KILL,
    POWER_LOSS,
    POWER_LOSS_OF_ALL,
    DISK_FAILURE,
    PAUSE,
    ISOLATE,
    CUT_ONE_WAY,
    HEAL,
    CLOSE_CONNECTION,
    CLIENT_WAITS,
    OLD_DISK,
    EMPTY_DISK,
    FLIP_BIT,
    REPLACE,
    TRANSFER_LEADERSHIP,
    DELAY_APPLY
  }

  private static final int TIMEOUT = Simulation.ELECTION_TIMEOUT_MILLIS;

  private final Simulation simulation;
  private final RandomGenerator random;
  private final List<Machine> machines = List.of(new Machine(0), new Machine(1), new Machine(2));
  private final List<Fault> enabledFaults = new ArrayList<>();
  private final int maxGapMillis;
  private final int maxDowntimeMillis;
  private final int roleChangeFaultPercent;
  private boolean active = true;
  private boolean stopsCleanly;
  private @Nullable Consumer<SimulatedDisk> spareDiskSetUp;
  private int spareReplacementCount;
  private @Nullable Machine damaged;
  private Predicate<SimulatedDisk> damageGone = _ -> true;

  SimulatedFaults(Simulation simulation) {
    this.simulation = simulation;
    random = simulation.random();
    while (enabledFaults.isEmpty()) {
      for (Fault fault : Fault.values()) {
        enabledFaults.addAll(Collections.nCopies(Conditions.drawOne(random, 0, 0, 1, 1, 4), fault));
      }
    }
    maxGapMillis = Conditions.drawOne(random, TIMEOUT / 3, TIMEOUT, 3 * TIMEOUT);
    roleChangeFaultPercent = Conditions.drawOne(random, 0, 5, 20);
    maxDowntimeMillis = Conditions.drawOne(random, 5, TIMEOUT / 2, 3 * TIMEOUT);
  }

  /** Makes half of all faults begin with a clean stop, of which a backup may be taken. */
  void enableCleanStops() {
    stopsCleanly = true;
  }

  /**
   * Replaces one machine at a random fault, whether or not it runs or another disk is damaged. The
   * shard may then wait for an operator, but must lose nothing.
   */
  void enableAutomaticReplacement(Consumer<SimulatedDisk> diskSetUp) {
    spareDiskSetUp = diskSetUp;
  }

  void start() {
    machines.forEach(this::startProcess);
    scheduleNextFault();
  }

  /** Ends all faults. Machines that are down restart at their scheduled time. */
  void stop() {
    active = false;
    simulation.network().heal();
    for (Machine machine : machines) {
      machine.disk.failAfter(Long.MAX_VALUE);
      machine.disk.writeBack();
    }
    for (SimulatedProcess process : simulation.processes()) {
      process.execute(() -> process.member().setApplyDelay(Duration.ZERO));
    }
  }

  static Generations incrementGeneration(Generations generations, int index) {
    int next = generations.get(index) + 1;
    return generations.merge(
        new Generations(index == 0 ? next : 0, index == 1 ? next : 0, index == 2 ? next : 0));
  }

  /** Also ends the replaced processes, so that only the disks remain. */
  void cutAllPower() {
    machines.forEach(machine -> crash(machine, true));
    simulation.processes().forEach(simulation::removeProcess);
  }

  Machine getMachine(int memberIndex) {
    return machines.get(memberIndex);
  }

  /** Records damage that a scripted scenario has done. */
  void markDamaged(int memberIndex) {
    damaged = machines.get(memberIndex);
  }

  boolean isDamaged(int memberIndex) {
    return machines.get(memberIndex).equals(damaged);
  }

  /** Returns whether a flipped bit, if any, has been repaired or deleted. */
  boolean isDamageGone() {
    return damaged == null || damageGone.test(damaged.disk);
  }

  /** Adds faults just after elections and recoveries, where the rules are most delicate. */
  void onRoleChanged() {
    if (random.nextInt(100) < roleChangeFaultPercent) {
      simulation.scheduler().schedule(random.nextInt(10), this::injectRandomFault);
    }
  }

  /** Handles a process that has stopped itself. */
  void onStopped(SimulatedProcess process) {
    if (process.isReplaced()) {
      simulation.removeProcess(process);
    } else {
      crash(machines.get(process.memberIndex()), random.nextBoolean());
    }
  }

  private void scheduleNextFault() {
    simulation
        .scheduler()
        .schedule(
            1 + random.nextInt(maxGapMillis),
            () -> {
              if (active) {
                injectRandomFault();
                scheduleNextFault();
              }
            });
  }

  private void injectRandomFault() {
    if (active) {
      injectFault(
          enabledFaults.get(random.nextInt(enabledFaults.size())),
          machines.get(random.nextInt(MEMBER_COUNT)));
    }
  }

  private void injectFault(Fault fault, Machine machine) {
    if (damaged != null
        && damaged.process != null
        && damaged.process.member().witnessTerm() != NO_TERM
        && isDamageGone()) {
      damaged = null;
    }
    if (damaged == null && random.nextInt(3) == 0) {
      Machine saved = machines.get(random.nextInt(MEMBER_COUNT));
      saved.backup = saved.disk.losePower(random);
    }
    int index = machine.memberIndex;
    int peer = (index + 1 + random.nextInt(2)) % MEMBER_COUNT;
    simulation.trace(fault + " on member " + index + ", peer " + peer);
    if (spareDiskSetUp != null
        && spareReplacementCount == 0
        && simulation.committedIndex() > 0
        && random.nextInt(5) == 0) {
      spareReplacementCount++;
      simulation.count("automatic replacement");
      replaceMachine(machines.get(random.nextInt(MEMBER_COUNT)), spareDiskSetUp);
    }
    if (stopsCleanly && random.nextBoolean()) {
      stopCleanly(machines.get(random.nextInt(MEMBER_COUNT)));
    }
    switch (fault) {
      case KILL -> crash(machine, false);
      case POWER_LOSS -> crash(machine, true);
      case POWER_LOSS_OF_ALL -> machines.forEach(each -> crash(each, true));
      case DISK_FAILURE -> injectDiskFailure(machine);
      case PAUSE ->
          runOn(
              machine, process -> process.pause(random.nextInt(4 * TIMEOUT), random.nextBoolean()));
      case ISOLATE -> {
        for (int other = 0; other < MEMBER_COUNT; other++) {
          cutLink(index, other, 2 * TIMEOUT);
          cutLink(other, index, 2 * TIMEOUT);
        }
      }
      case CUT_ONE_WAY -> cutLink(index, peer, 0);
      case HEAL -> simulation.network().heal();
      case CLOSE_CONNECTION -> runOn(machine, process -> process.member().onPeerDisconnected(peer));
      case CLIENT_WAITS -> runOn(machine, process -> process.member().checkLeader());
      case TRANSFER_LEADERSHIP ->
          runOn(
              machine,
              process ->
                  process
                      .member()
                      .transferLeadership(
                          random.nextBoolean() ? peer : NO_MEMBER,
                          succeeded ->
                              simulation.count(
                                  succeeded ? "leadership transferred" : "transfer refused")));
      case DELAY_APPLY ->
          runOn(
              machine,
              process ->
                  process
                      .member()
                      .setApplyDelay(Duration.ofMillis(active ? random.nextInt(5 * TIMEOUT) : 0)));
      case OLD_DISK, EMPTY_DISK, FLIP_BIT, REPLACE -> {
        // Before the first commit, losing the creation flag rightly stops the shard.
        if (damaged == null && simulation.committedIndex() > 0) {
          damageDisk(fault, machine);
        }
      }
    }
  }

  private void injectDiskFailure(Machine machine) {
    if (!simulation.usesSharedLogs()) {
      machine.disk.failAfter(random.nextInt(30));
      return;
    }
    for (SimulatedDisk disk : machine.sharedLogs.getDisks()) {
      if (random.nextBoolean()) {
        disk.failAfter(random.nextInt(30));
      }
    }
    if (random.nextBoolean()) {
      machine.disk.failAfter(random.nextInt(30));
    }
  }

  private void stopCleanly(Machine machine) {
    simulation.trace("clean stop of member " + machine.memberIndex);
    runOn(
        machine,
        process ->
            process
                .member()
                .stopCleanly(() -> {
                  if (process.isReplaced()) {
                    simulation.removeProcess(process);
                    return;
                  }
                  if (damaged == null && random.nextBoolean()) {
                    machine.backup = machine.disk.losePower(random);
                  }
                  crash(machine, random.nextBoolean());
                }));
  }

  private void damageDisk(Fault fault, Machine machine) {
    simulation.count(fault.name());
    damaged = machine;
    damageGone = _ -> true;
    if (fault == Fault.REPLACE) {
      replaceMachine(machine, _ -> {});
      return;
    }
    crash(machine, true);
    if (fault == Fault.FLIP_BIT && simulation.usesSharedLogs() && random.nextBoolean()) {
      machine.sharedLogs.getDisks().forEach(this::flipRandomBit);
      // The log is deleted after its replay.
      damageGone = _ -> true;
    } else if (fault == Fault.FLIP_BIT) {
      flipRandomBit(machine.disk);
    } else {
      machine.disk =
          fault == Fault.OLD_DISK && machine.backup != null
              ? machine.backup.losePower(random)
              : new SimulatedDisk();
    }
  }

  private void flipRandomBit(SimulatedDisk disk) {
    List<String> names = disk.listFiles().stream().filter(name -> disk.getSize(name) > 0).toList();
    if (!names.isEmpty()) {
      String name = names.get(random.nextInt(names.size()));
      Predicate<SimulatedDisk> repaired =
          disk.flipBit(name, random.nextInt(disk.getSize(name)), random.nextInt(Byte.SIZE));
      simulation.trace("flipped a bit of " + name);
      // A sparse index or stop record holds no data, and a damaged one is ignored.
      damageGone =
          name.endsWith(".index") || name.equals(StopRecord.FILE_NAME) ? _ -> true : repaired;
    }
  }

  /** The replaced process keeps running, as it would if the operator was wrong about it. */
  private void replaceMachine(Machine machine, Consumer<SimulatedDisk> diskSetUp) {
    machine.generations = incrementGeneration(machine.generations, machine.memberIndex);
    SimulatedProcess former = machine.process;
    if (former != null) {
      former.markReplaced();
      simulation.scheduler().schedule(10 * TIMEOUT, () -> simulation.removeProcess(former));
    }
    machine.process = null;
    machine.disk = new SimulatedDisk();
    diskSetUp.accept(machine.disk);
    machine.sharedLogs = new SimulatedSharedLogs();
    machine.backup = null;
    startProcess(machine);
  }

  private void cutLink(int sender, int recipient, int minMillis) {
    simulation.network().setBlocked(sender, recipient, true);
    simulation
        .scheduler()
        .schedule(
            minMillis + random.nextInt(4 * TIMEOUT),
            () -> simulation.network().setBlocked(sender, recipient, false));
  }

  private void crash(Machine machine, boolean losesPower) {
    if (machine.process != null) {
      simulation.removeProcess(machine.process);
      machine.process = null;
      if (!losesPower) {
        notifyPeers(machine, member -> member.onPeerDisconnected(machine.memberIndex));
      }
    }
    machine.disk.failAfter(Long.MAX_VALUE);
    if (losesPower) {
      machine.disk = machine.disk.losePower(random);
      machine.sharedLogs.losePower(random);
    }
    simulation
        .scheduler()
        .schedule(1 + random.nextInt(maxDowntimeMillis), () -> startProcess(machine));
  }

  private void startProcess(Machine machine) {
    if (machine.process != null) {
      return;
    }
    try {
      machine.process = simulation.startProcess(machine);
      notifyPeers(machine, member -> member.onPeerConnected(machine.memberIndex));
    } catch (UncheckedIOException e) {
      crash(machine, random.nextBoolean());
    }
  }

  private void notifyPeers(Machine machine, Consumer<Member> notification) {
    for (Machine peer : machines) {
      if (!peer.equals(machine)) {
        runOn(peer, process -> notification.accept(process.member()));
      }
    }
  }

  private static void runOn(Machine machine, Consumer<SimulatedProcess> action) {
    SimulatedProcess process = machine.process;
    if (process != null) {
      process.execute(() -> action.accept(process));
    }
  }
}
