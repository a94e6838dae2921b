package io.schemalog.catalog;

import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.WeakHashMap;

/** A thread-safe pool of canonical instances that does not keep them reachable. */
final class Interner<T> {
  private final Map<T, WeakReference<T>> instances = new WeakHashMap<>();

  synchronized T intern(T value) {
    WeakReference<T> reference = instances.get(value);
    T existing = reference == null ? null : reference.get();
    if (existing != null) {
      return existing;
    }
    instances.put(value, new WeakReference<>(value));
    return value;
  }
}
