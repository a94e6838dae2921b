package io.schemalog.binlog.follow;

import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.source.SourceState;
import io.schemalog.binlog.source.UnfollowableException;
import io.schemalog.binlog.topology.MysqlShard;
import io.schemalog.binlog.topology.ServerRequirements;
import io.schemalog.protocol.change.Gtid;
import io.schemalog.protocol.cluster.Address;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides whether a server's binary log continues the shard's log. */
final class ResumeCheck {

  private ResumeCheck() {}

  static void checkRequirements(MysqlSession session, MysqlShard shard, int server)
      throws SQLException, UnfollowableException {
    List<String> problems = ServerRequirements.findPrimaryProblems(session, shard.getDatabase());
    if (!problems.isEmpty()) {
      throw new UnfollowableException(
          "on the primary " + shard.getAddress(server) + ", " + String.join("; ", problems));
    }
  }

  /**
   * Requires the server to have everything in {@code state}, and the log of everything else.
   *
   * @return the last saved transaction if the server can send it again, otherwise null
   */
  static @Nullable Gtid checkSets(
      SourceState state, GtidSet executed, GtidSet purged, Address address)
      throws UnfollowableException {
    Gtid last = state.lastGtid();
    GtidSet lost =
        (last == null ? state.executed() : state.executed().add(last)).subtract(executed);
    if (!lost.isEmpty()) {
      throw createForkError(address, "lacks the saved transaction(s) " + lost);
    }
    GtidSet unreadable = purged.subtract(state.executed());
    if (!unreadable.isEmpty()) {
      throw new UnfollowableException(
          "the primary " + address + " has purged the binary log of " + unreadable);
    }
    return last == null || purged.contains(last) ? null : last;
  }

  static UnfollowableException createReuseError(Address address, GtidSet gtids) {
    return createForkError(
        address,
        "has another transaction than the saved one under the GTID "
            + gtids
            + ", or has filtered or skipped a part of it");
  }

  static UnfollowableException createForkError(Address address, String difference) {
    return new UnfollowableException("fork: the primary " + address + " " + difference);
  }
}
