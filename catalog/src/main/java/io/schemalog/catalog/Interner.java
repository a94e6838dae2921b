package io.schemalog.catalog;

import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.Function;

/** A thread-safe pool of canonical instances that does not keep them reachable. */
final class Interner<K, V> {
  private final Map<K, WeakReference<V>> instances = new WeakHashMap<>();

  /** Returns the instance for {@code key}. One that {@code factory} creates must retain the key. */
  synchronized V intern(K key, Function<K, V> factory) {
    WeakReference<V> reference = instances.get(key);
    V instance = reference == null ? null : reference.get();
    if (instance == null) {
      instance = factory.apply(key);
      if (reference != null) {
        // put() would keep the collected instance's key, which the new instance does not retain.
        instances.remove(key);
      }
      instances.put(key, new WeakReference<>(instance));
    }
    return instance;
  }
}
