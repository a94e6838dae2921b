package io.schemalog.workload.result;

/**
 * A time at which {@code observer} first had a shard's schema position {@code index}.
 *
 * @param observer a router's name, {@link #LOG} for the log entry's own timestamp, or {@link
 *     #COMMIT} for the time at which the primary had saved it
 */
public record SchemaObservation(String observer, int shard, long index, long epochMillis) {
  public static final String LOG = "log";
  public static final String COMMIT = "commit";

  /** The observer for the time at which the primary had every router's acknowledgement. */
  public static final String ACKNOWLEDGEMENT = "acknowledgement";
}
