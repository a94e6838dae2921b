package io.schemalog.protocol.control;

import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.SqlException;
import io.schemalog.codec.Codec;
import io.schemalog.codec.TaggedCodec;

/** What became of one schema change on one shard. */
public sealed interface ChangeOutcome {
  Codec<ChangeOutcome> CODEC =
      TaggedCodec.builder(ChangeOutcome.class)
          .add(
              1,
              Saved.class,
              (saved, writer) -> saved.position().encode(writer),
              reader -> new Saved(LogPosition.decode(reader)))
          .add(2, NoEffect.class, (_, _) -> {}, _ -> new NoEffect())
          .add(3, Pending.class, (_, _) -> {}, _ -> new Pending())
          .add(4, Absent.class, (_, _) -> {}, _ -> new Absent())
          .add(
              5,
              Stale.class,
              (stale, writer) -> writer.writeString(stale.table()),
              reader -> new Stale(reader.readString()))
          .add(
              6,
              Rejected.class,
              (rejected, writer) -> rejected.error().encode(writer),
              reader -> new Rejected(SqlException.decode(reader)))
          .add(
              7,
              Fenced.class,
              (fenced, writer) -> writer.writeVarLong(fenced.epoch()),
              reader -> new Fenced(reader.readVarLong()))
          .add(
              8,
              Waiting.class,
              (waiting, writer) -> writer.writeString(waiting.reason()),
              reader -> new Waiting(reader.readString()))
          .add(9, Postponed.class, (_, _) -> {}, _ -> new Postponed())
          .build();

  /** Returns whether the statement is complete, so that the next one of its script may run. */
  static boolean isSuccess(ChangeOutcome outcome) {
    return outcome instanceof Saved || outcome instanceof NoEffect;
  }

  /** The change is committed, by this request or by an earlier one with its change id. */
  record Saved(LogPosition position) implements ChangeOutcome {}

  /** The change was not logged: it alters nothing, or it passed a validation-only request. */
  record NoEffect() implements ChangeOutcome {}

  /** From MySQL only, as a request's only outcome: it is unfinished, and must be sent again. */
  record Waiting(String reason) implements ChangeOutcome {}

  /** From MySQL only: the online copy is verified, and {@link CopyMode#POSTPONED} keeps it. */
  record Postponed() implements ChangeOutcome {}

  /** Status only: the change is queued, being validated, or logged but not committed. */
  record Pending() implements ChangeOutcome {}

  /**
   * As a status, the change is neither in the retained history nor in progress. In a batch, it was
   * not started, because an earlier one was refused.
   */
  record Absent() implements ChangeOutcome {}

  /** {@code table} changed after the change was resolved, so it must be resolved again. */
  record Stale(String table) implements ChangeOutcome {}

  /**
   * A row or a limit violates the change, which left nothing behind. From MySQL, also as a status,
   * it can mean that a resynchronization has made its outcome unknown.
   */
  record Rejected(SqlException error) implements ChangeOutcome {}

  /** The rollout has a newer {@code epoch} than the request's. */
  record Fenced(long epoch) implements ChangeOutcome {}
}
