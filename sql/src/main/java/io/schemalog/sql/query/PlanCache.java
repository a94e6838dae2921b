package io.schemalog.sql.query;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.plan.HeapLimits;
import io.schemalog.sql.query.syntax.ShapeKey;
import java.util.Map;

/**
 * Parsed shapes, and their plans for each table definition. Thread-safe and bounded. Nothing is
 * ever invalidated: a schema change only brings a new definition, so both plans stay cached during
 * a rollout, and tables with equal definitions share theirs.
 */
public final class PlanCache {
  /** Estimates the heap use of a parsed statement, or of a plan, from its text. */
  public static final int BYTES_PER_TEXT_BYTE = 16;

  private static final long MAX_CACHED_SHAPE_BYTES = HeapLimits.MAX_STATEMENT_BYTES / 2;
  private static final long MAX_PLAN_BYTES = 3 * MAX_CACHED_SHAPE_BYTES;

  // Estimates of heap use, for the limits above.
  private static final int BYTES_PER_ENTRY = 400;

  /** Includes the column's encoded definition, which lives as long as the plan. */
  private static final int BYTES_PER_RESULT_COLUMN = 256;

  /** A plan keeps a superseded definition reachable, and is charged this share of it. */
  private static final int PLANS_PER_DEFINITION = 4;

  /** Bounds the plans of a long prepared statement, which outlives schema changes. */
  private static final int MAX_OWN_PLAN_COUNT = 4;

  record PlanKey(
      Shape shape, TableDefinition definition, boolean partial, OperandWidening widening) {}

  private final Cache<ShapeKey, Shape> shapes =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_CACHED_SHAPE_BYTES)
          .<ShapeKey, Shape>weigher(
              (_, shape) -> BYTES_PER_ENTRY + BYTES_PER_TEXT_BYTE * shape.getTextLength())
          .build();

  private final Cache<PlanKey, QueryPlan> plans =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_PLAN_BYTES)
          .weigher(PlanCache::estimatePlanBytes)
          .build();

  /**
   * Returns the plan for running {@code query} on one shard.
   *
   * @throws SqlException if the query is invalid for {@code definition}, which may be out of date
   */
  public QueryPlan getPlan(Query query, TableDefinition definition) {
    return getPlan(new PlanKey(query.getShape(), definition, false, OperandWidening.NONE));
  }

  /** Like {@link #getPlan}, for one shard's part of a SELECT that {@code ResultMerger} merges. */
  public QueryPlan getPartialPlan(Query query, TableDefinition definition) {
    return getPartialPlan(query, definition, OperandWidening.NONE);
  }

  /**
   * Returns a partial plan for a shard whose columns may be narrower than those of other shards.
   */
  public QueryPlan getPartialPlan(
      Query query, TableDefinition definition, OperandWidening widening) {
    return getPlan(new PlanKey(query.getShape(), definition, !query.getKind().isWrite(), widening));
  }

  /** Returns the approximate number of cached shapes. */
  public long countShapes() {
    return shapes.estimatedSize();
  }

  /** Returns the approximate number of cached plans. */
  public long countPlans() {
    return plans.estimatedSize();
  }

  Shape getShape(ShapeKey key) {
    Shape shape = shapes.getIfPresent(key);
    if (shape == null) {
      shape = StatementParser.parseShape(key.toString());
      if (shape.isCacheable()) {
        shapes.put(key, shape);
      }
    }
    return shape;
  }

  private QueryPlan getPlan(PlanKey key) {
    Map<PlanKey, QueryPlan> ownPlans = key.shape().getOwnPlans();
    QueryPlan plan = ownPlans == null ? plans.getIfPresent(key) : ownPlans.get(key);
    if (plan == null) {
      plan =
          new QueryPlanner(key.definition(), key.widening())
              .createPlan(key.shape().getStatement(), key.partial());
      if (ownPlans == null) {
        plans.put(key, plan);
      } else {
        if (ownPlans.size() >= MAX_OWN_PLAN_COUNT) {
          ownPlans.clear();
        }
        ownPlans.put(key, plan);
      }
    }
    return plan;
  }

  /** The key's shape is counted too, since it stays reachable after its own eviction. */
  private static int estimatePlanBytes(PlanKey key, QueryPlan plan) {
    return BYTES_PER_ENTRY
        + BYTES_PER_TEXT_BYTE * key.shape().getTextLength()
        + BYTES_PER_RESULT_COLUMN * plan.columns().size()
        + (int) (key.definition().estimateHeapBytes() / PLANS_PER_DEFINITION);
  }
}
