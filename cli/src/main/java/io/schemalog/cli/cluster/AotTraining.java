package io.schemalog.cli.cluster;

import io.schemalog.launcher.ClusterInitializer;
import io.schemalog.launcher.FileTrees;
import io.schemalog.launcher.FreePorts;
import io.schemalog.launcher.JavaCommand;
import io.schemalog.launcher.LaunchException;
import io.schemalog.launcher.LocalCluster;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.rpc.Futures;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Records an {@link AotCache} by running a short load on a temporary one-shard cluster. */
final class AotTraining {
  private static final int AUTOMATIC_FROM_PROCESS_COUNT = 64;
  private static final NodeName RECORDED_SERVER = NodeName.server(0, 0);
  private static final NodeName RECORDED_ROUTER = NodeName.router(0);

  private final Path directory;

  private AotTraining(Path directory) {
    this.directory = directory;
  }

  /** Trains if the settings ask for a cache and there is none for the current jars. */
  static void prepareCache(LocalCluster cluster) {
    ClusterConfig config = cluster.getDirectory().config();
    boolean isExpected =
        switch (config.settings().get(Settings.AOT_CACHE)) {
          case ALWAYS -> true;
          case NEVER -> false;
          case AUTO ->
              config.nodes().size() / config.settings().get(Settings.SERVERS_PER_PROCESS)
                  >= AUTOMATIC_FROM_PROCESS_COUNT;
        };
    if (isExpected && !cluster.getAotCache().exists()) {
      System.err.println(
          "Recording the JVM's ahead-of-time cache, once for this build (about 30 s)");
      try {
        new AotTraining(cluster.getDirectory().path().resolve("training")).recordCache(cluster);
      } catch (IOException e) {
        throw new UncheckedIOException("cannot record the ahead-of-time cache: " + e, e);
      }
    }
  }

  private void recordCache(LocalCluster target) throws IOException {
    if (Files.exists(directory)) {
      new LocalCluster(ClusterDirectory.open(directory)).killAll();
      FileTrees.delete(directory);
    }
    Settings settings =
        target
            .getDirectory()
            .config()
            .settings()
            .with(Settings.SERVERS_PER_PROCESS.key(), "1")
            .with(Settings.TLS.key(), target.getDirectory().usesTls() ? "always" : "auto");
    LocalCluster training =
        new LocalCluster(
            ClusterInitializer.create(directory, FreePorts.createLayout(1, 1, settings)));
    try {
      List<Process> recorders =
          List.of(
              training.startRecording(RECORDED_SERVER), training.startRecording(RECORDED_ROUTER));
      training.startAll();
      runLoad();
      recorders.forEach(Process::destroy);
      recorders.forEach(recorder -> Futures.await(recorder.onExit()));
    } finally {
      training.killAll();
    }
    if (!training.getAotCache().exists()) {
      throw createFailure();
    }
    target.getAotCache().replaceWith(training.getAotCache());
    FileTrees.delete(directory);
  }

  /** Has the recorded server act as a primary and as a replica. */
  private void runLoad() throws IOException {
    waitFor(startCommand("cluster wait --timeout 1m"));
    waitFor(startCommand("replica promote shard0-a"));
    waitFor(startCommand("bench prepare --tables 100 --rows 5000"));
    List<Process> load =
        List.of(
            startCommand(
                "bench run --rate 4000 --warm-up 0s --duration 8s --connections 32 --no-audit"),
            startCommand("bench consume --warm-up 0s --duration 8s"));
    Futures.sleep(Duration.ofSeconds(5));
    waitFor(startCommand("replica promote shard0-b"));
    for (Process process : load) {
      waitFor(process);
    }
  }

  private Process startCommand(String arguments) throws IOException {
    List<String> command = JavaCommand.createSchemalogCommand(arguments.split(" ", -1));
    command.addAll(List.of("--cluster", directory.toString()));
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(Redirect.appendTo(directory.resolve("logs/commands.log").toFile()))
        .start();
  }

  private void waitFor(Process process) {
    if (Futures.await(process.onExit()).exitValue() != 0) {
      throw createFailure();
    }
  }

  private LaunchException createFailure() {
    return new LaunchException(
        "recording the ahead-of-time cache failed; see "
            + directory.resolve("logs")
            + ", or pass --set aot_cache=never");
  }
}
