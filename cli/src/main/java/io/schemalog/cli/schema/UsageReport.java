package io.schemalog.cli.schema;

import io.schemalog.cli.ReaderOutput;
import io.schemalog.cli.Times;
import io.schemalog.protocol.admin.ClientUsage;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.admin.ReaderSurvey;
import io.schemalog.protocol.admin.RolloutClient;
import io.schemalog.protocol.admin.RolloutException;
import io.schemalog.protocol.admin.RouterResponse;
import io.schemalog.protocol.admin.UsageSubject;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ConfigRevision;
import io.schemalog.protocol.cluster.Durations;
import io.schemalog.protocol.cluster.MysqlSources;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ReaderRecord;
import io.schemalog.protocol.transport.NettyEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Who still uses the tables and columns that a change affects, and what is not known about that.
 */
final class UsageReport {
  private static final int MAX_LISTED_CLIENTS = 20;

  /** Keeps each request's work on a router's query loops short, and its response small. */
  private static final int SUBJECTS_PER_REQUEST = 200;

  private final List<String> lines = new ArrayList<>();
  private final Map<NodeName, Long> completeSinceMillis = new TreeMap<>();
  private final Set<NodeName> silentRouters = new TreeSet<>();

  private final Set<String> readersOfOldNames = new TreeSet<>();

  /** When each subject that has been used was last used. */
  private final Map<String, Long> lastUsedMillis = new LinkedHashMap<>();

  private UsageReport() {}

  /** Asks every router and server. */
  static UsageReport collect(NettyEventLoop loop, List<UsageSubject> subjects) {
    if (subjects.isEmpty()) {
      return new UsageReport();
    }
    ClusterConfig config = loop.getDirectory().config();
    RolloutClient client = new RolloutClient(loop, config);
    List<NodeName> routers =
        new ArrayList<>(config.routers().stream().map(NodeConfig::name).toList());
    ReaderSurvey readers = ReaderSurvey.collect(new ControlClient(loop), config);
    UsageReport report = new UsageReport();
    MysqlSources mysql = config.findMysql();
    boolean routesQueries = mysql == null || !mysql.accounts().isEmpty();
    if (mysql != null) {
      report.lines.add(
          routesQueries
              ? "unknown: queries that go to MySQL directly"
              : "unknown: all queries, which go to MySQL directly");
    }
    for (int start = 0; routesQueries && start < subjects.size(); start += SUBJECTS_PER_REQUEST) {
      List<UsageSubject> page =
          subjects.subList(start, Math.min(subjects.size(), start + SUBJECTS_PER_REQUEST));
      Map<NodeName, RouterResponse.Usage> answers = client.getUsage(routers, page);
      routers.stream()
          .filter(router -> !answers.containsKey(router))
          .forEach(report.silentRouters::add);
      routers.removeAll(report.silentRouters);
      answers.forEach(
          (router, usage) -> report.completeSinceMillis.put(router, usage.completeSinceMillis()));
      List<List<ClientUsage>> usages =
          RouterResponse.Usage.merge(answers.values(), page.size()).usages();
      for (int index = 0; index < page.size(); index++) {
        report.addSubject(page.get(index), usages.get(index));
      }
    }
    if (config.revision().lastRemovedRouter()
        instanceof ConfigRevision.RemovedRouter(var name, long millis)) {
      report.completeSinceMillis.merge(name, millis, Math::max);
    }
    subjects.stream()
        .map(UsageSubject::table)
        .distinct()
        .forEach(table -> report.addReaders(table, readers));
    report.addUnknowns(readers);
    return report;
  }

  List<String> getLines() {
    return lines;
  }

  /** Throws unless every router has recorded all of the last {@code period}, and no use in it. */
  void requireUnusedFor(Duration period) {
    long sinceMillis = System.currentTimeMillis() - period.toMillis();
    List<String> reasons = new ArrayList<>();
    lastUsedMillis.forEach((subject, millis) -> {
      if (millis >= sinceMillis) {
        reasons.add(subject + " was used at " + Times.format(millis));
      }
    });
    completeSinceMillis.forEach((router, millis) -> {
      if (millis > sinceMillis) {
        reasons.add(router + " has complete records only since " + Times.format(millis));
      }
    });
    silentRouters.forEach(router -> reasons.add(router + " does not answer"));
    if (!reasons.isEmpty()) {
      throw new RolloutException(
          "--require-unused-for %s is not met, and nothing was changed:\n  %s"
              .formatted(Durations.format(period), String.join("\n  ", reasons)));
    }
  }

  /** Throws if a named reader of one of the tables would see a column's name change. */
  void requireNoReaderOfOldNames() {
    if (!readersOfOldNames.isEmpty()) {
      throw new RolloutException(
          "these stream readers still take the old names: "
              + String.join(", ", readersOfOldNames)
              + "; restart each with --new-names, remove it with 'reader forget', or pass --allow-breaking");
    }
  }

  private void addSubject(UsageSubject subject, List<ClientUsage> usages) {
    String name =
        subject.column() == null
            ? "table " + subject.table()
            : "column " + subject.table() + "." + subject.column();
    usages.stream().findFirst().ifPresent(latest -> lastUsedMillis.put(name, latest.timeMillis()));
    lines.add(
        name
            + ": last used "
            + (usages.isEmpty()
                ? "never, as far as the routers have recorded"
                : Times.format(usages.getFirst().timeMillis())));
    usages.stream()
        .sorted(Comparator.comparing(ClientUsage::isImplicit))
        .limit(MAX_LISTED_CLIENTS)
        .forEach(usage ->
            lines.add(
                "  "
                    + Times.format(usage.timeMillis())
                    + " by "
                    + usage.client()
                    + (usage.isImplicit()
                        ? ", through SELECT * or an INSERT without a column list"
                        : "")));
    if (usages.size() > MAX_LISTED_CLIENTS) {
      lines.add("  and " + (usages.size() - MAX_LISTED_CLIENTS) + " more");
    }
  }

  private void addReaders(String table, ReaderSurvey survey) {
    List<ReaderSurvey.Reader> readers =
        survey.readers().stream().filter(reader -> reader.readsTable(table)).toList();
    lines.add("readers of " + table + ":" + (readers.isEmpty() ? " none known" : ""));
    for (ReaderSurvey.Reader reader : readers) {
      lines.add("  " + ReaderOutput.formatReader(reader));
      if (reader.takesOldNames(table) && !reader.name().equals(ReaderRecord.DEFAULT_NAME)) {
        readersOfOldNames.add(reader.name());
      }
    }
  }

  private void addUnknowns(ReaderSurvey readers) {
    completeSinceMillis.keySet().removeAll(silentRouters);
    completeSinceMillis.forEach((router, millis) ->
        lines.add("unknown: queries through " + router + " before " + Times.format(millis)));
    silentRouters.forEach(
        router -> lines.add("unknown: all queries through " + router + ", which does not answer"));
    if (!readers.unknownShards().isEmpty()) {
      lines.add(ReaderOutput.formatUnknownShards(readers));
    }
  }
}
