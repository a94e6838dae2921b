package io.schemalog.router.rollout;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.identity.ColumnAlignment;
import io.schemalog.catalog.row.AlterEffects;
import io.schemalog.catalog.row.RowConverter;
import io.schemalog.protocol.admin.RolloutException;
import io.schemalog.protocol.admin.UsageSubject;
import io.schemalog.sql.ddl.AliasChange;
import io.schemalog.sql.ddl.BreakingChange;
import io.schemalog.sql.ddl.BreakingChanges;
import io.schemalog.sql.ddl.InMemorySchema;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The check before a rollout starts: its statements resolve on every shard, and it breaks nothing
 * unless that is allowed. Shards with equal definitions are resolved once.
 *
 * @param notes the breaking changes, and the other changes that roll back open transactions
 * @param affected the tables and columns that the statements drop, rename or narrow
 */
record RolloutCheck(
    List<String> notes,
    boolean isBreaking,
    ColumnAlignment alignment,
    List<UsageSubject> affected) {
  private static final int MAX_LISTED_CHANGES = 50;

  /** Shards on which a script resolves alike, with the {@code tables} of the first. */
  private record Group(
      ParsedScript script, Map<String, TableVersion> tables, List<Integer> shards) {
    boolean accepts(ParsedScript otherScript, Map<String, TableVersion> otherTables) {
      if (tables.size() != otherTables.size() || !script.equals(otherScript)) {
        return false;
      }
      for (Map.Entry<String, TableVersion> table : tables.entrySet()) {
        TableVersion other = otherTables.get(table.getKey());
        if (other == null
            || other.nextColumnId() != table.getValue().nextColumnId()
            || !other.definition().equals(table.getValue().definition())) {
          return false;
        }
      }
      return true;
    }
  }

  /** Throws a {@link SqlException} that names the shard and the reason if the check fails. */
  static RolloutCheck run(RolloutContext context, RolloutPlan plan) {
    RolloutCheck check = inspectShards(context, plan);
    if (check.isRefused(plan)) {
      throw new SqlException(SqlError.ROLLOUT_STOPPED, check.describeRefusal());
    }
    return check;
  }

  /**
   * Like {@link #run}, but refuses a breaking change with a {@link RolloutException} that lists
   * what it affects.
   */
  static RolloutCheck runDry(RolloutContext context, RolloutPlan plan) {
    RolloutCheck check = inspectShards(context, plan);
    if (check.isRefused(plan)) {
      throw new RolloutException(check.describeRefusal(), check.affected);
    }
    return check;
  }

  private boolean isRefused(RolloutPlan plan) {
    return isBreaking && !plan.spec().allowBreaking();
  }

  private String describeRefusal() {
    return "the change can break running applications or consumers; pass --allow-breaking to run it\n  "
        + String.join("\n  ", notes);
  }

  private static RolloutCheck inspectShards(RolloutContext context, RolloutPlan plan) {
    List<Group> groups = new ArrayList<>();
    ColumnAlignment.Builder alignment = new ColumnAlignment.Builder();
    context
        .scheduler()
        .forEachConcurrently(
            plan.scriptsByShard().keySet(),
            plan.getInspectionConcurrency(),
            shard -> {
              Map<String, TableVersion> tables = inspectShard(context, plan, shard);
              ParsedScript script = plan.getScript(shard);
              synchronized (groups) {
                for (Group group : groups) {
                  if (group.accepts(script, tables)) {
                    group.shards().add(shard);
                    return;
                  }
                }
                groups.add(new Group(script, tables, new ArrayList<>(List.of(shard))));
                alignment.addShard(tables);
              }
            });
    Set<String> breakingChanges = new LinkedHashSet<>();
    Set<String> rollbacks = new LinkedHashSet<>();
    Set<UsageSubject> affected = new LinkedHashSet<>();
    groups.forEach(group ->
        resolveScript(group, context.scheduler().now(), breakingChanges, rollbacks, affected));
    List<String> notes = new ArrayList<>();
    addNotes("breaking", breakingChanges, notes);
    addNotes("incompatible", rollbacks, notes);
    // Aligning only some shards could set their columns apart from those of the others.
    boolean coversCluster =
        plan.scriptsByShard().size() == context.shardCount()
            || plan.spec().origin() == RolloutSpec.Origin.REVERT;
    return new RolloutCheck(
        notes,
        !breakingChanges.isEmpty(),
        coversCluster ? alignment.build() : ColumnAlignment.NONE,
        List.copyOf(affected));
  }

  private static void addNotes(String label, Set<String> changes, List<String> notes) {
    changes.stream().limit(MAX_LISTED_CHANGES).forEach(change -> notes.add(label + ": " + change));
    if (changes.size() > MAX_LISTED_CHANGES) {
      notes.add("and " + (changes.size() - MAX_LISTED_CHANGES) + " more " + label + " changes");
    }
  }

  private static Map<String, TableVersion> inspectShard(
      RolloutContext context, RolloutPlan plan, int shard) {
    try {
      Map<String, TableVersion> tables =
          context.describeTables(shard, plan.spec().tables()).tables();
      if (plan.spec().origin() == RolloutSpec.Origin.SESSION && plan.scriptsByShard().size() > 1) {
        // A client expects a failed statement to change nothing, on any shard.
        new ShardMigration(context, shard, plan.getScript(shard), null, 0).validate(tables);
      }
      return tables;
    } catch (SqlException e) {
      throw RolloutPlan.addShard(shard, e);
    } catch (UncheckedIOException e) {
      throw new SqlException(SqlError.NO_PRIMARY, String.valueOf(e.getMessage()), e);
    }
  }

  private static void resolveScript(
      Group group,
      Instant now,
      Set<String> breakingChanges,
      Set<String> rollbacks,
      Set<UsageSubject> affected) {
    ParsedScript script = group.script();
    InMemorySchema schema = new InMemorySchema(group.tables());
    for (ParsedScript.Step step : script.steps()) {
      try {
        List<TableChange> changes = step.resolve(schema.getTables(), now);
        List<BreakingChange> found = BreakingChanges.find(schema.getTables(), changes);
        found.forEach(change -> breakingChanges.add(change.description()));
        if (found.isEmpty()) {
          findRollbacks(schema.getTables(), changes, rollbacks);
        }
        BreakingChanges.forEachAffected(
            schema.getTables(),
            changes,
            (table, column) -> affected.add(new UsageSubject(table, column)));
        if (script.aliasStepCount() > 0) {
          step.listColumnRenames().forEach(rename -> AliasChange.requireOldName(rename, changes));
        }
        schema.applyChanges(changes);
      } catch (SqlException e) {
        throw RolloutPlan.addShard(Collections.min(group.shards()), step.addLineTo(e));
      }
    }
  }

  private static void findRollbacks(
      Map<String, TableVersion> tables, List<TableChange> changes, Set<String> rollbacks) {
    for (TableChange change : changes) {
      if (change instanceof TableChange.Alter alter) {
        TableDefinition source = requireNonNull(tables.get(alter.sourceName())).definition();
        TableDefinition target = alter.definition();
        RowConverter converter = RowConverter.between(source, target, alter.fillValues());
        if (!new AlterEffects(source, target, converter).preservesTransactions()) {
          rollbacks.add(
              "rolls back the open transactions that have used table %s, with error 9001"
                  .formatted(alter.name()));
        }
      }
    }
  }
}
