package io.schemalog.cli.schema;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ArrayNode;
import io.schemalog.cli.ClusterOption;
import io.schemalog.cli.CommandException;
import io.schemalog.cli.ExitStatus;
import io.schemalog.cli.JsonOutput;
import io.schemalog.cli.ProgressReporter;
import io.schemalog.protocol.admin.Rollout;
import io.schemalog.protocol.admin.RolloutClient;
import io.schemalog.protocol.admin.RolloutException;
import io.schemalog.protocol.admin.RolloutStatus;
import io.schemalog.protocol.admin.RouterRequest;
import io.schemalog.protocol.admin.RouterResponse;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ShardRanges;
import io.schemalog.protocol.transport.NettyEventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * {@code rollout start}, {@code list}, {@code show}, {@code pause}, {@code resume}, {@code cancel},
 * {@code complete} and {@code revert}.
 */
@Command(
    name = "rollout",
    description = "Changes the schema shard by shard.",
    footer =
        "%nExample:%n  schemalog rollout start --sql 'ALTER TABLE invoice ADD note TEXT' --duration 20m")
public final class RolloutCommand {
  /** Twenty minutes for 256 shards. */
  private static final Duration DEFAULT_DURATION_PER_SHARD = Duration.ofMinutes(20).dividedBy(256);

  private static final String DURATION_HELP =
      "The time over which the shards are spread; 0s changes all at once (default: 20m for 256 shards, in proportion).";
  private static final String LAG_HELP =
      "Holds a shard's step while none of its replicas is within this lag.";
  private static final long MAX_FILE_BYTES = 32 << 20;

  /** The cluster and the rollout that a command names. */
  static final class Target {
    @Mixin private ClusterOption cluster = new ClusterOption();

    @Parameters(paramLabel = "ID", description = "The rollout, such as r42.")
    private String id = "";
  }

  /** Whether a command follows the rollout that it sets going. */
  static final class WaitOption {
    @Option(
        names = "--wait",
        description = "Returns when the rollout is done, paused, failed or cancelled.")
    private boolean enabled;
  }

  @Command(
      name = "start",
      description = "Checks a change on every shard, starts it and prints its id.",
      footer =
          "%nExample:%n  schemalog rollout start --file 042.sql --duration 20m --pause-after 2")
  int start(
      @Mixin ClusterOption cluster,
      @Option(names = "--sql", paramLabel = "SQL", description = "One or more DDL statements.")
          @Nullable String sql,
      @Option(names = "--file", paramLabel = "F", description = "A migration file.")
          @Nullable Path file,
      @Option(names = "--duration", paramLabel = "DURATION", description = DURATION_HELP)
          @Nullable Duration duration,
      @Option(
              names = "--pause-after",
              paramLabel = "N",
              defaultValue = "0",
              description = "Pauses after a canary of N shards.")
          int pauseAfter,
      @Option(
              names = "--allow-breaking",
              description =
                  "Allows drops, truncation, renames, reordering, narrowing and new required columns.")
          boolean allowBreaking,
      @Option(
              names = "--keep-old-names",
              description = "Both names of each renamed column work until 'rollout complete'.")
          boolean keepOldNames,
      @Option(names = "--max-replica-lag", paramLabel = "DURATION", description = LAG_HELP)
          @Nullable Duration maxReplicaLag,
      @Option(
              names = "--shards",
              paramLabel = "LIST",
              description = "Shards to change, such as 0,4-7 (default: all).")
          @Nullable String shardList,
      @Option(
              names = "--dry-run",
              description =
                  "Only runs the check, and shows who uses what the change drops, renames or narrows.")
          boolean dryRun,
      @Mixin WaitOption wait) {
    if ((sql == null) == (file == null)) {
      throw new IllegalArgumentException("pass either --sql or --file");
    }
    if (pauseAfter < 0) {
      throw new IllegalArgumentException("--pause-after must not be negative: " + pauseAfter);
    }
    String script = sql != null ? sql : readScript(requireNonNull(file));
    List<Integer> shards =
        shardList == null ? List.of() : ShardRanges.parse(shardList).stream().distinct().toList();
    return launch(
        cluster,
        wait,
        config ->
            new RouterRequest.StartRollout(
                script,
                getDuration(duration, shards.isEmpty() ? config.shardCount() : shards.size()),
                pauseAfter,
                allowBreaking,
                dryRun,
                keepOldNames,
                maxReplicaLag,
                shards));
  }

  @Command(
      name = "list",
      description = "Lists the unfinished and the last 200 finished rollouts.",
      footer = "%nExample:%n  schemalog rollout list --json")
  void list(@Mixin ClusterOption cluster, @Mixin JsonOutput json) {
    List<Rollout> rollouts = send(cluster, new RouterRequest.ListRollouts());
    if (json.isEnabled()) {
      ArrayNode array = JsonOutput.createObject().arrayNode();
      rollouts.forEach(rollout -> array.add(RolloutOutput.toJson(rollout)));
      System.out.println(array);
    } else {
      RolloutOutput.printList(rollouts);
    }
  }

  @Command(
      name = "show",
      description = "Shows each shard as queued, pending, saved or failed.",
      footer = "%nExample:%n  schemalog rollout show r42")
  void show(@Mixin Target target, @Mixin JsonOutput json) {
    Rollout rollout = send(target.cluster, new RouterRequest.GetRollout(target.id)).getFirst();
    if (json.isEnabled()) {
      System.out.println(RolloutOutput.toJson(rollout));
    } else {
      RolloutOutput.printShards(rollout);
    }
  }

  @Command(
      name = "pause",
      description = "Returns once no further shard can save the change.",
      footer = "%nExample:%n  schemalog rollout pause r42")
  void pause(@Mixin Target target) {
    System.out.println(
        RolloutOutput.formatProgress(
            send(target.cluster, new RouterRequest.PauseRollout(target.id)).getFirst()));
  }

