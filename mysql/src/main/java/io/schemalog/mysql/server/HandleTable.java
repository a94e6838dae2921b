package io.schemalog.mysql.server;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Maps small integer handles to objects in constant time. A handle is a slot number with a serial
 * number above it, so a closed handle does not name the next object in its slot.
 */
final class HandleTable<T> {
  private static final int SLOT_BITS = 16;
  static final int MAX_SIZE = 1 << SLOT_BITS;

  /** Keeps handles positive, since some drivers read them as signed. */
  private static final int MAX_SERIAL = Integer.MAX_VALUE >>> SLOT_BITS;

  private final List<@Nullable T> values = new ArrayList<>();
  private final Queue<Integer> freeSlots = new ArrayDeque<>(0);
  private int[] handles = {};

  int size() {
    return values.size() - freeSlots.size();
  }

  /** Returns the handle of {@code value}. The table must hold fewer than {@link #MAX_SIZE}. */
  int add(T value) {
    if (freeSlots.isEmpty()) {
      freeSlots.add(Objects.checkIndex(values.size(), MAX_SIZE));
      values.add(null);
      if (values.size() > handles.length) {
        handles = Arrays.copyOf(handles, 2 * values.size());
      }
    }
    int slot = freeSlots.remove();
    int serial = (handles[slot] >>> SLOT_BITS) % MAX_SERIAL + 1;
    handles[slot] = (serial << SLOT_BITS) | slot;
    values.set(slot, value);
    return handles[slot];
  }

  @Nullable T get(int handle) {
    int slot = handle & (MAX_SIZE - 1);
    return slot < values.size() && handles[slot] == handle ? values.get(slot) : null;
  }

  /** Replaces the object of {@code handle}, which must be open. */
  void set(int handle, T value) {
    values.set(handle & (MAX_SIZE - 1), value);
  }

  @Nullable T remove(int handle) {
    T value = get(handle);
    if (value != null) {
      int slot = handle & (MAX_SIZE - 1);
      values.set(slot, null);
      freeSlots.add(slot);
    }
    return value;
  }

  int[] listHandles() {
    return IntStream.of(handles).filter(handle -> get(handle) != null).toArray();
  }
}
