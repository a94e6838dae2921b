package io.schemalog.agent.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.agent.log.LogRecord;
import io.schemalog.agent.memory.MemoryLimits;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.transport.SteppedLoop;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Schema changes that are applied while the background thread prunes the history. */
class BackgroundPruningTest {
  private final SteppedLoop loop = new SteppedLoop();
  private final Queue<Runnable> backgroundTasks = new ArrayDeque<>();
  private final ShardState state =
      new ShardState(
          0, loop, backgroundTasks::add, new MemoryLimits(16 << 20, 16 << 20, 16 << 20, 1 << 20));

  /** The history of a server whose pruning takes no time. */
  private SchemaHistory expected = SchemaHistory.empty(0);

  @ParameterizedTest
  @ValueSource(ints = {1, 1_000})
  void changesDoNotPruneOnTheLoopAndSurviveThePruning(int changeCount) {
    applyChanges(10);
    raiseFloor(3);
    applyChanges(changeCount);
    raiseFloor(6);
    applyChanges(changeCount);
    assertThat(state.getHistory().oldestIndex()).isZero();

    while (!backgroundTasks.isEmpty()) {
      backgroundTasks.remove().run();
      applyChanges(2);
      loop.runIteration();
    }

    assertThat(state.getHistory().oldestIndex()).isEqualTo(6);
    assertThat(encodeHistory(state.getHistory())).isEqualTo(encodeHistory(expected));
  }

  @Test
  void changeIdThatThePrimaryHasForgottenAppliesAgain() {
    applyChange("repeated");
    applyChanges(1_100);
    raiseFloor(state.getAppliedIndex());

    applyChange("repeated");

    assertThat(state.findChangePosition("repeated")).isEqualTo(state.getAppliedPosition());
  }

  private void applyChanges(int count) {
    for (int number = 0; number < count; number++) {
      applyChange("change" + state.getAppliedIndex());
    }
  }

  private void applyChange(String changeId) {
    long index = state.getAppliedIndex() + 1;
    TableDefinition definition =
        TableDefinition.of(List.of(Column.of(1, "id", ColumnType.INT, false)), List.of());
    TableChange creation = new TableChange.Create("t" + index, TableChange.ABSENT, definition);
    SchemaChange change = new SchemaChange(changeId, "CREATE TABLE", null, List.of(creation));
    expected = expected.apply(change, new LogPosition(0, 1, index));
    state.apply(1, index, index, new LogRecord.SchemaChanged(change));
  }

  private void raiseFloor(long floorIndex) {
    long index = state.getAppliedIndex() + 1;
    expected = expected.pruneThrough(floorIndex);
    state.apply(1, index, index, new LogRecord.PruneFloor(new LogPosition(0, 1, floorIndex)));
  }

  private static byte[] encodeHistory(SchemaHistory history) {
    ByteWriter writer = new ByteWriter();
    history.encode(writer);
    return writer.toByteArray();
  }
}
