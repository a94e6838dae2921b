package io.schemalog.cli.schema;

import io.schemalog.cli.ClusterOption;
import io.schemalog.cli.ExitStatus;
import io.schemalog.cli.ProgressReporter;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.admin.Rollout;
import io.schemalog.protocol.admin.RolloutClient;
import io.schemalog.protocol.admin.RolloutException;
import io.schemalog.protocol.admin.RolloutStatus;
import io.schemalog.protocol.admin.RouterRequest;
import io.schemalog.protocol.admin.RouterResponse;
import io.schemalog.protocol.admin.UsageRequirement;
import io.schemalog.protocol.admin.UsageSubject;
import io.schemalog.protocol.cluster.MysqlSources;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.rollout.RolloutReporter;
import java.io.PrintStream;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One command's connection to a cluster: checks the evidence for a rollout, and starts it. */
final class RolloutLauncher implements AutoCloseable {
  private final NettyEventLoop loop;
  private final RolloutClient client;

  RolloutLauncher(ClusterOption cluster) {
    loop = cluster.startAdminLoop();
    client = new RolloutClient(loop, loop.getDirectory().config());
  }

  int getShardCount() {
    return loop.getDirectory().config().shardCount();
  }

  private void requireRoutedQueries(String option) {
    MysqlSources sources = loop.getDirectory().config().findMysql();
    if (sources != null && sources.accounts().isEmpty()) {
      throw new RolloutException(
          option
              + " is not supported on a cluster whose queries go to MySQL directly; list the application's accounts, and connect it to the routers");
    }
  }

  RouterResponse.Rollouts send(RouterRequest request) {
    if (request instanceof RouterRequest.StartRollout start && start.keepOldNames()) {
      requireRoutedQueries("--keep-old-names");
    }
    return client.sendCommand(request);
  }

  /**
   * Sends {@code dryRun}, and prints to {@code output} who uses what it affects, also if it is
   * refused.
   *
   * @param unusedFor if not null, throws unless the evidence shows no use in that time
   */
  Preview preview(RouterRequest dryRun, @Nullable Duration unusedFor, PrintStream output) {
    if (unusedFor != null) {
      requireRoutedQueries("--require-unused-for");
    }
    RouterResponse.Rollouts response;
    try {
      response = send(dryRun);
    } catch (RolloutException e) {
      UsageReport.collect(loop, e.getAffected()).getLines().forEach(output::println);
      throw e;
    }
    return new Preview(
        response.notes(),
        checkUsage(response.affected(), unusedFor, output),
        unusedFor == null ? null : new UsageRequirement(unusedFor, response.affected()));
  }

  /**
   * Repeats the check of {@code --require-unused-for}, if the rollout was started with it, and
   * returns the request to send.
   *
   * @param unusedFor replaces the rollout's period in this check, unless it is null
   */
  RouterRequest checkResume(RouterRequest.ResumeRollout resume, @Nullable Duration unusedFor) {
    // A pause during the check must invalidate this command.
    RouterRequest command = client.addObservedEpoch(resume);
    UsageRequirement requirement =
        RolloutReporter.findUsageRequirement(new ControlClient(loop), resume.id()).orElse(null);
    if (requirement != null) {
      checkUsage(
          requirement.subjects(),
          Objects.requireNonNullElse(unusedFor, requirement.period()),
          System.err);
      return new RouterRequest.UsageChecked(requirement, command);
    } else if (unusedFor != null) {
      throw new RolloutException(
          resume.id() + " is not an unfinished rollout that was started with --require-unused-for");
    }
    return command;
  }

  private UsageReport checkUsage(
      List<UsageSubject> subjects, @Nullable Duration unusedFor, PrintStream output) {
    UsageReport usage = UsageReport.collect(loop, subjects);
    usage.getLines().forEach(output::println);
    if (unusedFor != null) {
      usage.requireUnusedFor(unusedFor);
    }
    return usage;
  }

  /** The result of a dry run, which has found {@code requirement} met. */
  record Preview(List<String> notes, UsageReport usage, @Nullable UsageRequirement requirement) {
    RouterRequest addRequirement(RouterRequest command) {
      return requirement == null ? command : new RouterRequest.UsageChecked(requirement, command);
    }

    int printNotes() {
      notes.forEach(System.out::println);
      return ExitStatus.SUCCESS;
    }
  }

  /** Sends a command that sets a rollout going, prints its id and returns the exit status. */
  int launch(RouterRequest request, boolean waits) {
    RouterResponse.Rollouts response = send(request);
    if (response.rollouts().isEmpty()) {
      response.notes().forEach(System.out::println);
      return ExitStatus.SUCCESS;
    }
    response.notes().forEach(System.err::println);
    String id = response.rollouts().getFirst().id();
    System.out.println(id);
    if (!waits) {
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
    return last.status() == RolloutStatus.DONE
            || (last.status() == RolloutStatus.PAUSED && !last.isPausedForHarm())
        ? ExitStatus.SUCCESS
        : ExitStatus.FAILURE;
  }

  @Override
  public void close() {
    loop.close();
  }
}
