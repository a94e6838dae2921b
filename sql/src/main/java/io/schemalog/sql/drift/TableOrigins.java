package io.schemalog.sql.drift;

import static java.util.stream.Collectors.toSet;

import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.identity.TableIdentity;
import io.schemalog.sql.ddl.syntax.DdlParser;
import io.schemalog.sql.ddl.syntax.DdlStatement;
import io.schemalog.sql.ddl.syntax.TableClause;
import io.schemalog.sql.parser.TableName;
import io.schemalog.sql.script.MigrationScript;
import io.schemalog.sql.script.ScriptStatement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where each of one shard's tables comes from, according to the shard's history. Table ids differ
 * between shards, so tables are identified across shards by the statements that they went through.
 *
 * @param dropped the tables that were dropped after a rename
 */
public record TableOrigins(Map<String, Origin> origins, List<Origin> dropped) {
  /** One statement's effect on {@code table}; {@code occurrence} tells equal statements apart. */
  record Event(@Nullable String rolloutId, int ddlHash, String table, int occurrence) {}

  /** An ALTER TABLE that added {@code column}, in lower case, after some events of rollouts. */
  record Addition(String column, @Nullable String rolloutId, int earlierEventCount) {}

  /**
   * The past of one table.
   *
   * @param names its known names, oldest first
   * @param creation null if the history no longer has it
   * @param rolloutEvents the statements of rollouts that changed it, oldest first
   * @param hasGap whether later statements may be missing, such as a swap with an equal table
   * @param lineage null if it was not read
   */
  record Origin(
      List<String> names,
      @Nullable Event creation,
      List<Event> rolloutEvents,
      List<Addition> additions,
      boolean hasGap,
      TableIdentity.@Nullable Origin lineage) {
    static Origin ofUnknown(String name) {
      return new Origin(List.of(name), null, List.of(), List.of(), false, null);
    }

    /**
     * Returns whether the stored lineages show, for lack of a creation, that both are one table.
     */
    boolean hasLineageOf(Origin other) {
      return (creation == null || other.creation == null)
          && lineage != null
          && other.lineage != null
          && (lineage.hasRolloutOf(other.lineage)
              || (names.getLast().equals(other.names.getLast())
                  && lineage.hasNameOf(other.lineage)));
    }

    boolean isConfirmedAs(Origin other) {
      return lineage != null && other.lineage != null && lineage.isConfirmedAs(other.lineage);
    }

    boolean hasCommonPast(Origin other) {
      return (creation != null && creation.equals(other.creation)) || hasCommonRollout(other);
    }

    boolean hasCommonRollout(Origin other) {
      return startsWithin(other)
          || other.startsWithin(this)
          || (lineage != null
              && other.lineage != null
              && hasLineageOf(other)
              && lineage.hasRolloutOf(other.lineage));
    }

    /** Returns the names that both have added since their last common rollout, but not in one. */
    Set<String> listSeparateAdditions(Origin other) {
      List<Addition> others = other.listAdditionsSinceCommonRollout(this);
      return listAdditionsSinceCommonRollout(other).stream()
          .filter(own ->
              others.stream()
                  .anyMatch(added ->
                      added.column.equals(own.column)
                          && !Objects.equals(added.rolloutId, own.rolloutId)))
          .map(Addition::column)
          .collect(toSet());
    }

    private List<Addition> listAdditionsSinceCommonRollout(Origin other) {
      int count = rolloutEvents.size();
      while (count > 0 && !other.rolloutEvents.contains(rolloutEvents.get(count - 1))) {
        count--;
      }
      int commonCount = count;
      return additions.stream().filter(added -> added.earlierEventCount >= commonCount).toList();
    }

    /** Also covers a table whose creation was evicted, or that was created on its shard alone. */
    boolean startsWithin(Origin other) {
      return !rolloutEvents.isEmpty() && other.rolloutEvents.contains(rolloutEvents.getFirst());
    }
  }

  Origin getOrigin(String table) {
    return origins.getOrDefault(table, Origin.ofUnknown(table));
  }

