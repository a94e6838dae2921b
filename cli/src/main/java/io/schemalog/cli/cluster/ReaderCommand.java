package io.schemalog.cli.cluster;

import io.schemalog.cli.ClusterOption;
import io.schemalog.cli.CommandException;
import io.schemalog.cli.ExitStatus;
import io.schemalog.cli.JsonOutput;
import io.schemalog.cli.ReaderOutput;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.admin.ReaderSurvey;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ShardRanges;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.ReaderRecord;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.protocol.transport.NettyEventLoop;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code reader list} and {@code forget}. */
@Command(
    name = "reader",
    description = "Lists and forgets named stream readers.",
    footer = "%nExample:%n  schemalog reader list")
public final class ReaderCommand {
  private static final int MAX_CONCURRENT_SHARDS = 64;
  private static final Duration FORGET_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  @Command(
      name = "list",
      description = "Lists the connected and the exited readers, and what they have not passed.",
      footer = "%nExample:%n  schemalog reader list --json")
  void list(@Mixin ClusterOption cluster, @Mixin JsonOutput json) {
    try (NettyEventLoop loop = cluster.startAdminLoop()) {
      ReaderSurvey survey =
          ReaderSurvey.collect(new ControlClient(loop), loop.getDirectory().config());
      if (json.isEnabled()) {
        System.out.println(ReaderOutput.toJson(survey));
      } else {
        survey.readers().forEach(reader -> System.out.println(ReaderOutput.formatReader(reader)));
      }
      requireAllShards(survey);
    }
  }

  static final class ReaderName {
    @Parameters(paramLabel = "NAME", description = "The reader.")
    String parameter = "";

    @Option(
        names = "--name",
        paramLabel = "NAME",
        description = "A name that starts with a hyphen.")
    String option = "";
  }

  @Command(
      name = "forget",
      description = "Forgets a retired reader. Its own checkpoint stays valid.",
      footer = "%nExample:%n  schemalog reader forget old-search")
  void forget(@Mixin ClusterOption cluster, @ArgGroup(multiplicity = "1") ReaderName readerName) {
    String name = readerName.option.isEmpty() ? readerName.parameter : readerName.option;
    try (NettyEventLoop loop = cluster.startAdminLoop()) {
      ControlClient control = new ControlClient(loop);
      ClusterConfig config = loop.getDirectory().config();
      ReaderSurvey.Reader reader = findExitedReader(control, config, name);
      if (reader == null) {
        throw new CommandException(
            ExitStatus.FAILURE, "there is no reader '" + name + "'; see 'reader list'");
      }
      // A server may still have to log the reader's exit.
      Deadline deadline = Deadline.after(FORGET_TIMEOUT);
      while (reader != null) {
        if (deadline.hasPassed()) {
          throw new CommandException(
              ExitStatus.FAILURE,
              "shards "
                  + ShardRanges.format(List.copyOf(reader.shards().keySet()))
                  + " still list reader '"
                  + name
                  + "'; repeat the command");
        }
        var _ =
            Futures.mapConcurrently(
                reader.shards().keySet(),
                MAX_CONCURRENT_SHARDS,
                shard -> deleteRecord(control, shard, ReaderRecord.getKey(name)));
        Futures.sleep(RETRY_DELAY);
        reader = findExitedReader(control, config, name);
      }
      System.out.println("Forgot reader " + name + ".");
    }
  }

  private static ReaderSurvey.@Nullable Reader findExitedReader(
      ControlClient control, ClusterConfig config, String name) {
    ReaderSurvey survey = ReaderSurvey.collect(control, config);
    requireAllShards(survey);
    ReaderSurvey.Reader reader =
        survey.readers().stream()
            .filter(candidate -> candidate.name().equals(name))
            .findFirst()
            .orElse(null);
    if (reader != null && reader.isConnected()) {
      throw new CommandException(
          ExitStatus.FAILURE, "reader '" + name + "' is connected; stop it first");
    }
    return reader;
  }

  private static ControlResponse deleteRecord(ControlClient control, int shard, String key) {
    return control
        .callLeader(shard, new ControlRequest.ReadRecords(key), ControlResponse.Records.class)
        .records()
        .stream()
        .filter(record -> record.key().equals(key))
        .findFirst()
        .map(record ->
            control.callLeader(shard, new ControlRequest.WriteRecord(key, record.version(), null)))
        .orElseGet(ControlResponse.Done::new);
  }

  private static void requireAllShards(ReaderSurvey survey) {
    if (!survey.unknownShards().isEmpty()) {
      throw new CommandException(ExitStatus.FAILURE, ReaderOutput.formatUnknownShards(survey));
    }
  }
}
