package io.schemalog.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.backup.BackupRequest;
import io.schemalog.protocol.backup.BackupResponse;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.rpc.RpcClient;
import io.schemalog.protocol.rpc.RpcFrame;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.protocol.transport.Protocol;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A backup has the entries that its source lacks, if another server has them. */
final class ShardCopyTest {
  private static final long LAST_INDEX = 9;

  /** Each server's log starts at the given index. The source is the first server. */
  @ParameterizedTest
  @CsvSource({
    "5, 1, 5, 0, 1",
    "5, 7, 1, 0, 1",
    "5, 3, 7, 0, 3",
    "5, 7, 7, 0, 5",
    "5, 7, 3, 2, 3",
    "5, 1, 1, 4, 5"
  })
  void copyStartsAtTheFirstUnprunedEntryThatAServerHas(
      long sourceIndex,
      long secondIndex,
      long thirdIndex,
      long pruneFloorIndex,
      long expectedIndex,
      @TempDir Path directory) {
    var loop = new ScriptedLoop(List.of(sourceIndex, secondIndex, thirdIndex));
    var rpc = new RpcClient<>(loop, BackupRequest.PROTOCOL);

    try (var copy =
        new ShardCopy(
            rpc, NodeName.server(0, 0), new HashSet<>(), directory, () -> pruneFloorIndex)) {
      assertThat(copy.copyLogThrough(LAST_INDEX)).isEqualTo(expectedIndex == 1);
    }

    assertThat(directory)
        .isDirectoryContaining(
            file -> file.getFileName().toString().matches("0*" + expectedIndex + "\\D.*"));
  }

  /** Runs tasks on the caller's thread, and answers each request with at most two entries. */
  private static final class ScriptedLoop implements EventLoop {
    private final List<Long> firstIndexes;
    private final Queue<Runnable> replies = new ArrayDeque<>();

    ScriptedLoop(List<Long> firstIndexes) {
      this.firstIndexes = firstIndexes;
    }

    @Override
    public void execute(Runnable task) {
      task.run();
      while (!replies.isEmpty()) {
        replies.remove().run();
      }
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
      return () -> {};
    }

    @Override
    public long nanoTime() {
      return 0;
    }

    @Override
    public <M> Connection<M> connect(
        NodeName node, Protocol<M> protocol, ConnectionHandler<M> handler) {
      return new Connection<>() {
        @Override
        @SuppressWarnings("unchecked")
        public void send(M message) {
          RpcFrame reply = createReply(node, (RpcFrame) message);
          replies.add(() -> handler.onMessage(this, (M) reply));
        }

        @Override
        public boolean isWritable() {
          return true;
        }

        @Override
        public void setReading(boolean reading) {}

        @Override
        public void close() {}

        @Override
        public String getPeerName() {
          return node.toString();
        }
      };
    }

    private RpcFrame createReply(NodeName server, RpcFrame frame) {
      var request = (BackupRequest.ReadLog) BackupRequest.CODEC.fromBytes(frame.body());
      long firstIndex = Math.max(request.firstIndex(), firstIndexes.get(server.member()));
      List<BackupResponse.Entry> entries =
          LongStream.rangeClosed(firstIndex, Math.min(firstIndex + 1, request.lastIndex()))
              .mapToObj(index -> new BackupResponse.Entry(1, index, new byte[1]))
              .toList();
      var page = new BackupResponse.LogPage(firstIndex, firstIndex == 1 ? 0 : 1, entries);
      return new RpcFrame(frame.callId(), BackupResponse.CODEC.toBytes(page));
    }
  }
}
