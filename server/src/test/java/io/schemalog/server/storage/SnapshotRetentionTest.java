package io.schemalog.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.agent.memory.MemoryLimits;
import io.schemalog.catalog.SqlException;
import io.schemalog.server.storage.tree.OrderedMap;
import io.schemalog.server.storage.tree.SortedView;
import io.schemalog.server.storage.tree.StoreSnapshot;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class SnapshotRetentionTest {
  /** Far larger than a node, so that values dominate what is retained. */
  private static final int VALUE_BYTES = 100_000;

  private static final int KEY_COUNT = 100;

  @Property(tries = 20)
  void retainedBytesAreThoseThatOnlySnapshotsReach(@ForAll long seed) {
    Random random = new Random(seed);
    OrderedMap map = new OrderedMap(MemoryLimits.forHeap(1L << 40));
    List<StoreSnapshot> snapshots = new ArrayList<>();
    for (int round = 0; round < 150; round++) {
      for (int count = random.nextInt(20); count > 0; count--) {
        boolean removes = random.nextInt(10) < (round / 40 % 2 == 0 ? 1 : 9);
        map.write(createKey(random.nextInt(KEY_COUNT)), removes ? null : new byte[VALUE_BYTES]);
      }
      if (snapshots.size() <= random.nextInt(8)) {
        snapshots.add(map.takeSnapshot());
      } else {
        snapshots.remove(random.nextInt(snapshots.size())).close();
      }
      Set<byte[]> retained = Collections.newSetFromMap(new IdentityHashMap<>());
      snapshots.forEach(snapshot -> retained.addAll(listValues(snapshot.view())));
      listValues(map.getCurrentView()).forEach(retained::remove);
      assertThat(map.getRetainedBytes() / VALUE_BYTES).isEqualTo(retained.size());
    }
    snapshots.forEach(StoreSnapshot::close);
    assertThat(map.getRetainedBytes()).isZero();
  }

  @Test
  void abortsOnlyTheOldestSnapshotBeyondTheBudget() {
    OrderedMap map = createFullMap();
    StoreSnapshot oldest = map.takeSnapshot();
    writeValues(map, 0, 8);
    StoreSnapshot newest = map.takeSnapshot();
    assertThat(listValues(oldest.view())).hasSize(KEY_COUNT);
    writeValues(map, 8, 16);
    assertThatThrownBy(() -> listValues(oldest.view())).isInstanceOf(SqlException.class);
    assertThat(listValues(newest.view())).hasSize(KEY_COUNT);
    assertThat(map.retainsTooMuch()).isFalse();
  }

  @Test
  void unabortableSnapshotStaysReadableAndIsReported() {
    OrderedMap map = createFullMap();
    StoreSnapshot snapshot = map.takeUnabortableSnapshot();
    writeValues(map, 0, 16);
    assertThat(listValues(snapshot.view())).hasSize(KEY_COUNT);
    assertThat(map.retainsTooMuch()).isTrue();
    snapshot.close();
    assertThat(map.retainsTooMuch()).isFalse();
  }

  /** Snapshots may retain ten values. */
  private static OrderedMap createFullMap() {
    OrderedMap map = new OrderedMap(new MemoryLimits(0, 10L * VALUE_BYTES, 0, 0));
    writeValues(map, 0, KEY_COUNT);
    return map;
  }

  private static void writeValues(OrderedMap map, int fromKey, int toKey) {
    for (int key = fromKey; key < toKey; key++) {
      map.write(createKey(key), new byte[VALUE_BYTES]);
    }
  }

  private static List<byte[]> listValues(SortedView view) {
    List<byte[]> values = new ArrayList<>();
    view.scan(createKey(0), createKey(KEY_COUNT), false)
        .forEachRemaining(entry -> values.add(entry.value()));
    return values;
  }

  private static byte[] createKey(int number) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
  }
}
