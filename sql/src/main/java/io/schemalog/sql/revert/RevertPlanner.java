package io.schemalog.sql.revert;

import static io.schemalog.sql.ddl.render.SqlText.quoteIdentifier;
import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.SavedChange;
import io.schemalog.catalog.history.TableTransition;
import io.schemalog.sql.ddl.ColumnRename;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.ddl.InMemorySchema;
import io.schemalog.sql.ddl.RenameSequence;
import io.schemalog.sql.ddl.TableNamespace;
import io.schemalog.sql.ddl.text.TargetText;
import io.schemalog.sql.revert.TableTimeline.State;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes one {@link Revert}. Confined to one thread. */
final class RevertPlanner {
  /** The undo of tables that pass names among themselves, which must be one atomic change. */
  private record Group(String changeId, List<TableUndo> undos) {
    /** Drops free names for renames, and both free names for the tables that are recreated. */
    int getPhase() {
      TableUndo undo = undos.getFirst();
      return undo.targetName() == null ? 0 : undo.source() != null ? 1 : 2;
    }
  }

  private final List<SavedChange> history;
  private final Map<String, TableVersion> tables;
  private final DdlRules rules;
  private final @Nullable ShardTexts texts;
  private final Set<String> notes = new LinkedHashSet<>();
  private final List<String> conflicts = new ArrayList<>();
  private final List<Revert.Change> changes = new ArrayList<>();

  RevertPlanner(
      List<SavedChange> history,
      Map<String, TableVersion> tables,
      DdlRules rules,
      @Nullable ShardTexts texts) {
    this.texts = texts;
    this.history = history;
    this.tables = tables;
    this.rules = rules;
  }

  Revert planRevert(String rolloutId, Instant now) {
    Set<String> savedIds =
        history.stream().map(SavedChange::requestedId).collect(Collectors.toSet());
    List<Group> groups = new ArrayList<>();
    InMemorySchema schema = new InMemorySchema(tables);
    for (List<TableTimeline> timelines : groupByNames(TableTimeline.listAll(rolloutId, history))) {
      String changeId = timelines.getFirst().getUndoChangeId();
      if (savedIds.contains(changeId)) {
        dropRemainingKeys(timelines.getFirst(), schema);
        continue;
      }
      List<TableUndo> undos = listUndos(timelines);
      if (!undos.isEmpty()) {
        groups.add(new Group(changeId, undos));
      }
    }
    if (conflicts.isEmpty()) {
      checkTargetNames(groups.stream().flatMap(group -> group.undos().stream()).toList());
    }
    if (conflicts.isEmpty()) {
      groups.sort(Comparator.comparingInt(Group::getPhase));
      for (Group group : MysqlUndo.orderByForeignKeys(groups, Group::undos)) {
        addGroup(group, schema, now);
      }
    }
    return new Revert(conflicts.isEmpty() ? changes : List.of(), List.copyOf(notes), conflicts);
  }

  /** Groups the renamed tables into chains and cycles; every other table is a group by itself. */
  private static List<List<TableTimeline>> groupByNames(List<TableTimeline> timelines) {
    List<List<TableTimeline>> groups = new ArrayList<>();
    Map<String, TableTimeline> byOriginalName = new LinkedHashMap<>();
    Map<String, TableTimeline> byFinalName = new LinkedHashMap<>();
    for (TableTimeline timeline : timelines) {
      String originalName = timeline.findOriginalName();
      String finalName = timeline.findFinalName();
      if (originalName == null
          || finalName == null
          || originalName.equals(finalName)
          || byOriginalName.containsKey(originalName)
          || byFinalName.containsKey(finalName)) {
        groups.add(List.of(timeline));
      } else {
        byOriginalName.put(originalName, timeline);
        byFinalName.put(finalName, timeline);
      }
    }
    while (!byOriginalName.isEmpty()) {
      List<TableTimeline> group = new ArrayList<>();
      group.add(byOriginalName.remove(byOriginalName.keySet().iterator().next()));
      for (int index = 0; index < group.size(); index++) {
        TableTimeline member = group.get(index);
        for (TableTimeline neighbor :
            new @Nullable TableTimeline[] {
              byOriginalName.get(member.findFinalName()), byFinalName.get(member.findOriginalName())
            }) {
          if (neighbor != null && byOriginalName.remove(neighbor.findOriginalName()) != null) {
            group.add(neighbor);
          }
        }
      }
      groups.add(group);
    }
    return groups;
  }

  private List<TableUndo> listUndos(List<TableTimeline> timelines) {
    List<TableUndo> undos = new ArrayList<>();
    for (TableTimeline timeline : timelines) {
      timeline.listOwnSteps().forEach(step -> notes.addAll(RevertNotes.listNotes(step)));
      try {
        TableUndo undo = TableUndo.of(timeline, tables, rules);
        if (undo.source() != null || undo.targetName() != null) {
          undos.add(undo);
        }
      } catch (RevertConflict conflict) {
        conflicts.add(String.valueOf(conflict.getMessage()));
      }
    }
    return undos;
  }

  private void checkTargetNames(List<TableUndo> undos) {
    Set<String> takenNames = new HashSet<>(tables.keySet());
    for (TableUndo undo : undos) {
      if (undo.source() != null) {
        takenNames.remove(undo.source().name());
      }
    }
    for (TableUndo undo : undos) {
      String name = undo.targetName();
      if (name != null && !takenNames.add(name)) {
        conflicts.add(
            "the name "
                + name
                + " belongs to another table"
                + TableUndo.describeCause(findAssignment(name)));
      }
    }
  }

