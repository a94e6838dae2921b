package io.schemalog.workload.load;

import io.schemalog.client.MysqlEndpoint;
import io.schemalog.workload.result.Measurements;
import io.schemalog.workload.result.SchemaObservation;
import io.schemalog.workload.result.ViolationKind;
import io.schemalog.workload.result.Violations;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * When each shard's schema or primary changed, as the generator's routers showed it. It also checks
 * that their views never move backward. Thread-safe.
 */
final class ShardTimeline {
  private static final int SLOT_MILLIS = 50;

  /** A shard is under DDL from this long before a router shows a change until this long after. */
  private static final int DDL_MARGIN_MILLIS = 500;

  /** A failover lasts from this long before a router shows another primary until 1 s after. */
  private static final int FAILOVER_LEAD_MILLIS = 4_000;

  private final List<MysqlEndpoint> routers;
  private final Violations violations;
  private final long originNanos = System.nanoTime();
  private final @Nullable ShardViewSample[][] lastSamples;
  private final List<BitSet> ddlSlots;
  private final List<BitSet> failoverSlots;
  private final BitSet anyFailoverSlots = new BitSet();
  private final List<SchemaObservation> observations = new ArrayList<>();

  ShardTimeline(List<MysqlEndpoint> routers, int shardCount, Violations violations) {
    this.routers = routers;
    this.violations = violations;
    this.lastSamples = new ShardViewSample[routers.size()][shardCount];
    this.ddlSlots = Stream.generate(BitSet::new).limit(shardCount).toList();
    this.failoverSlots = Stream.generate(BitSet::new).limit(shardCount).toList();
  }

  synchronized void addSample(ShardViewSample sample) {
    ShardViewSample last = lastSamples[sample.routerIndex()][sample.shard()];
    lastSamples[sample.routerIndex()][sample.shard()] = sample;
    if (last == null || last.schemaIndex() != sample.schemaIndex()) {
      observations.add(
          new SchemaObservation(
              routers.get(sample.routerIndex()).name(),
              sample.shard(),
              sample.schemaIndex(),
              System.currentTimeMillis()));
    }
    if (last == null) {
      return;
    }
    if (sample.schemaIndex() < last.schemaIndex()) {
      violations.add(ViolationKind.VIEW_REGRESSION, last + " was followed by " + sample);
    }
    if (sample.schemaIndex() != last.schemaIndex()) {
      markSlots(
          ddlSlots.get(sample.shard()),
          sample.receivedNanos(),
          DDL_MARGIN_MILLIS,
          DDL_MARGIN_MILLIS);
    }
    if (!sample.primary().equals(last.primary())) {
      markSlots(
          failoverSlots.get(sample.shard()), sample.receivedNanos(), FAILOVER_LEAD_MILLIS, 1_000);
      markSlots(anyFailoverSlots, sample.receivedNanos(), FAILOVER_LEAD_MILLIS, 1_000);
    }
  }

  synchronized boolean isUnderDdl(int shard, long nanos) {
    return ddlSlots.get(shard).get(toSlot(nanos));
  }

  synchronized boolean isFailingOver(int shard, long nanos) {
    return failoverSlots.get(shard).get(toSlot(nanos));
  }

  synchronized boolean isAnyShardFailingOver(long nanos) {
    return anyFailoverSlots.get(toSlot(nanos));
  }

  synchronized void addObservations(Measurements target) {
    observations.forEach(target::addObservation);
  }

  private void markSlots(BitSet slots, long nanos, int millisBefore, int millisAfter) {
    slots.set(
        Math.max(0, toSlot(nanos) - millisBefore / SLOT_MILLIS),
        toSlot(nanos) + millisAfter / SLOT_MILLIS + 1);
  }

  private int toSlot(long nanos) {
    return (int) Math.max(0, (nanos - originNanos) / 1_000_000 / SLOT_MILLIS);
  }
}
