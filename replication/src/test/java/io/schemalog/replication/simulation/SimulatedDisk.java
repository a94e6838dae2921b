package io.schemalog.replication.simulation;

import io.schemalog.replication.storage.Disk;
import io.schemalog.replication.storage.DiskFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A directory in memory that can lose unsynced changes, fail, and damage a byte. */
public final class SimulatedDisk implements Disk {
  /** The message of the exception that {@link #failAfter} causes. */
  public static final String INJECTED_FAILURE = "injected disk failure";

  private final Map<String, SimulatedFile> files = new TreeMap<>();

  /** The directory at its last sync, and after each change since. A power loss leaves any one. */
  private final List<Map<String, SimulatedFile>> directoryVersions =
      new ArrayList<>(List.of(Map.of()));

  private long changesUntilFailure = Long.MAX_VALUE;
  private boolean failsNextSync;
  private BooleanSupplier skipsFileSync = () -> false;
  private Runnable syncListener = () -> {};

  /** Runs {@code listener} at each sync of a file or of the directory. */
  void setSyncListener(Runnable listener) {
    syncListener = listener;
  }

  /** Plants a missing sync: syncs of files do nothing while {@code condition} holds. */
  public void skipFileSyncs(BooleanSupplier condition) {
    skipsFileSync = condition;
  }

  /** Fails reads of one byte until it is written, and returns a test of whether that is over. */
  public BooleanSupplier makeUnreadable(String name, int position) {
    SimulatedFile file = files.get(name);
    file.unreadableBytes.set(position);
    return () -> !files.containsValue(file) || file.unreadableBytes.isEmpty();
  }

  /** Makes every change and sync fail after {@code changeCount} more, as a full disk would. */
  public void failAfter(long changeCount) {
    changesUntilFailure = changeCount;
  }

  /** Makes only the next sync of a file fail, with the effect of {@link #markPagesClean}. */
  public void failNextSync() {
    failsNextSync = true;
  }

  /** Makes all file content durable, as the kernel eventually does without being asked. */
  public void writeBack() {
    files.values().forEach(SimulatedFile::sync);
  }

  /** Does what Linux does when a sync fails: the pages stay cached, and are no longer dirty. */
  public void markPagesClean() {
    files.values().forEach(SimulatedFile::markPagesClean);
  }

  /** Returns what a power loss at this moment could leave. This disk is unchanged. */
  public SimulatedDisk losePower(RandomGenerator random) {
    SimulatedDisk result = new SimulatedDisk();
    directoryVersions
        .get(random.nextInt(directoryVersions.size()))
        .forEach((name, file) -> result.files.put(name, file.losePower(random)));
    result.syncDirectory();
    return result;
  }

  /** Durably inverts one bit, and returns a test of whether the damage is gone. */
  public Predicate<SimulatedDisk> flipBit(String name, int position, int bit) {
    SimulatedFile file = files.get(name);
    byte[] value = new byte[1];
    file.read(position, value, 0, 1);
    value[0] = (byte) (value[0] ^ (1 << bit));
    file.write(position, value, 0, 1);
    file.sync();
    byte[] damagedBytes = file.copyDurableBytesAround(position);
    return disk ->
        disk.directoryVersions.stream()
            .map(version -> version.get(name))
            .allMatch(current ->
                current == null
                    || !Arrays.equals(current.copyDurableBytesAround(position), damagedBytes));
  }

  public int getSize(String name) {
    return files.get(name).size();
  }

  @Override
  public List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  @Override
  public DiskFile openForWriting(String name) {
    if (!files.containsKey(name)) {
      countChange();
      files.put(name, new SimulatedFile());
      directoryVersions.add(new TreeMap<>(files));
    }
    return new Handle(files.get(name));
  }

  @Override
  public @Nullable DiskFile openForReading(String name) {
    return files.containsKey(name) ? new Handle(files.get(name)) : null;
  }

  @Override
  public void rename(String name, String newName) {
    countChange();
    files.put(newName, Objects.requireNonNull(files.remove(name), name));
    directoryVersions.add(new TreeMap<>(files));
  }

  @Override
  public void delete(String name) {
    countChange();
    if (files.remove(name) != null) {
      directoryVersions.add(new TreeMap<>(files));
    }
  }

  @Override
  public void syncDirectory() {
    syncListener.run();
    countChange();
    directoryVersions.clear();
    directoryVersions.add(new TreeMap<>(files));
  }

  private void countChange() {
    if (changesUntilFailure-- <= 0) {
      throw new UncheckedIOException(INJECTED_FAILURE, new IOException(INJECTED_FAILURE));
    }
  }

  private final class Handle implements DiskFile {
    private @Nullable SimulatedFile file;

    Handle(SimulatedFile file) {
      this.file = file;
    }

    @Override
    public int read(long position, byte[] target, int offset, int length) {
      return getOpenFile().read(position, target, offset, length);
    }

    @Override
    public void write(long position, byte[] source, int offset, int length) {
      getOpenFile().write(position, source, offset, changesUntilFailure > 0 ? length : length / 2);
      countChange();
    }

    @Override
    public long size() {
      return getOpenFile().size();
    }

    @Override
    public void truncate(long size) {
      countChange();
      getOpenFile().truncate(size);
    }

    @Override
    public void sync() {
      syncListener.run();
      if (failsNextSync) {
        failsNextSync = false;
        getOpenFile().markPagesClean();
        throw new UncheckedIOException(INJECTED_FAILURE, new IOException(INJECTED_FAILURE));
      }
      countChange();
      if (!skipsFileSync.getAsBoolean()) {
        getOpenFile().sync();
      }
    }

    @Override
    public void close() {
      file = null;
    }

    private SimulatedFile getOpenFile() {
      return Objects.requireNonNull(file, "the file is closed");
    }
  }
}
