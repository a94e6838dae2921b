package io.schemalog.cli.schema;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.schemalog.cli.ClusterOption;
import io.schemalog.cli.CommandException;
import io.schemalog.cli.ExitStatus;
import io.schemalog.cli.JsonOutput;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.admin.RolloutException;
import io.schemalog.protocol.admin.RouterRequest;
import io.schemalog.protocol.cluster.ShardRanges;
import io.schemalog.protocol.control.CopyMode;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.rollout.RolloutReport;
import io.schemalog.rollout.RolloutReporter;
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
    subcommands = RolloutWaitCommand.class,
    footer =
        "%nExample:%n  schemalog rollout start --sql 'ALTER TABLE invoice ADD note TEXT' --duration 20m")
public final class RolloutCommand {
  /** Twenty minutes for 256 shards. */
  private static final Duration DEFAULT_DURATION_PER_SHARD = Duration.ofMinutes(20).dividedBy(256);

  private static final String DURATION_HELP =
      "The time over which the shards are spread; 0s changes all at once (default: 20m for 256 shards, in proportion).";
  private static final String LAG_HELP =
      "Holds a shard's step while none of its replicas is within this lag. An online copy waits while any lags by more (default: 1s).";
  private static final String BLOCKING_HELP =
      "On MySQL, makes no online copy, so a statement can block its table's writes until it ends.";
  private static final String NO_AUTO_PAUSE = "--no-auto-pause";
  private static final String NO_AUTO_PAUSE_HELP =
      "Continues even if the changed shards have clearly more errors or latency than the others.";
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

  /** How MySQL runs a statement that would block a large table's writes. */
  static final class CopyModeOptions {
    @Option(names = "--allow-blocking", description = BLOCKING_HELP)
    private boolean allowsBlocking;

    @Option(
        names = "--postpone-cut-over",
        description =
            "On MySQL, pauses once the online copies are verified, until 'resume --cut-over'.")
    private boolean postponesCutOver;

    private CopyMode getMode() {
      if (allowsBlocking && postponesCutOver) {
        throw new IllegalArgumentException(
            "--allow-blocking makes no online copy, so it excludes --postpone-cut-over");
      }
      return allowsBlocking
          ? CopyMode.BLOCKING
          : postponesCutOver ? CopyMode.POSTPONED : CopyMode.ONLINE;
    }
  }

  /** The options that check a change against the recorded uses of what it removes. */
  static final class EvidenceOptions {
    @Option(
        names = "--dry-run",
        description =
            "Only runs the checks, and shows who uses what is dropped, renamed or narrowed.")
    private boolean dryRun;

    @Option(
        names = "--require-unused-for",
        paramLabel = "DURATION",
        description = "Refuses unless the routers' records show no use of that for this long.")
    private @Nullable Duration unusedFor;

    private RolloutLauncher.Preview preview(RolloutLauncher launcher, RouterRequest request) {
      return launcher.preview(request, unusedFor, dryRun ? System.out : System.err);
    }

