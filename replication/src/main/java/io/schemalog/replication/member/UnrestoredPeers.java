package io.schemalog.replication.member;

import static io.schemalog.replication.ReplicatedLog.MEMBER_COUNT;

import io.schemalog.replication.message.PeerMessage.Append;
import io.schemalog.replication.message.PeerMessage.RaftMessage;
import io.schemalog.replication.message.PeerMessage.VoteRequest;
import io.schemalog.replication.storage.MachineTime;
import io.schemalog.replication.storage.RestoreMarker;

/**
 * Recognizes the peers that ran through this member's restore. A leader that a member with a {@link
 * RestoreMarker} hears was elected without it: either before the restore, or after it, if this disk
 * is an old copy or joins late. Event loop only.
 */
final class UnrestoredPeers {
  /** The incarnation of each peer that was already running when this member was restored, or 0. */
  private final long[] incarnations = new long[MEMBER_COUNT];

  private long unrestoredLeaderTerm = -1;
  private boolean hasUptime;
  private boolean hasPeerRecoveredSinceRestore;

  /** Returns whether a peer has certainly started and recovered since this member was restored. */
  boolean hasPeerRecoveredSinceRestore() {
    return hasPeerRecoveredSinceRestore;
  }

  /** Compares durations, so the members' wall clocks need not agree. */
  void addUptime(
      int peer,
      long incarnation,
      long peerUptimeMillis,
      long ownUptimeMillis,
      MachineTime restoreTime,
      MachineTime now) {
    hasUptime = true;
    long restoreAgeMillis = now.computeMillisSince(restoreTime);
    boolean isAgeExact = now.isOfSameBoot(restoreTime);
    if (peerUptimeMillis <= restoreAgeMillis) {
      hasPeerRecoveredSinceRestore |= isAgeExact || peerUptimeMillis < now.uptimeMillis();
    } else if (isAgeExact || restoreAgeMillis >= ownUptimeMillis) {
      incarnations[peer] = incarnation;
    }
  }

  /**
   * Returns whether {@code message} is from a peer whose log the restore has discarded.
   *
   * @param hasProbed whether both peers have answered the probe, and so sent any uptime
   * @throws IllegalStateException if nothing shows whether a leader precedes the restore
   */
  boolean checkSender(
      RestoreMarker marker, int sender, long incarnation, RaftMessage message, boolean hasProbed) {
    boolean isUnrestored = incarnation == incarnations[sender];
    if (!(message instanceof Append append)) {
      return isUnrestored
          || (message instanceof VoteRequest request
              && request.lastTerm() == unrestoredLeaderTerm
              && marker.isBehind(request.lastIndex(), request.lastTerm()));
    }
    // Release 0.4.0 sends no uptime. A peer that had probed this member would have its term.
    if (isUnrestored
        || marker.isDiscarded(append.term())
        || append.term() < marker.lastTerm() + RestoreMarker.TERM_GAP
        || (hasProbed && !hasUptime && append.term() < marker.startTerm())) {
      incarnations[sender] = incarnation;
      unrestoredLeaderTerm = append.term();
      return true;
    }
    if (hasProbed && !hasPeerRecoveredSinceRestore) {
      throw new IllegalStateException(
          "member %d leads a log that may be from before this server's restore; to keep the restore, stop both peers and restore the same backup there; to keep their data, move this data directory aside"
              .formatted(sender));
    }
    return false;
  }
}
