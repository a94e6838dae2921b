package io.schemalog.replication.member;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.schemalog.replication.message.PeerMessage.Append;
import io.schemalog.replication.storage.MachineTime;
import io.schemalog.replication.storage.RestoreMarker;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A peer that has run for a minute, and a wall clock that shows an hour since the restore. */
final class UnrestoredPeersTest {
  private static final long HOUR_MILLIS = 3_600_000;
  private static final RestoreMarker MARKER =
      new RestoreMarker(5, 1, 9 * RestoreMarker.TERM_GAP, 0, new MachineTime(0, 1, 0));

  @Test
  void uptimeOfTheMachineOverridesItsWallClock() {
    assertThat(checkLeader(new MachineTime(HOUR_MILLIS, 1, 1000))).isTrue();
    assertThat(checkLeader(new MachineTime(HOUR_MILLIS, 1, HOUR_MILLIS))).isFalse();
  }

  @Test
  void wallClockDoesNotAdmitALeaderAfterAReboot() {
    assertThatIllegalStateException()
        .isThrownBy(() -> checkLeader(new MachineTime(HOUR_MILLIS, 2, 1000)))
        .withMessageContaining("may be from before this server's restore");
  }

  @Test
  void peerThatStartedAfterTheRebootIsAdmitted() {
    assertThat(checkLeader(new MachineTime(HOUR_MILLIS, 2, 120_000))).isFalse();
  }

  private static boolean checkLeader(MachineTime now) {
    UnrestoredPeers peers = new UnrestoredPeers();
    peers.addUptime(1, 77, 60_000, 100, MARKER.time(), now);
    Append append =
        new Append(1, 2 * RestoreMarker.TERM_GAP, 5, 1, Append.NOT_BASE, 9, 9, 9, 0, List.of());
    return peers.checkSender(MARKER, 1, 77, append, true);
  }
}
