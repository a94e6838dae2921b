package io.schemalog.catalog.history;

import static io.schemalog.catalog.TestTables.createShape;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.FillValue;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.TestTables;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class SchemaHistoryTest {
  private static final List<String> NAMES = List.of("blue", "green", "hold", "sale");

  private SchemaHistory history = SchemaHistory.empty(3);
  private SchemaChange lastChange;

  @Property(tries = 200)
  void answersEveryLookupAsTheStateAtThatIndex(@ForAll long seed) {
    Random random = new Random(seed);
    List<Map<String, TableVersion>> states = new ArrayList<>(List.of(Map.of()));
    history = SchemaHistory.empty(3);
    SchemaHistory unpruned = history;
    for (int index = 1; index <= 40; index++) {
      if (random.nextInt(3) == 0) {
        history = history.advanceTo(index);
      } else {
        applyRandomChange(random);
        unpruned = unpruned.apply(lastChange, new LogPosition(3, 1, index));
      }
      states.add(unpruned.advanceTo(index).getVersionsAt(index));
      switch (random.nextInt(8)) {
        case 0 -> history = history.pruneThrough(random.nextInt(index + 1));
        case 1 -> history = SchemaHistory.decode(new ByteReader(encode(history)));
        default -> {}
      }
    }
    for (int index = 0; index <= 41; index++) {
      for (String name : NAMES) {
        assertThat(history.findVersion(name, index))
            .isEqualTo(getExpectedLookup(states, name, index));
      }
    }
    assertThat(history.catalog()).isEqualTo(unpruned.catalog());
    assertThat(history.schemaPosition()).isEqualTo(unpruned.schemaPosition());
    assertThat(history.lastReplacedIndex()).isGreaterThanOrEqualTo(unpruned.lastReplacedIndex());
    assertThat(history.getChangesAfter(0))
        .containsExactlyElementsOf(unpruned.getChangesAfter(history.oldestIndex()));
  }

  @Test
  void swapsEqualShapesAtOnePosition() {
    apply(create("blue", 1), create("green", 1));
    TableVersion blue = history.findCurrent("blue");
    TableVersion green = history.findCurrent("green");
    apply(rename("green", "blue"), rename("blue", "green"));
    assertThat(history.findCurrent("blue").tableId())
        .isEqualTo(green.tableId())
        .isNotEqualTo(blue.tableId());
    assertThat(history.findCurrent("green").tableId()).isEqualTo(blue.tableId());
    assertThat(history.findChange(2).tables()).hasSize(2).allMatch(TableTransition::isReplacement);
  }

  @Test
  void appliesAChangeIdOnceEvenAfterPruning() {
    apply(create("sale", 1));
    SchemaChange truncate =
        new SchemaChange("truncate", "TRUNCATE sale", null, List.of(create("sale", 1)));
    history =
        history
            .apply(truncate, new LogPosition(3, 1, 2))
            .pruneThrough(2)
            .apply(truncate, new LogPosition(3, 1, 3));
    assertThat(history.check(truncate))
        .isEqualTo(new ChangeCheck.AlreadySaved(new LogPosition(3, 1, 2)));
    assertThat(history.findCurrent("sale").index()).isEqualTo(2);
  }

  @Test
  void refusesAChangeResolvedAgainstAnEarlierVersionOfTheSameShape() {
    apply(create("sale", 1));
    SchemaChange stale = new SchemaChange("stale", "", null, List.of(alter("sale", 3)));
    apply(alter("sale", 2));
    apply(alter("sale", 1));
    assertThat(history.check(stale)).isEqualTo(new ChangeCheck.Conflict("sale"));
    assertThat(history.apply(stale, new LogPosition(3, 1, 9)).catalog())
        .isEqualTo(history.catalog());
  }

  @Test
  void makesNoVersionForANoOp() {
    apply(create("sale", 1));
    apply(alter("sale", 1));
    assertThat(history.check(lastChange)).isEqualTo(new ChangeCheck.NoEffect());
    assertThat(history.schemaPosition().index()).isEqualTo(1);
    assertThat(history.knownIndex()).isEqualTo(2);
  }

  @Test
  void neverReusesAColumnId() {
    apply(create("sale", 1));
    apply(new TableChange.Alter("sale", 1, "sale", TestTables.createDefinition(), List.of()));
    assertThat(history.findCurrent("sale").nextColumnId()).isEqualTo(3);
  }

  @Test
  void boundsWhatRemainsOfPrunedTables() {
    apply(create("sale", 0));
    for (int round = 1; round <= 2000; round++) {
      apply(create("temporary" + round, round));
      apply(drop("temporary" + round));
    }
    history = history.pruneThrough(4001);
    assertThat(history.findVersion("sale", 4000)).isEqualTo(new VersionLookup.Pruned(4001));
    assertThat(history.findVersion("sale", 4001))
        .isEqualTo(
            new VersionLookup.Found(
                new TableVersion(1, new LogPosition(3, 1, 1), 3, createShape(0))));
    assertThat(history.findDefinition(createShape(7).fingerprint())).isNull();
    assertThat(encode(history).length).isLessThan(20 * SchemaHistory.PRUNED_CHANGE_ID_COUNT);
  }

  @Property(tries = 3000)
  void decodesCorruptBytesOrReportsThemAsMalformed(@ForAll long seed) {
    Random random = new Random(seed);
    history = SchemaHistory.empty(3);
    apply(new TableChange.Create("blue", 0, TestTables.createComplexDefinition()));
    apply(
        new TableChange.Alter(
            "blue", 1, "blue", createShape(1), List.of(new FillValue(2, LocalDate.EPOCH))));
    ByteWriter change = new ByteWriter();
    lastChange.encode(change);
    try {
      if (random.nextBoolean()) {
        assertThat(
                SchemaHistory.decode(
                    new ByteReader(TestTables.corrupt(encode(history.pruneThrough(1)), random))))
            .isNotNull();
      } else {
        assertThat(
                SchemaChange.decode(
                    new ByteReader(TestTables.corrupt(change.toByteArray(), random))))
            .isNotNull();
      }
    } catch (MalformedDataException e) {
      assertThat(e.getMessage()).isNotBlank();
    }
  }

  private VersionLookup getExpectedLookup(
      List<Map<String, TableVersion>> states, String name, int index) {
    if (index < history.oldestIndex()) {
      return new VersionLookup.Pruned(history.oldestIndex());
    }
    if (index >= states.size()) {
      return new VersionLookup.NotYetKnown(states.size() - 1);
    }
    TableVersion version = states.get(index).get(name);
    return version == null ? new VersionLookup.Absent() : new VersionLookup.Found(version);
  }

  private void applyRandomChange(Random random) {
    String name = NAMES.get(random.nextInt(NAMES.size()));
    String other = NAMES.get((NAMES.indexOf(name) + 1) % NAMES.size());
    switch (history.findCurrent(name) == null ? 0 : random.nextInt(5)) {
      case 0 -> apply(create(name, random.nextInt(3)));
      case 1 -> apply(drop(name));
      case 2 ->
          apply(
              rename(name, other),
              history.findCurrent(other) == null ? drop(name) : rename(other, name));
      default -> apply(alter(name, random.nextInt(3)));
    }
  }

  private void apply(TableChange... tables) {
    long index = history.knownIndex() + 1;
    lastChange =
        new SchemaChange(
            "change" + index, "DDL " + index, index % 2 == 0 ? "r1" : null, List.of(tables));
    history = history.apply(lastChange, new LogPosition(3, 1, index));
  }

  private TableChange create(String name, int shape) {
    return new TableChange.Create(name, getIndex(name), createShape(shape));
  }

  private TableChange alter(String name, int shape) {
    return new TableChange.Alter(
        name, getIndex(name), name, createShape(shape), List.of(new FillValue(2, (long) shape)));
  }

  private TableChange rename(String source, String target) {
    return new TableChange.Alter(
        target, getIndex(target), source, history.catalog().find(source), List.of());
  }

  private TableChange drop(String name) {
    return new TableChange.Drop(name, getIndex(name));
  }

  private long getIndex(String name) {
    TableVersion version = history.findCurrent(name);
    return version == null ? TableChange.ABSENT : version.index();
  }

  private static byte[] encode(SchemaHistory source) {
    ByteWriter writer = new ByteWriter();
    source.encode(writer);
    return writer.toByteArray();
  }
}