  /**
   * Returns, for each of this shard's {@code tables} that is one of {@code otherTables}, its name
   * on the other shard.
   *
   * @throws UnrepairableException if two tables with different names may or may not be the same
   */
  Map<String, String> matchTables(Set<String> tables, TableOrigins other, Set<String> otherTables) {
    Set<String> unmatched = new TreeSet<>(tables);
    Set<String> otherUnmatched = new TreeSet<>(otherTables);
    Map<String, String> matches = new TreeMap<>();
    // Only rollouts justify a rename: equal DDL on single shards can be a coincidence.
    for (BiPredicate<Origin, Origin> isSame :
        List.<BiPredicate<Origin, Origin>>of(
            Origin::isConfirmedAs,
            (first, second) -> first.startsWithin(second) && second.startsWithin(first),
            (first, second) -> first.startsWithin(second) || second.startsWithin(first),
            Origin::hasCommonRollout,
            Origin::hasLineageOf)) {
      for (String table : List.copyOf(unmatched)) {
        otherUnmatched.stream()
            .filter(candidate -> isSame.test(getOrigin(table), other.getOrigin(candidate)))
            .findFirst()
            .ifPresent(match -> {
              matches.put(table, match);
              unmatched.remove(table);
              otherUnmatched.remove(match);
            });
      }
    }
    matches.forEach((table, match) -> {
      Origin origin = getOrigin(table);
      Origin otherOrigin = other.getOrigin(match);
      // A new table has the first name and generation of a predecessor that a rename had named so.
      if (!origin.isConfirmedAs(otherOrigin) && !origin.hasCommonRollout(otherOrigin)) {
        other.requireNoPredecessor(table, origin, otherUnmatched);
        requireNoPredecessor(match, otherOrigin, unmatched);
      }
    });
    for (String table : unmatched) {
      for (String candidate : otherUnmatched) {
        if (candidate.equals(table)) {
          matches.put(table, table);
        } else if (!Collections.disjoint(
                getOrigin(table).names(), other.getOrigin(candidate).names())
            && !rulesOut(table, other.getOrigin(candidate))
            && !other.rulesOut(candidate, getOrigin(table))) {
          throw createUnknownNameError(table, candidate);
        }
      }
    }
    return matches;
  }

  /** Throws if another shard's {@code table} of unknown creation may be in {@code candidates}. */
  private void requireNoPredecessor(String table, Origin origin, Set<String> candidates) {
    for (String candidate : candidates) {
      if (origin.creation() == null && getOrigin(candidate).names().contains(table)) {
        throw createUnknownNameError(table, candidate);
      }
    }
  }

  private static UnrepairableException createUnknownNameError(String table, String candidate) {
    return new UnrepairableException(
        "the history does not show whether table `%s` is named `%s` on other shards"
            .formatted(table, candidate));
  }

  /**
   * Returns whether {@code table} is not {@code other}, because this shard has dropped that one
   * under a name that {@code table} has never had, and a rollout has created {@code table}, so that
   * it is no replacement either.
   */
  private boolean rulesOut(String table, Origin other) {
    Event creation = getOrigin(table).creation();
    return creation != null
        && creation.rolloutId() != null
        && !getOrigin(table).names().contains(other.names().getLast())
        && dropped.stream()
            .anyMatch(
                origin -> origin.names().equals(other.names()) && origin.hasCommonPast(other));
  }

  /** Collects a shard's saved changes, oldest first. Confined to one thread. */
  public static final class Builder {
    /** Any other statement on a table that the history does not know has an evicted predecessor. */
    private static final Pattern CREATION = Pattern.compile("(?i)\\s*CREATE\\s+TABLE\\b");

    private static final Pattern ADDITION = Pattern.compile("(?i)\\bADD\\b");

    private final Map<String, Origin> origins = new HashMap<>();
    private final List<Origin> dropped = new ArrayList<>();
    private final Map<Event, Integer> occurrenceCounts = new HashMap<>();
    private final Map<String, Integer> creationCounts = new HashMap<>();

    /** Adds a change after which {@code changedTables} exist and {@code removedTables} do not. */
    public void addChange(
        String ddl,
        @Nullable String rolloutId,
        Set<String> changedTables,
        Set<String> removedTables) {
      Map<String, String> sources =
          changedTables.size() + removedTables.size() > 1
              ? findRenameSources(ddl, changedTables, removedTables)
              : Map.of();
      Map<String, Origin> updated = new HashMap<>();
      for (String table : changedTables) {
        String source = sources.getOrDefault(table, table);
        Origin origin = origins.get(source);
        boolean isCreation = origin == null && CREATION.matcher(ddl).lookingAt();
        if (origin == null) {
          origin = Origin.ofUnknown(source);
        }
        int occurrence =
            occurrenceCounts.merge(new Event(rolloutId, ddl.hashCode(), table, 0), 1, Integer::sum);
        if (isCreation) {
          // Outside a rollout, a second table of a name differs from a first, whatever their DDL.
          int creationCount = creationCounts.merge(table, 1, Integer::sum);
          occurrence = rolloutId == null ? creationCount : occurrence;
        }
        Event event = new Event(rolloutId, ddl.hashCode(), table, occurrence);
        updated.put(
            table,
            new Origin(
                source.equals(table) ? origin.names() : append(origin.names(), table),
                isCreation ? event : origin.creation(),
                rolloutId == null ? origin.rolloutEvents() : append(origin.rolloutEvents(), event),
                addAdditions(origin, ddl, rolloutId),
                origin.hasGap(),
                null));
      }
      for (String table : removedTables) {
        Origin origin = origins.remove(table);
        if (origin != null && origin.names().size() > 1 && !sources.containsValue(table)) {
          dropped.add(origin);
        }
      }
      origins.putAll(updated);
    }

