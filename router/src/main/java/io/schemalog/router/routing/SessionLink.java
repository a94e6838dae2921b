package io.schemalog.router.routing;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.mysql.query.SessionExchange;
import io.schemalog.mysql.query.SessionReport;
import io.schemalog.mysql.server.ResultPackets;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.router.forwarding.SpanRules;
import io.schemalog.router.routing.shard.ServerLink;
import io.schemalog.router.routing.shard.ShardClient;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Connects the calls of one session with its state: it gives them the session's values and reserved
 * connections, and collects their reports. Owned by the session's event loop.
 */
public final class SessionLink {
  /** What a statement needs of the reserved connection on its shard. */
  public enum Need {
    /** Only a transaction uses it, since a later statement may need it. */
    NONE,
    EXISTING,
    /** It is created unless it exists. */
    ANY
  }

  /**
   * What one statement needs. See {@link SessionExchange}.
   *
   * @param shard the only shard that may run it, or -1
   * @param confinement why it cannot run on several shards, or null if it can
   */
  public record Use(
      Need need,
      int shard,
      @Nullable String confinement,
      SessionExchange.Mode mode,
      boolean isAssignment,
      byte[] prologue,
      List<byte[]> queries,
      byte[] cleanup) {
    /** That of a statement without session state. */
    public static final Use NONE =
        new Use(
            Need.NONE,
            -1,
            null,
            SessionExchange.Mode.WRAPPED,
            /* isAssignment= */ false,
            QueryRequest.NO_SESSION,
            List.of(),
            QueryRequest.NO_SESSION);
  }

  private static final Duration KEEP_ALIVE_INTERVAL =
      QueryRequest.TRANSACTION_IDLE_TIMEOUT.dividedBy(2);

  private final QueryRouter router;
  private final Map<Integer, Transaction.Branch> reservations = new HashMap<>(0);
  private final List<SessionReport> reports = new ArrayList<>(0);

  /** The reservation that the current attempt creates. */
  private Transaction.@Nullable Branch requested;

  private Use use = Use.NONE;
  private int shard = -1;
  private boolean isKeepAliveScheduled;

  public SessionLink(QueryRouter router) {
    this.router = router;
  }

  /** Applies {@code next} to the calls until the next invocation. */
  public void beginStatement(Use next) {
    discardRequested();
    reports.clear();
    use = next;
    shard = next.shard();
  }

  /** Returns the reports of the current statement, which has none if it has left no state. */
  public List<SessionReport> getReports() {
    return reports;
  }

  /** Returns the shard of the current statement if its use confines it, and otherwise -1. */
  public int getShard() {
    return shard;
  }

  /** Throws error 9006 if the statement's use of the session keeps it from several shards. */
  public void checkSeveralShards(String reason) {
    if (use.confinement() != null) {
      throw SpanRules.createConfined(reason, use.confinement());
    }
  }

  /**
   * Makes {@code time} that of the statement's later calls, whatever their servers' clocks show.
   */
  public void fixTimestamp(Instant time) {
    use =
        new Use(
            use.need(),
            use.shard(),
            use.confinement(),
            use.mode(),
            use.isAssignment(),
            addAssignment(
                use.prologue(),
                "timestamp = %d.%06d".formatted(time.getEpochSecond(), time.getNano() / 1000)),
            use.queries(),
            addAssignment(use.cleanup(), "timestamp = DEFAULT"));
  }

  /** Gives the latest call's generated id precedence over those of the earlier ones. */
  public void preferLatestReport() {
    if (!reports.isEmpty()) {
      reports.addFirst(reports.removeLast());
    }
  }

  /** Keeps the first report with warnings, since the others are about copies of the same rows. */
  public void discardRepeatedWarnings() {
    reports.removeAll(
        reports.stream().filter(report -> report.warnings() != null).skip(1).toList());
  }

  private static byte[] addAssignment(byte[] set, String assignment) {
    return ResultPackets.concatenate(
        set, ((set.length == 0 ? "SET " : ", ") + assignment).getBytes(US_ASCII));
  }

  public boolean needsReservation() {
    return use.need() != Need.NONE;
  }

  public Set<Integer> getReservedShards() {
    return reservations.keySet();
  }

  /** Returns whether the connection to the server of a reservation has ended. */
  public boolean hasLostReservation() {
    return !reservations.isEmpty()
        && reservations.values().stream().anyMatch(Transaction.Branch::isLost);
  }

  /** Closes the reserved connection on {@code reservedShard} after its transaction, if any. */
  public void release(int reservedShard) {
    Transaction.Branch reservation = reservations.remove(reservedShard);
    if (reservation != null) {
      reservation.rollBack();
    }
  }

  public void releaseAll() {
    discardRequested();
    List.copyOf(reservations.keySet()).forEach(this::release);
  }

  /** Releases a reservation whose first statement has had no reply of MySQL. */
  public void discardRequested() {
    if (requested != null) {
      requested.rollBack();
      requested = null;
    }
  }

  /** Returns whether MySQL may commit the current statement by itself. */
  public boolean isDirect() {
    return use.mode() != SessionExchange.Mode.WRAPPED;
  }

  /** Returns the reservation that a call on {@code target} must use. */
  public Transaction.@Nullable Branch findReservation(ShardClient target, boolean isInTransaction) {
    return reservations.isEmpty() || (use.need() == Need.NONE && !isInTransaction)
        ? null
        : reservations.get(target.getNumber());
  }

  /** Returns the {@code session} of a request on {@code link}, or throws error 9006. */
  public byte[] encodeRequest(ShardClient target, ServerLink link, boolean isInTransaction) {
    Transaction.Branch reservation = findReservation(target, isInTransaction);
    if (reservation == null && use.equals(Use.NONE)) {
      return QueryRequest.NO_SESSION;
    }
    if (use.confinement() != null) {
      if (shard >= 0 && shard != target.getNumber()) {
        throw new SqlException(
            SqlError.CROSS_SHARD_WRITE,
            "The statement needs shard %d, but %s confines it to shard %d; name one shard, as in '%s:%d'"
                .formatted(
                    target.getNumber(),
                    use.confinement(),
                    shard,
                    router.getContext().settings().database(),
                    target.getNumber()));
      }
      shard = target.getNumber();
    }
    boolean creates = reservation == null && use.need() == Need.ANY;
    if (creates) {
      discardRequested();
      requested = router.beginForwardedTransaction().beginBranch(target, link);
      reservation = requested;
      link.extendKeepAlive();
    }
    return new SessionExchange(
            reservation == null ? SessionExchange.NO_RESERVATION : reservation.id,
            creates,
            use.mode(),
            use.isAssignment(),
            use.prologue(),
            use.queries(),
            use.cleanup())
        .encode();
  }

  public void onReport(ShardClient source, byte[] encoded) {
    SessionReport report = SessionReport.decode(encoded);
    reports.add(report);
    if (report.isReserved() && requested != null) {
      reservations.put(source.getNumber(), requireNonNull(requested));
      requested = null;
      if (!isKeepAliveScheduled) {
        extendKeepAlives();
      }
    }
  }

  private void extendKeepAlives() {
    reservations.values().forEach(reservation -> reservation.link.extendKeepAlive());
    isKeepAliveScheduled = !reservations.isEmpty();
    if (isKeepAliveScheduled) {
      router.getContext().loop().schedule(KEEP_ALIVE_INTERVAL, this::extendKeepAlives);
    }
  }
}
