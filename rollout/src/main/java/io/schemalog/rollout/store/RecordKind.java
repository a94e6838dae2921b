package io.schemalog.rollout.store;

import io.schemalog.protocol.control.RecordUpdate;
import io.schemalog.protocol.control.SystemRecord;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The records that a rollout can have in {@link RolloutStore}. Names are stored. */
public enum RecordKind {
  ACTIVE,
  SPEC,
  /** Written only in format 1, as SQL. It marks a rollout that started in that format. */
  UNDO,
  FLOORS,
  /** The {@code ShardAgreement} of a rollout that release 0.5.0 or later has started. */
  AGREEMENT,
  /** The pace that a {@code resume} has set. */
  PACE,
  /** The symptoms for which it has paused itself, and does not again. */
  SYMPTOMS,
  /** Its {@link io.schemalog.rollout.harm.TrafficPlot}, if its tables had traffic. */
  TRAFFIC,
  REVERTED,
  STATE;

  String getPrefix() {
    return "rollout/" + name().toLowerCase(Locale.ROOT) + "/";
  }

  /** The final slash keeps the key of r1 from being a prefix of the key of r10. */
  String getKey(String id) {
    return getPrefix() + id + "/";
  }

  String parseId(SystemRecord record) {
    return record.key().substring(getPrefix().length(), record.key().length() - 1);
  }

  /** A null {@code value} deletes the record. */
  public RecordUpdate createUpdate(String id, byte @Nullable [] value) {
    return new RecordUpdate(getKey(id), value);
  }
}
