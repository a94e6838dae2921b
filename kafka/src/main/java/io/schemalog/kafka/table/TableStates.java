package io.schemalog.kafka.table;

import io.schemalog.kafka.sink.TableRules;
import io.schemalog.kafka.sink.TopicFields;
import io.schemalog.stream.ChangeEvent;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The {@link TableState}s of one shard, and which of them are unsaved. Not thread-safe. */
public final class TableStates {
  /** Precedes the digest of a dropped name that only an offset of release 0.4.1 has recorded. */
  private static final String DIGEST_PREFIX = "\0";

  private final Map<String, TableState> statesByName;
  private final Set<String> unsavedNames = new HashSet<>();

  /** Whether an existing table without a state has no row, except for {@link #isUnsent} ones. */
  private boolean isComplete;

  private boolean wasSavedComplete;
  private Predicate<String> isUnsent = _ -> false;

  TableStates(Map<String, TableState> statesByName, boolean isComplete) {
    this.statesByName = statesByName;
    this.isComplete = isComplete;
    wasSavedComplete = isComplete;
  }

  public boolean isComplete() {
    return isComplete;
  }

  /** Records that a snapshot of all selected tables has given each nonempty one a state. */
  public void markComplete() {
    isComplete = true;
  }

  /** Sets the test for the tables whose existing rows are not in Kafka yet. */
  public void setUnsentTest(Predicate<String> test) {
    isUnsent = test;
  }

  boolean hasUnsavedChanges() {
    return !unsavedNames.isEmpty() || isComplete != wasSavedComplete;
  }

  int getUnsavedCount() {
    return unsavedNames.size();
  }

  /** The caller must not modify the result. */
  public @Nullable TableState findState(String name) {
    return statesByName.get(name);
  }

  /** Returns the state of {@code name}, which the shard has if it {@code exists}, to modify. */
  public TableState editState(String name, boolean exists) {
    unsavedNames.add(name);
    TableState state = statesByName.get(name);
    if (state == null) {
      state = exists ? createExisting(name) : takeFormerState(name);
      statesByName.put(name, state);
    }
    return state;
  }

  public void removeState(String name) {
    if (statesByName.remove(name) != null) {
      unsavedNames.add(name);
    }
  }

  /** Records a dropped name of which only {@code nameDigest} is known. */
  public void addFormerName(String nameDigest, String keyDigest) {
    TableState state = editState(DIGEST_PREFIX + nameDigest, /* exists= */ true);
    state.isDropped = true;
    state.droppedKeyDigest = keyDigest;
  }

  /** Returns the names whose states satisfy {@code test}. */
  public List<String> listNames(BiPredicate<String, TableState> test) {
    return statesByName.entrySet().stream()
        .filter(entry -> !entry.getKey().startsWith(DIGEST_PREFIX))
        .filter(entry -> test.test(entry.getKey(), entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  public void applyRow(ChangeEvent.RowChanged row) {
    if (!TableRules.isToolTable(row.table())) {
      TableState state = editState(row.table(), /* exists= */ true);
      state.hasRecords = true;
      if (state.hash != null) {
        state.hash.applyRow(row);
      }
    }
  }

  /** Forgets the hashes of the existing tables, whose latest changes cannot be read. */
  public void discardHashes() {
    isComplete = false;
    for (String name : listNames((_, state) -> !state.isDropped)) {
      TableState state = editState(name, /* exists= */ true);
      state.hash = null;
      state.hasRecords = true;
    }
  }

  /** Returns the names that have changed since the last call. */
  List<String> drainUnsavedNames() {
    List<String> names = List.copyOf(unsavedNames);
    unsavedNames.clear();
    wasSavedComplete = isComplete;
    return names;
  }

  private TableState createExisting(String name) {
    return isComplete && !isUnsent.test(name)
        ? TableState.createEmpty()
        : TableState.createUnknown();
  }

  private TableState takeFormerState(String name) {
    String key = DIGEST_PREFIX + TopicFields.computeDigest(name);
    TableState former = statesByName.get(key);
    removeState(key);
    return former != null ? former : TableState.createEmpty();
  }
}
