package io.schemalog.workload.result;

/** The names under which processes record the counters and histograms that the report reads. */
public final class Metric {
  public static final String READS = "reads";
  public static final String WRITES = "writes";

  /** Reads and writes that succeeded before their timeout, by the second of the answer. */
  public static final String SERVED = "served";

  /** Each attempt's time from its first statement to its last answer or error. */
  public static final String ATTEMPTS = "attempts, without the wait for a connection";

  public static final String SEND_DELAY = "generator send delay";
  public static final String STREAM_LAG = "stream lag";

  public static final String GENERATORS = "generators";

  /** The sum, over the generators, of the generator count that each was started with. */
  public static final String DECLARED_GENERATORS = "declared generators";

  public static final String GENERATOR_SECONDS = "generator seconds";
  public static final String GENERATOR_CPU_MICROS = "generator CPU microseconds";
  public static final String ANSWERS = "answers checked";
  public static final String FAILURES = "failed requests";
  public static final String POOL_TIMEOUTS = "pool timeouts";
  public static final String UNKNOWN_WRITES = "writes with unknown outcome";

  public static final String REPEATED_AFTER_SHUTDOWN = "requests repeated after error 1053";

  /** Followed by the error number, or by "disconnect". */
  public static final String CLIENT_ERROR_PREFIX = "client errors: ";

  public static final String EVENTS = "row events checked";
  public static final String SCHEMA_EVENTS = "schema events";
  public static final String CONSUMER_CPU_MICROS = "consumer CPU microseconds";

  private Metric() {}
}
