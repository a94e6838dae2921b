package io.schemalog.sql.revert;

import static io.schemalog.sql.ddl.render.SqlText.quoteIdentifier;
import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.SavedChange;
import io.schemalog.catalog.history.TableTransition;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.ddl.InMemorySchema;
import io.schemalog.sql.ddl.RenameSequence;
import io.schemalog.sql.ddl.TableNamespace;
import io.schemalog.sql.ddl.render.AlterClauses;
import io.schemalog.sql.ddl.render.CreateTableText;
import io.schemalog.sql.ddl.render.HistoryErrors;
import io.schemalog.sql.ddl.render.ReusedColumnNames;
import io.schemalog.sql.ddl.render.UnrecordedClauses;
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
  private final HistoryErrors errors;
  private final Set<String> notes = new LinkedHashSet<>();
  private final List<String> conflicts = new ArrayList<>();

  RevertPlanner(
      List<SavedChange> history,
      Map<String, TableVersion> tables,
      DdlRules rules,
      HistoryErrors errors) {
    this.errors = errors;
    this.history = history;
    this.tables = tables;
    this.rules = rules;
  }

  Revert planRevert(String rolloutId, Instant now) {
    Set<String> savedIds =
        history.stream().map(SavedChange::requestedId).collect(Collectors.toSet());
    List<Group> groups = new ArrayList<>();
    Map<String, TableDefinition> originals = new HashMap<>();
    for (List<TableTimeline> timelines : groupByNames(TableTimeline.listAll(rolloutId, history))) {
      timelines.stream()
          .flatMap(timeline -> Stream.ofNullable(timeline.steps().getFirst().before()))
          .forEach(original -> originals.put(original.name(), original.definition()));
      String changeId = timelines.getFirst().getUndoChangeId();
      List<TableUndo> undos = savedIds.contains(changeId) ? List.of() : listUndos(timelines);
      if (!undos.isEmpty()) {
        groups.add(new Group(changeId, undos));
      }
    }
    if (conflicts.isEmpty()) {
      checkTargetNames(groups.stream().flatMap(group -> group.undos().stream()).toList());
    }
    List<Revert.Change> changes = new ArrayList<>();
    if (conflicts.isEmpty()) {
      InMemorySchema schema = new InMemorySchema(tables);
      HistoryErrors remainingErrors = errors.retainRecorded(originals);
      Map<String, Map<String, String>> omittedClauses = remainingErrors.groupOmittedClauses();
      groups.sort(Comparator.comparingInt(Group::getPhase));
      for (Group group : MysqlUndo.orderByForeignKeys(groups, Group::undos)) {
        Revert.Change change = resolveGroup(group, schema.getTables(), omittedClauses, now);
        schema.applyChanges(change.tables());
        String inexactText =
            rules.isOffline() ? MysqlUndo.findInexactText(group.undos(), remainingErrors) : null;
        if (inexactText != null) {
          conflicts.add(
              inexactText
                  + "; correct this statement and roll it out yourself: "
                  + String.join("; ", change.statements()));
        } else if (rules.isOffline() && change.statements().size() > 1) {
          conflicts.add(
              "MySQL cannot apply these statements atomically; roll them out yourself: "
                  + String.join("; ", change.statements()));
        } else if (!change.tables().isEmpty()
            && !(rules.isOffline() && change.statements().isEmpty())) {
          changes.add(change);
        }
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

  private Revert.Change resolveGroup(
      Group group,
      Map<String, TableVersion> tables,
      Map<String, Map<String, String>> omittedClauses,
      Instant now) {
    List<String> names =
        group.undos().stream()
            .flatMap(undo ->
                Stream.concat(
                    Stream.ofNullable(undo.source()).map(State::name),
                    Stream.ofNullable(undo.targetName())))
            .distinct()
            .toList();
    TableNamespace namespace = new TableNamespace(names, tables);
    List<String> statements = new ArrayList<>();
    Map<String, String> targetsByName = new LinkedHashMap<>();
    boolean isMysqlTable = rules.isOffline() && group.undos().size() == 1;
    for (TableUndo undo : group.undos()) {
      State source = undo.source();
      TableDefinition target = undo.targetDefinition();
      Map<String, String> clauses = omittedClauses.getOrDefault(undo.targetName(), Map.of());
      if (target == null) {
        String name = requireNonNull(source).name();
        namespace.dropTable(name);
        statements.add("DROP TABLE " + quoteIdentifier(name));
      } else if (source == null) {
        String name = requireNonNull(undo.targetName());
        namespace.replaceTable(name, target, 0);
        statements.add(
            UnrecordedClauses.addClauses(
                CreateTableText.format(name, AlterClauses.withExactDefaults(target)), clauses));
        statements.addAll(AlterClauses.listDropDefaults(name, target.columns()));
      } else {
        namespace.alterTable(source.name(), target, 0);
        String newName = isMysqlTable ? requireNonNull(undo.targetName()) : source.name();
        boolean forcesRebuild =
            rules.isOffline() && ReusedColumnNames.needsRebuild(source.definition(), target);
        MysqlUndo.listAlterStatements(
                source.name(), newName, source.definition(), target, forcesRebuild)
            .forEach(sql -> statements.add(UnrecordedClauses.addClauses(sql, clauses)));
        if (!source.name().equals(undo.targetName())) {
          targetsByName.put(source.name(), requireNonNull(undo.targetName()));
        }
      }
    }
    if (!targetsByName.isEmpty()) {
      List<RenameSequence.Step> steps = RenameSequence.listSteps(targetsByName);
      steps.forEach(step -> namespace.renameTable(step.from(), step.to()));
      if (!isMysqlTable || statements.isEmpty()) {
        statements.add(RenameSequence.formatStatement(steps));
      }
    }
    List<TableChange> changes = namespace.computeChanges(now);
    return new Revert.Change(group.changeId(), statements, changes);
  }
}
