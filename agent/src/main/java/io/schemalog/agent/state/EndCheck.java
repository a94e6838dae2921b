package io.schemalog.agent.state;

/**
 * Decides when a shard's applied log has all that an external database had replicated at this
 * check's creation. Used on the event loop, and never blocks.
 */
@FunctionalInterface
public interface EndCheck {
  /** For a log that is itself the database. */
  EndCheck COMPLETE = Outcome.Complete::new;

  sealed interface Outcome {
    record Complete() implements Outcome {}

    /** The log cannot advance, and may lack transactions that the database has replicated. */
    record Incomplete(String reason) implements Outcome {}

    /** The end is known, and the log advances to it. */
    record Saving() implements Outcome {}

    /** The end is not known yet. */
    record Unknown(String reason) implements Outcome {}

    /** The end cannot be known until an operator acts. */
    record Refused(String reason) implements Outcome {}
  }

  Outcome getOutcome();
}
