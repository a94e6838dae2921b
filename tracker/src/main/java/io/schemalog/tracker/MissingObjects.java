package io.schemalog.tracker;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.tracker.TrackerMessage.Fetch;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Collects the hashes for one fetch, and stops at one that another fetch has already requested. */
final class MissingObjects {
  private final Predicate<Fingerprint> isRequested;
  private final Set<Fingerprint> subtrees = new LinkedHashSet<>();
  private final Set<Fingerprint> definitions = new LinkedHashSet<>();
  private @Nullable Fingerprint requestedHash;

  MissingObjects(Predicate<Fingerprint> isRequested) {
    this.isRequested = isRequested;
  }

  void addSubtree(Fingerprint hash) {
    add(subtrees, hash);
  }

  void addDefinition(Fingerprint fingerprint) {
    add(definitions, fingerprint);
  }

  boolean isEmpty() {
    return subtrees.isEmpty() && definitions.isEmpty();
  }

  boolean isFull() {
    return requestedHash != null || subtrees.size() + definitions.size() == Fetch.MAX_HASH_COUNT;
  }

  /** Returns a missing hash that another fetch has requested, if there is one. */
  @Nullable Fingerprint findRequestedHash() {
    return requestedHash;
  }

  Fetch toFetch(long requestId) {
    return new Fetch(requestId, List.copyOf(subtrees), List.copyOf(definitions));
  }

  private void add(Set<Fingerprint> hashes, Fingerprint hash) {
    if (!isFull() && hashes.add(hash) && isRequested.test(hash)) {
      requestedHash = hash;
    }
  }
}
