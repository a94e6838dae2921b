package io.schemalog.replication.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.codec.ByteWriter;
import io.schemalog.replication.Role;
import io.schemalog.replication.member.Member;
import io.schemalog.replication.message.PeerMessage;
import io.schemalog.replication.message.PeerMessage.CheckpointChunk;
import io.schemalog.replication.message.PeerMessage.CheckpointRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** Downloads that outlast a timeout, or the checkpoint that they copy. */
final class CheckpointDownloadTest extends ScriptedScenario {
  private static final int SEED_COUNT = 10;

  private long stallEndMillis;

  @Test
  void downloadContinuesAfterALaterCheckpoint() {
    runScenario(
        SEED_COUNT,
        () -> {
          application.enlargeCheckpoints(3000);
          CheckpointChunk first = readChunk(simulation.committedIndex() + 1, 0, 0);
          readChunk(first.checkpointIndex() + 1, 0, 0);

          CheckpointChunk second = readChunk(1, first.checkpointIndex(), first.bytes().length);

          assertThat(second.checkpointIndex()).isEqualTo(first.checkpointIndex());
          assertThat(second.offset()).isEqualTo(first.bytes().length);
        });
  }

  @Test
  void downloadEndsAlthoughEverySourceStallsAfterItsFirstChunk() {
    runScenario(
        SEED_COUNT,
        () -> {
          Member restarted = rebuildReplica(3000, this::stallAfterFirstChunk);
          runFor(30 * TIMEOUT);

          assertThat(restarted.role()).isEqualTo(Role.REPLICA);
        });
  }

  @Test
  void chunksGrowSoThatADownloadNeedsFewRoundTrips() {
    runScenario(
        SEED_COUNT,
        () -> {
          List<Integer> lengths = new ArrayList<>();
          Member restarted =
              rebuildReplica(
                  100_000,
                  message -> {
                    if (message instanceof CheckpointChunk chunk) {
                      lengths.add(chunk.bytes().length);
                    }
                    return message;
                  });
          simulation.runUntil("the rebuild", () -> restarted.role() == Role.REPLICA);
          assertThat(Collections.max(lengths)).isGreaterThanOrEqualTo(32 * lengths.getFirst());
        });
  }

  /** Starts a replica with an empty disk, once the log is pruned. */
  private Member rebuildReplica(int checkpointBytes, UnaryOperator<PeerMessage> rewriter) {
    application.enlargeCheckpoints(checkpointBytes);
    application.stopPruning();
    simulation.runUntil("a long log", () -> simulation.committedIndex() > 100);
    ByteWriter pruneFloor = new ByteWriter();
    pruneFloor.writeVarLong(90);
    primary.member().propose(pruneFloor.toByteArray());
    runFor(TIMEOUT);
    simulation.rewriteMessages(rewriter);
    SimulatedProcess replica = replicas.getFirst();
    simulation.removeProcess(replica);
    simulation.faults().getMachine(replica.memberIndex()).disk = new SimulatedDisk();
    return startAgain(replica).member();
  }

  private PeerMessage stallAfterFirstChunk(PeerMessage message) {
    if (message instanceof CheckpointChunk chunk) {
      if (chunk.offset() == 0) {
        stallEndMillis = simulation.scheduler().nowMillis() + 4 * TIMEOUT;
      } else if (simulation.scheduler().nowMillis() < stallEndMillis) {
        return new PeerMessage.Hello();
      }
    }
    return message;
  }

  private CheckpointChunk readChunk(long minimumIndex, long checkpointIndex, long offset) {
    List<CheckpointChunk> replies = new ArrayList<>();
    while (replies.isEmpty() || replies.getLast() == null) {
      primary
          .member()
          .readCheckpoint(
              new CheckpointRequest(minimumIndex, checkpointIndex, offset, 0), replies::add);
      runFor(TIMEOUT);
    }
    return replies.getLast();
  }
}