    /** Sends the request that {@code requests} gives for a dry run, for a real one, or both. */
    private int launch(
        RolloutLauncher launcher, WaitOption wait, Function<Boolean, RouterRequest> requests) {
      if (!dryRun && unusedFor == null) {
        return launcher.launch(requests.apply(false), wait.enabled);
      }
      RolloutLauncher.Preview preview = preview(launcher, requests.apply(true));
      return dryRun
          ? preview.printNotes()
          : launcher.launch(preview.addRequirement(requests.apply(false)), wait.enabled);
    }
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
      @Option(
              names = "--name",
              paramLabel = "NAME",
              description = "Names the migration, so that repeating the command has no effect.")
          @Nullable String name,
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
                  "Allows drops, truncation, renames, reordering, narrowing, new required columns, and changed defaults or unique keys.")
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
      @Option(names = NO_AUTO_PAUSE, description = NO_AUTO_PAUSE_HELP) boolean neverPauses,
      @Mixin CopyModeOptions copyOptions,
      @Mixin EvidenceOptions evidence,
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
    try (RolloutLauncher launcher = new RolloutLauncher(cluster)) {
      return evidence.launch(
          launcher,
          wait,
          dryRun ->
              new RouterRequest.StartRollout(
                      script,
                      getDuration(
                          duration, shards.isEmpty() ? launcher.getShardCount() : shards.size()),
                      pauseAfter,
                      allowBreaking,
                      dryRun,
                      keepOldNames,
                      maxReplicaLag,
                      shards)
                  .withQueueing(evidence.unusedFor == null)
                  .withName(name)
                  .withAutomaticPause(!neverPauses)
                  .withCopyMode(copyOptions.getMode()));
    }
  }

  @Command(
      name = "list",
      description = "Lists the unfinished and the last 200 finished rollouts.",
      footer = "%nExample:%n  schemalog rollout list --json")
  void list(@Mixin ClusterOption cluster, @Mixin JsonOutput json) {
    List<RolloutReport> reports = listReports(cluster);
    if (json.isEnabled()) {
      System.out.println(RolloutOutput.toJson(reports));
    } else {
      RolloutOutput.printList(reports);
    }
  }

  @Command(
      name = "show",
      description = "Shows a rollout's state, its next steps and each shard.",
      footer = "%nExample:%n  schemalog rollout show r42")
  void show(@Mixin Target target, @Mixin JsonOutput json) {
    RolloutReport report =
        listReports(target.cluster).stream()
            .filter(candidate -> candidate.rollout().id().equals(target.id))
            .findFirst()
            .orElseThrow(() -> RolloutException.createUnknown(target.id));
    if (json.isEnabled()) {
      System.out.println(RolloutOutput.toJson(report));
    } else {
      RolloutOutput.printShards(report);
    }
  }

  @Command(
      name = "pause",
      description = "Returns once no further shard can save the change.",
      footer = "%nExample:%n  schemalog rollout pause r42")
  void pause(@Mixin Target target) {
    stopRollout(target.cluster, new RouterRequest.PauseRollout(target.id));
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
      @Option(
              names = "--require-unused-for",
              paramLabel = "DURATION",
              description =
                  "For a rollout that was started with this option, the period to check now (default: the same).")
          @Nullable Duration unusedFor,
      @Option(names = NO_AUTO_PAUSE, description = NO_AUTO_PAUSE_HELP) boolean neverPauses,
      @Option(names = "--cut-over", description = "Ends --postpone-cut-over.") boolean cutsOver,
      @Option(names = "--allow-blocking", description = BLOCKING_HELP) boolean allowsBlocking,
      @Mixin WaitOption wait) {
    CopyMode copyMode = allowsBlocking ? CopyMode.BLOCKING : cutsOver ? CopyMode.ONLINE : null;
    try (RolloutLauncher launcher = new RolloutLauncher(target.cluster)) {
      return launcher.launch(
          launcher.checkResume(
              new RouterRequest.ResumeRollout(
                  target.id, duration, maxReplicaLag, copyMode, neverPauses ? false : null, 0),
              unusedFor),
          wait.enabled);
    }
  }

  @Command(
      name = "cancel",
      description = "Stops a rollout for good. Shards that saved the change keep it.",
      footer = "%nExample:%n  schemalog rollout cancel r42")
  void cancel(@Mixin Target target) {
    stopRollout(target.cluster, new RouterRequest.CancelRollout(target.id));
  }

  @Command(
      name = "complete",
      description =
          "Removes the old names that --keep-old-names has kept, and waits for all shards.",
      footer = "%nExample:%n  schemalog rollout complete r42")
  int complete(
      @Mixin Target target,
      @Option(
              names = "--allow-breaking",
              description = "Allows it while a named stream reader still takes the old names.")
          boolean allowBreaking,
      @Mixin EvidenceOptions evidence,
      @Mixin WaitOption alwaysWaits) {
    try (RolloutLauncher launcher = new RolloutLauncher(target.cluster)) {
      boolean mayQueue = allowBreaking && evidence.unusedFor == null;
      RolloutLauncher.Preview preview =
          evidence.preview(
              launcher, new RouterRequest.CompleteRollout(target.id, /* dryRun= */ true, mayQueue));
      if (!allowBreaking) {
        preview.usage().requireNoReaderOfOldNames();
      }
      return evidence.dryRun
          ? preview.printNotes()
          : launcher.launch(
              preview.addRequirement(
                  new RouterRequest.CompleteRollout(target.id, /* dryRun= */ false, mayQueue)),
              /* waits= */ true);
    }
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
              names = "--allow-breaking",
              description = "Allows it to discard or round stored values.")
          boolean allowBreaking,
      @Mixin CopyModeOptions copyOptions,
      @Mixin EvidenceOptions evidence,
      @Mixin WaitOption wait) {
    try (RolloutLauncher launcher = new RolloutLauncher(target.cluster)) {
      return evidence.launch(
          launcher,
          wait,
          dryRun ->
              dryRun
                  ? new RouterRequest.PreviewRevert(target.id, allowBreaking, copyOptions.getMode())
                  : new RouterRequest.RevertRollout(
                      target.id, duration, allowBreaking, copyOptions.getMode(), 0));
    }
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

  private static List<RolloutReport> listReports(ClusterOption cluster) {
    try (NettyEventLoop loop = cluster.startAdminLoop()) {
      return RolloutReporter.listReports(new ControlClient(loop));
    }
  }

  private static void stopRollout(ClusterOption cluster, RouterRequest request) {
    try (RolloutLauncher launcher = new RolloutLauncher(cluster)) {
      System.out.println(
          RolloutOutput.formatProgress(launcher.send(request).rollouts().getFirst()));
    }
  }
}
