package io.schemalog.server.storage.tree;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.agent.memory.MemoryLimits;
import io.schemalog.catalog.SqlException;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class OrderedMapTest {
  private record Snapshot(SortedView view, NavigableMap<byte[], byte[]> expected) {}

  @Property(tries = 20)
  void mapAndItsSnapshotsMatchModelWhileItGrowsAndShrinks(@ForAll long seed) {
    Random random = new Random(seed);
    OrderedMap map = new OrderedMap(MemoryLimits.forHeap(1 << 30));
    NavigableMap<byte[], byte[]> model = new TreeMap<>(Arrays::compareUnsigned);
    List<Snapshot> snapshots = new ArrayList<>();
    for (int round = 0; round < 20; round++) {
      for (int count = random.nextInt(3_000); count > 0; count--) {
        byte[] key = createKey(random);
        byte[] value = random.nextInt(5) == 0 ? null : createValue(random);
        assertThat(map.replace(key, value))
            .isEqualTo(value == null ? model.remove(key) : model.put(key, value));
      }
      snapshots.add(new Snapshot(map.takeSnapshot().view(), new TreeMap<>(model)));
      byte[] bound = createKey(random);
      for (byte[] key :
          List.copyOf(
              (round % 7 == 6
                      ? model
                      : round % 2 == 0 ? model.headMap(bound) : model.tailMap(bound))
                  .keySet())) {
        assertThat(map.replace(key, null)).isEqualTo(model.remove(key));
      }
      assertMatchesModel(new Snapshot(map.getCurrentView(), model), random);
    }
    snapshots.forEach(snapshot -> assertMatchesModel(snapshot, random));
  }

  @Property(tries = 20)
  void ascendingRowsAndEmptyValuesInAdjacentKeyspacesMatchModel(@ForAll long seed) {
    Random random = new Random(seed);
    OrderedMap map = new OrderedMap(MemoryLimits.forHeap(1 << 30));
    NavigableMap<byte[], byte[]> model = new TreeMap<>(Arrays::compareUnsigned);
    List<Snapshot> snapshots = new ArrayList<>();
    for (int sequence = 1; sequence <= 10_000; sequence++) {
      int keyspace = (sequence / 100) % 4;
      boolean isIndex = keyspace % 2 == 1;
      int number = isIndex ? random.nextInt(2_000) : sequence;
      byte[] key =
          Arrays.copyOf(
              new byte[] {(byte) keyspace, (byte) (number >> 8), (byte) number}, 3 + number % 300);
      byte[] value =
          !isIndex ? createValue(random) : random.nextInt(4) == 0 ? null : Keyspace.EMPTY;
      assertThat(map.replace(key, value))
          .isEqualTo(value == null ? model.remove(key) : model.put(key, value));
      if (sequence % 1_250 == 0) {
        snapshots.add(new Snapshot(map.takeSnapshot().view(), new TreeMap<>(model)));
      }
    }
    for (Snapshot snapshot : snapshots) {
      var entries = snapshot.view().scan(Keyspace.EMPTY, new byte[] {4}, false);
      snapshot
          .expected()
          .forEach((key, value) -> {
            SortedView.Entry entry = entries.next();
            assertThat(entry.key()).isEqualTo(key);
            assertThat(entry.value()).isEqualTo(value);
          });
      assertThat(entries).isExhausted();
    }
  }

  @Property(tries = 20)
  void openSnapshotsMatchModelWhileOthersAreClosed(@ForAll long seed) {
    Random random = new Random(seed);
    OrderedMap map = new OrderedMap(MemoryLimits.forHeap(1 << 30));
    NavigableMap<byte[], byte[]> model = new TreeMap<>(Arrays::compareUnsigned);
    List<Runnable> checks = new ArrayList<>();
    for (int round = 0; round < 200; round++) {
      for (int count = random.nextInt(3) * 50; count > 0; count--) {
        byte[] key = createKey(random);
        byte[] value = random.nextInt(4) == 0 ? null : createValue(random);
        assertThat(map.replace(key, value))
            .isEqualTo(value == null ? model.remove(key) : model.put(key, value));
      }
      if (checks.isEmpty() || random.nextInt(3) == 0) {
        StoreSnapshot snapshot = map.takeSnapshot();
        Snapshot expected = new Snapshot(snapshot.view(), new TreeMap<>(model));
        checks.add(() -> {
          assertMatchesModel(expected, random);
          snapshot.close();
          // A repeated call must not close another snapshot.
          snapshot.close();
        });
      } else {
        checks.remove(random.nextInt(checks.size())).run();
      }
    }
    checks.forEach(Runnable::run);
  }

  @Test
  void anAbortedSnapshotFreesTheRowsUnderAStalledScan() {
    OrderedMap small = new OrderedMap(new MemoryLimits(2000, 100, 0, 0));
    small.write(new byte[] {1}, new byte[1]);
    small.write(new byte[] {2}, new byte[1000]);
    StoreSnapshot snapshot = small.takeSnapshot();
    Iterator<SortedView.Entry> scan = snapshot.view().scan(new byte[0], new byte[] {9}, false);
    scan.next();
    WeakReference<byte[]> replaced = new WeakReference<>(snapshot.view().get(new byte[] {2}));

    small.write(new byte[] {2}, new byte[1500]);
    System.gc();

    assertThat(replaced.get()).isNull();
    assertThatExceptionOfType(SqlException.class).isThrownBy(scan::next);
  }

  @Test
  void writesReuseArraysOfClosedSnapshotWhichThenRefusesReads() {
    OrderedMap map = new OrderedMap(MemoryLimits.forHeap(1 << 30));
    byte[] key = {0};
    map.write(key, new byte[] {1});
    StoreSnapshot snapshot = map.takeSnapshot();
    byte[] storedArray = snapshot.view().get(key);
    snapshot.close();
    map.write(key, new byte[] {2});
    map.write(key, new byte[] {3});
    assertThat(map.getCurrentView().get(key)).isSameAs(storedArray).containsExactly(3);
    assertThatThrownBy(() -> snapshot.view().get(key)).isInstanceOf(IllegalStateException.class);
  }

  @Test
  void viewThatIsNoSnapshotRefusesReadsAfterWrite() {
    OrderedMap map = new OrderedMap(MemoryLimits.forHeap(1 << 30));
    SortedView view = map.getCurrentView();
    map.write(new byte[1], new byte[1]);
    assertThatThrownBy(() -> view.get(new byte[1])).isInstanceOf(IllegalStateException.class);
  }

  private static void assertMatchesModel(Snapshot snapshot, Random random) {
    for (int count = 0; count < 10; count++) {
      byte[] from = createKey(random);
      byte[] to = createKey(random);
      boolean descending = random.nextBoolean();
      List<byte[]> expected =
          Arrays.compareUnsigned(from, to) > 0
              ? List.of()
              : List.copyOf(snapshot.expected().subMap(from, to).values());
      List<byte[]> actual = new ArrayList<>();
      snapshot
          .view()
          .scan(from, to, descending)
          .forEachRemaining(entry -> actual.add(entry.value()));
      assertThat(actual.toArray())
          .isEqualTo((descending ? expected.reversed() : expected).toArray());
      assertThat(snapshot.view().get(from)).isEqualTo(snapshot.expected().get(from));
    }
  }

  private static byte[] createValue(Random random) {
    byte[] value = new byte[8 + random.nextInt(3)];
    random.nextBytes(value);
    return value;
  }

  private static byte[] createKey(Random random) {
    return Arrays.copyOf(
        new byte[] {(byte) random.nextInt(256), (byte) random.nextInt(16)}, 1 + random.nextInt(3));
  }
}