  /** Returns the change that gave {@code name} to its current table. */
  private @Nullable SavedChange findAssignment(String name) {
    for (SavedChange change : history.reversed()) {
      TableTransition table = change.findTable(name);
      if (table != null && table.isReplacement()) {
        return table.after() == null ? null : change;
      }
    }
    return null;
  }

  private void addGroup(Group group, InMemorySchema schema, Instant now) {
    List<String> names =
        group.undos().stream()
            .flatMap(undo ->
                Stream.concat(
                    Stream.ofNullable(undo.source()).map(State::name),
                    Stream.ofNullable(undo.targetName())))
            .distinct()
            .toList();
    TableNamespace namespace = new TableNamespace(names, schema.getTables());
    List<String> statements = new ArrayList<>();
    Map<String, String> targetsByName = new LinkedHashMap<>();
    Map<String, TargetText> targetTexts = new HashMap<>();
    List<String> temporaryKeys = new ArrayList<>();
    boolean isMysqlTable = rules.isOffline() && group.undos().size() == 1;
    for (TableUndo undo : group.undos()) {
      State source = undo.source();
      TableDefinition target = undo.targetDefinition();
      if (target == null) {
        String name = requireNonNull(source).name();
        namespace.dropTable(name);
        statements.add("DROP TABLE " + quoteIdentifier(name));
        continue;
      }
      String name = requireNonNull(undo.targetName());
      if (source == null) {
        namespace.replaceTable(name, target, 0);
      } else {
        namespace.alterTable(source.name(), target, 0);
        if (!source.name().equals(name)) {
          targetsByName.put(source.name(), name);
        }
      }
      UndoStatements own =
          createStatements(undo, source == null || isMysqlTable ? name : source.name());
      statements.addAll(own.statements());
      temporaryKeys.addAll(own.temporaryKeys());
      targetTexts.compute(name, (_, _) -> own.text());
    }
    if (!targetsByName.isEmpty()) {
      List<RenameSequence.Step> steps = RenameSequence.listSteps(targetsByName);
      steps.forEach(step -> namespace.renameTable(step.from(), step.to()));
      if (!isMysqlTable || statements.isEmpty()) {
        statements.add(RenameSequence.formatStatement(steps));
      }
    }
    List<TableChange> tableChanges = namespace.computeChanges(now);
    if (rules.isOffline() && statements.isEmpty() && changesAliases(group.undos().getFirst())) {
      statements.add("ALTER TABLE " + quoteIdentifier(names.getFirst()));
    }
    if (rules.isOffline() && statements.size() > 1) {
      conflicts.add(
          "MySQL cannot apply these statements atomically; roll them out yourself: "
              + String.join("; ", statements));
    } else if (rules.isOffline() && !statements.isEmpty() && tableChanges.isEmpty()) {
      // Only a clause that no recorded definition has is restored.
      tableChanges = List.of(createExpectation(names.getFirst(), schema));
    }
    schema.applyChanges(tableChanges);
    if (!tableChanges.isEmpty() && !(rules.isOffline() && statements.isEmpty())) {
      changes.add(new Revert.Change(group.changeId(), statements, tableChanges, targetTexts));
    }
    if (!temporaryKeys.isEmpty()) {
      dropKeys(
          group.changeId(),
          requireNonNull(group.undos().getFirst().targetName()),
          temporaryKeys,
          schema);
    }
  }

  /** On MySQL that needs a statement, although it has no clause. */
  private static boolean changesAliases(TableUndo undo) {
    return undo.source() != null
        && undo.targetDefinition() != null
        && !ColumnRename.listAliased("", undo.source().definition())
            .equals(ColumnRename.listAliased("", undo.targetDefinition()));
  }

  private UndoStatements createStatements(TableUndo undo, String newName) {
    try {
      return texts == null
          ? UndoStatements.fromHistory(undo, newName, rules.isOffline())
          : UndoStatements.fromTexts(undo, newName, texts);
    } catch (RevertConflict conflict) {
      conflicts.add(String.valueOf(conflict.getMessage()));
      return new UndoStatements(List.of(), null, List.of());
    }
  }

  /** Completes an undo whose second statement, of {@link ImplicitIndexes}, has not run. */
  private void dropRemainingKeys(TableTimeline timeline, InMemorySchema schema) {
    State original = timeline.steps().getFirst().before();
    TableVersion current = original == null ? null : tables.get(original.name());
    for (TableTimeline.Step step : timeline.steps()) {
      if (current != null && step.change().requestedId().equals(timeline.getUndoChangeId())) {
        List<String> keys =
            ImplicitIndexes.listRemainingKeys(
                step, requireNonNull(original).definition(), current.definition());
        if (!keys.isEmpty()) {
          dropKeys(timeline.getUndoChangeId(), original.name(), keys, schema);
        }
      }
    }
  }

  private void dropKeys(String undoId, String table, List<String> keys, InMemorySchema schema) {
    changes.add(
        new Revert.Change(
            undoId + ImplicitIndexes.CHANGE_ID_SUFFIX,
            List.of(UndoStatements.formatKeyDrops(table, keys)),
            List.of(createExpectation(table, schema)),
            Map.of()));
  }

  /** MySQL executes a change's text, so this only states the version that it needs. */
  private static TableChange createExpectation(String table, InMemorySchema schema) {
    TableVersion version = requireNonNull(schema.getTables().get(table));
    return new TableChange.Alter(table, version.index(), table, version.definition(), List.of());
  }
}
