package io.schemalog.workload.tracker;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.protocol.cluster.ClusterDirectory;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;

/** One process of the notification benchmark, which performs the steps that its parent names. */
interface Worker {
  /** A step. Its arguments and results are numbers. */
  enum Step {
    /**
     * Arguments: the numbers of the shards or routers. Returns once all are connected. Routers
     * return the epoch microsecond from which they had a view and a primary for every shard.
     */
    START,

    /**
     * Arguments: a {@link RolloutSchedule}. Routers return each shard's highest delay in
     * microseconds.
     */
    ROLL_OUT,

    /** Returns the values of {@link Counter}, and resets them. */
    READ_COUNTERS,

    /** Returns the bytes of live heap. */
    MEASURE_HEAP
  }

  long[] perform(Step step, long[] arguments);

  /**
   * Arguments: {@code servers} or {@code routers}, the cluster directory, the design, the table
   * count, the shape count, and the host whose servers to run, which is empty for all.
   */
  static void main(String[] arguments) throws IOException {
    ClusterDirectory cluster = ClusterDirectory.open(Path.of(arguments[1]));
    NotificationDesign design = NotificationDesign.valueOf(arguments[2]);
    SyntheticSchema schema =
        new SyntheticSchema(Integer.parseInt(arguments[3]), Integer.parseInt(arguments[4]));
    Worker worker =
        arguments[0].equals("servers")
            ? new ServerWorker(cluster, schema, arguments[5])
            : new RouterWorker(cluster, design);
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    // A step can take minutes, and no worker may outlive a parent that was killed.
    ProcessHandle.current()
        .parent()
        .orElseThrow()
        .onExit()
        .thenRun(() -> Runtime.getRuntime().halt(1));

    for (String line = input.readLine(); line != null; line = input.readLine()) {
      String[] fields = line.split(" ", 2);
      System.out.println(
          WorkerProcess.formatNumbers(
              worker.perform(Step.valueOf(fields[0]), WorkerProcess.parseNumbers(fields[1]))));
    }
  }
}
