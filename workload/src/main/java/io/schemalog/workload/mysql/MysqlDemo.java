package io.schemalog.workload.mysql;

import io.schemalog.binlog.local.LocalMysql;
import io.schemalog.protocol.control.SourceStatus;
import io.schemalog.protocol.rpc.Deadline;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Changes a table shard by shard on real MySQL, with a delayed replica and a failover. */
public final class MysqlDemo {
  private static final int SHARD_COUNT = 2;
  private static final int REPLICA_DELAY_SECONDS = 5;
  private static final int STEP_COUNT = 6;

  private MysqlDemo() {}

  /** Runs in the empty {@code directory}. {@code duration} is the load's time between the steps. */
  public static MysqlRun.Result run(Path directory, Duration duration, Consumer<String> progress)
      throws IOException, InterruptedException, SQLException {
    SplittableRandom random = new SplittableRandom();
    Duration pause = duration.dividedBy(STEP_COUNT);
    try (MysqlRun run = new MysqlRun(directory)) {
      progress.accept(
          "starting " + SHARD_COUNT + " shards of 3 mysqld, and a cluster that follows them");
      run.start(SHARD_COUNT, random);
      Deadline consumerExit = Deadline.after(pause);
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        run.startConsumer(shard, /* isFromSnapshot= */ false, consumerExit::hasPassed);
        ReplicaSet.setDelay(run.getShard(shard).getReplicas().getLast(), REPLICA_DELAY_SECONDS);
      }
      progress.accept(
          "applications write; one replica of each shard is delayed by "
              + REPLICA_DELAY_SECONDS
              + " s");
      Thread.sleep(pause);
      progress.accept("a consumer exits, and keeps its checkpoint");
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        progress.accept("changing the table on shard " + shard);
        run.changeSchema(shard, random);
        Thread.sleep(pause);
      }
      failOverDuringChange(run, random, progress);
      Thread.sleep(pause);
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        progress.accept(
            "a new consumer takes a snapshot of shard " + shard + ", which changes again");
        run.startConsumer(shard, /* isFromSnapshot= */ true, () -> false);
        run.changeSchema(shard, random);
        Thread.sleep(pause);
      }
      progress.accept(
          "the first consumer resumes from before every change; checking against MySQL");
      return run.finish();
    }
  }

  private static void failOverDuringChange(
      MysqlRun run, SplittableRandom random, Consumer<String> progress)
      throws IOException, InterruptedException, SQLException {
    ReplicaSet shard = run.getShard(0);
    for (LocalMysql replica : shard.getReplicas()) {
      replica.execute("STOP REPLICA IO_THREAD");
    }
    run.changeSchema(0, random);
    SourceStatus status = run.waitForStatus(0, current -> current.pendingMillis() >= 500);
    progress.accept(
        "shard 0's primary has a change that no replica has; pending: " + status.pendingGtids());
    progress.accept("killing that primary, and promoting a replica");
    LocalMysql former = shard.failOver();
    run.changeSchema(0, random);
    progress.accept("the change runs again on the new primary; lost: " + shard.rejoin(former));
  }
}