  @Command(
      name = "resume",
      description = "Continues a paused or failed rollout, or changes the pace of a running one.",
      footer = "%nExample:%n  schemalog rollout resume r42 --wait")
  int resume(
      @Mixin Target target,
      @Option(
              names = "--duration",
              paramLabel = "DURATION",
              description =
                  "The time over which all of its shards would be spread; the remaining ones keep that rate.")
          @Nullable Duration duration,
      @Option(names = "--max-replica-lag", paramLabel = "DURATION", description = LAG_HELP)
          @Nullable Duration maxReplicaLag,
      @Mixin WaitOption wait) {
    return launch(
        target.cluster,
        wait,
        _ -> new RouterRequest.ResumeRollout(target.id, duration, maxReplicaLag));
  }

  @Command(
      name = "cancel",
      description = "Stops a rollout for good. Shards that saved the change keep it.",
      footer = "%nExample:%n  schemalog rollout cancel r42")
  void cancel(@Mixin Target target) {
    System.out.println(
        RolloutOutput.formatProgress(
            send(target.cluster, new RouterRequest.CancelRollout(target.id)).getFirst()));
  }

  @Command(
      name = "complete",
      description =
          "Removes the old names that --keep-old-names has kept, and waits for all shards.",
      footer = "%nExample:%n  schemalog rollout complete r42")
  int complete(
      @Mixin Target target,
      @Option(
              names = "--dry-run",
              description = "Only shows the names that would be removed, and who uses them.")
          boolean dryRun,
      @Mixin WaitOption wait) {
    wait.enabled = true;
    if (!dryRun) {
      try (NettyEventLoop loop = target.cluster.startAdminLoop()) {
        RouterResponse.Rollouts preview =
            new RolloutClient(loop, loop.getDirectory().config())
                .sendCommand(new RouterRequest.CompleteRollout(target.id, /* dryRun= */ true));
        UsageReport.collectLines(loop, preview.affected()).forEach(System.err::println);
      }
    }
    return launch(target.cluster, wait, _ -> new RouterRequest.CompleteRollout(target.id, dryRun));
  }

  @Command(
      name = "revert",
      description = "Cancels a rollout, starts one that undoes it and prints that one's id.",
      footer = "%nExample:%n  schemalog rollout revert r42 --wait")
  int revert(
      @Mixin Target target,
      @Option(
              names = "--duration",
              paramLabel = "DURATION",
              defaultValue = "0s",
              description = "The time over which the shards are spread (default: 0s, all at once).")
          Duration duration,
      @Option(
              names = "--dry-run",
              description = "Shows what would be undone, and what prevents it.")
          boolean dryRun,
      @Option(
              names = "--allow-breaking",
              description = "Allows restoring a column's type to round its stored values.")
          boolean allowBreaking,
      @Mixin WaitOption wait) {
    return launch(
        target.cluster,
        wait,
        _ ->
            dryRun
                ? new RouterRequest.PreviewRevert(target.id, allowBreaking)
                : new RouterRequest.RevertRollout(target.id, duration, allowBreaking));
  }

  private static Duration getDuration(@Nullable Duration given, int shardCount) {
    return given != null ? given : DEFAULT_DURATION_PER_SHARD.multipliedBy(shardCount);
  }

  private static String readScript(Path file) {
    try {
      if (Files.size(file) > MAX_FILE_BYTES) {
        throw new CommandException(
            ExitStatus.FAILURE,
            file
                + " is larger than "
                + (MAX_FILE_BYTES >> 20)
                + " MB; split it into several rollouts");
      }
      return new String(Files.readAllBytes(file), UTF_8);
    } catch (NoSuchFileException e) {
      throw new UncheckedIOException("cannot read " + file + ": no such file", e);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + file + ": " + e, e);
    }
  }

  private static List<Rollout> send(ClusterOption cluster, RouterRequest request) {
    try (NettyEventLoop loop = cluster.startAdminLoop()) {
      return new RolloutClient(loop, loop.getDirectory().config()).sendCommand(request).rollouts();
    }
  }

  /** Sends a command that sets a rollout going, and prints the rollout's id. */
  private static int launch(
      ClusterOption cluster, WaitOption wait, Function<ClusterConfig, RouterRequest> request) {
    try (NettyEventLoop loop = cluster.startAdminLoop()) {
      ClusterConfig config = loop.getDirectory().config();
      RolloutClient client = new RolloutClient(loop, config);
      RouterResponse.Rollouts response;
      try {
        response = client.sendCommand(request.apply(config));
      } catch (RolloutException e) {
        UsageReport.collectLines(loop, e.getAffected()).forEach(System.out::println);
        throw e;
      }
      UsageReport.collectLines(loop, response.affected()).forEach(System.out::println);
      if (response.rollouts().isEmpty()) {
        response.notes().forEach(System.out::println);
        return ExitStatus.SUCCESS;
      }
      response.notes().forEach(System.err::println);
      String id = response.rollouts().getFirst().id();
      System.out.println(id);
      if (!wait.enabled) {
        return ExitStatus.SUCCESS;
      }
      ProgressReporter progress = new ProgressReporter();
      Rollout last =
          client.waitForRollout(
              id,
              rollout -> {
                if (rollout.status().needsDriver()) {
                  progress.report(RolloutOutput.formatProgress(rollout));
                }
              });
      System.err.println(RolloutOutput.formatProgress(last));
      return last.status() == RolloutStatus.DONE || last.status() == RolloutStatus.PAUSED
          ? ExitStatus.SUCCESS
          : ExitStatus.FAILURE;
    }
  }
}