    /** Records that any statements may have run here, as before a resynchronization. */
    public void addGap() {
      origins.replaceAll((_, origin) ->
          new Origin(
              origin.names(),
              origin.creation(),
              origin.rolloutEvents(),
              origin.additions(),
              true,
              null));
    }

    /**
     * Adds, after all changes, the stored lineage of {@code table}, which outlasts their eviction.
     */
    public void addLineage(String table, List<String> formerNames, TableIdentity.Origin lineage) {
      Origin origin = origins.getOrDefault(table, Origin.ofUnknown(table));
      List<String> names = new ArrayList<>();
      if (origin.creation() == null) {
        int lastIndex = formerNames.lastIndexOf(origin.names().getFirst());
        boolean isRetained = origin.names().size() > 1 || lastIndex == formerNames.size() - 1;
        names.addAll(
            isRetained && lastIndex >= 0 ? formerNames.subList(0, lastIndex) : formerNames);
      }
      names.addAll(origin.names());
      origins.put(
          table,
          new Origin(
              names,
              origin.creation(),
              origin.rolloutEvents(),
              origin.additions(),
              origin.hasGap(),
              lineage));
    }

    public TableOrigins build() {
      return new TableOrigins(Map.copyOf(origins), List.copyOf(dropped));
    }

    private static List<Addition> addAdditions(
        Origin origin, String ddl, @Nullable String rolloutId) {
      if (!ADDITION.matcher(ddl).find()) {
        return origin.additions();
      }
      List<Addition> additions = new ArrayList<>(origin.additions());
      for (DdlStatement statement : parseStatements(ddl)) {
        if (statement instanceof DdlStatement.AlterTable alter) {
          for (TableClause clause : alter.clauses()) {
            if (clause instanceof TableClause.AddColumn add) {
              additions.add(
                  new Addition(
                      add.column().name().toLowerCase(Locale.ROOT),
                      rolloutId,
                      origin.rolloutEvents().size()));
            }
          }
        }
      }
      return additions;
    }

    /** Returns the name that each table had before {@code ddl}, by its name afterwards. */
    private static Map<String, String> findRenameSources(
        String ddl, Set<String> changedTables, Set<String> removedTables) {
      List<DdlStatement.RenameTables.Step> steps = new ArrayList<>();
      for (DdlStatement statement : parseStatements(ddl)) {
        if (statement instanceof DdlStatement.RenameTables rename) {
          steps.addAll(rename.steps());
        } else if (statement instanceof DdlStatement.AlterTable alter) {
          steps.add(new DdlStatement.RenameTables.Step(alter.table(), alter.newName()));
        }
      }
      Map<String, String> sources = followSteps(steps, TableName::name);
      Set<String> stored = new HashSet<>(changedTables);
      stored.addAll(removedTables);
      // With MySQL's lower_case_table_names, the history has other spellings than the statement.
      boolean foldsNames =
          !(stored.containsAll(sources.keySet()) && stored.containsAll(sources.values()))
              && stored.stream().allMatch(name -> name.equals(TableName.foldCase(name)));
      return foldsNames ? followSteps(steps, table -> TableName.foldCase(table.name())) : sources;
    }

    private static Map<String, String> followSteps(
        List<DdlStatement.RenameTables.Step> steps, Function<TableName, String> spelling) {
      Map<String, String> sources = new HashMap<>();
      for (DdlStatement.RenameTables.Step step : steps) {
        String from = spelling.apply(step.from());
        String source = sources.remove(from);
        sources.put(spelling.apply(step.to()), source == null ? from : source);
      }
      return sources;
    }

    private static List<DdlStatement> parseStatements(String ddl) {
      try {
        // The change of a revert has several statements.
        return MigrationScript.parse(ddl).getTableDdl().stream()
            .map(ScriptStatement::sql)
            .map(DdlParser::parseStatement)
            .toList();
      } catch (SqlException _) {
        return List.of();
      }
    }

    private static <T> List<T> append(List<T> list, T element) {
      return Stream.concat(list.stream(), Stream.of(element)).toList();
    }
  }
}
