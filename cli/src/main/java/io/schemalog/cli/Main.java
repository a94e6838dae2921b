package io.schemalog.cli;

import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.SqlException;
import io.schemalog.cli.backup.BackupCommand;
import io.schemalog.cli.backup.RestoreCommand;
import io.schemalog.cli.bench.BenchCommand;
import io.schemalog.cli.bench.DemoCommand;
import io.schemalog.cli.cluster.ClusterCommand;
import io.schemalog.cli.cluster.NodeCommands;
import io.schemalog.cli.cluster.ReaderCommand;
import io.schemalog.cli.cluster.ReplicaCommand;
import io.schemalog.cli.cluster.StatementsCommand;
import io.schemalog.cli.cluster.StatusCommand;
import io.schemalog.cli.schema.HistoryCommand;
import io.schemalog.cli.schema.PruneCommand;
import io.schemalog.cli.schema.RolloutCommand;
import io.schemalog.cli.schema.SchemaCommand;
import io.schemalog.cli.stream.StandardOutputSink;
import io.schemalog.launcher.LaunchException;
import io.schemalog.protocol.admin.RolloutException;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.ClusterConfigException;
import io.schemalog.protocol.cluster.Durations;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.transport.HandshakeException;
import io.schemalog.protocol.transport.TransportPreloader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;

/** The entry point of {@code bin/schemalog}. */
@Command(
    name = "schemalog",
    description = "A position-versioned schema tracker for a sharded database.",
    footer = "%nExample:%n  schemalog demo",
    versionProvider = VersionProvider.class,
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    sortOptions = false)
public final class Main {
  private static final List<Class<?>> COMMANDS =
      List.of(
          DemoCommand.class,
          ClusterCommand.class,
          NodeCommands.Server.class,
          NodeCommands.Router.class,
          StatusCommand.class,
          ReplicaCommand.class,
          RolloutCommand.class,
          StatementsCommand.class,
          HistoryCommand.class,
          SchemaCommand.class,
          PruneCommand.class,
          BackupCommand.class,
          RestoreCommand.class,
          StreamCommand.class,
          ReaderCommand.class,
          BenchCommand.class);

  private Main() {}

  public static void main(String[] arguments) throws IOException {
    if (arguments.length > 0 && arguments[0].equals("stream")) {
      TransportPreloader.start();
    }
    int exitStatus = createCommandLine(arguments).execute(arguments);
    // A reader such as head may close its pipe once it has enough.
    if (exitStatus == 0 && System.out.checkError() && !StandardOutputSink.isPipe()) {
      System.err.println("schemalog: cannot write to standard output");
      exitStatus = ExitStatus.FAILURE;
    }
    TransportPreloader.awaitNetty();
    System.exit(exitStatus);
  }

  /** Registers only the command that {@code arguments} name, if any: reflection is slow. */
  static CommandLine createCommandLine(String... arguments) {
    List<Class<?>> named =
        COMMANDS.stream()
            .filter(command ->
                arguments.length > 0
                    && command.getAnnotation(Command.class).name().equals(arguments[0]))
            .toList();
    CommandLine commandLine = new CommandLine(new Main());
    (named.isEmpty() ? COMMANDS : named).forEach(commandLine::addSubcommand);
    return commandLine
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(Duration.class, createConverter(Durations::parse))
        .registerConverter(NodeName.class, createConverter(NodeName::parse))
        .registerConverter(Address.class, createConverter(Address::parse))
        .registerConverter(LogPosition.class, createConverter(LogPosition::parse))
        .setExecutionExceptionHandler((failure, _, _) -> reportFailure(failure));
  }

  private static <T> CommandLine.ITypeConverter<T> createConverter(Function<String, T> parser) {
    return text -> {
      try {
        return parser.apply(text);
      } catch (IllegalArgumentException e) {
        throw new TypeConversionException(e.getMessage());
      }
    };
  }

  /**
   * Prints the message of an expected failure; anything else is a bug and keeps its stack trace.
   */
  private static int reportFailure(Exception failure) throws Exception {
    int status =
        switch (failure) {
          case CommandException e -> e.getExitStatus();
          case IllegalArgumentException _ -> ExitStatus.USAGE;
          case ClusterConfigException _,
              LaunchException _,
              HandshakeException _,
              RolloutException _,
              SqlException _,
              UncheckedIOException _ ->
              ExitStatus.FAILURE;
          default -> throw failure;
        };
    System.err.println("schemalog: " + failure.getMessage());
    return status;
  }
}
