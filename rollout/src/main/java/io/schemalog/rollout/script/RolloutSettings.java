package io.schemalog.rollout.script;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Collation;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.rollout.context.RolloutContext;
import io.schemalog.sql.ddl.DdlResolver;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.ddl.MysqlSettings;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;

/**
 * The MySQL settings under which a rollout's statements are checked and run: those that each
 * primary had when the rollout was created, unless the script assigns others.
 *
 * @param groups empty for stand-ins, and for a rollout of a release before 0.5.0, which runs with
 *     {@link MysqlSettings#DEFAULT}
 * @param assignments by statement index, what the script has assigned from that statement on
 */
public record RolloutSettings(
    List<Group> groups, NavigableMap<Integer, Map<String, String>> assignments) {
  static final RolloutSettings NONE = new RolloutSettings(List.of(), new TreeMap<>());

  /** The shards with equal settings. */
  record Group(List<Integer> shards, Collation databaseCollation, MysqlSettings settings) {
    private void encode(ByteWriter writer) {
      writer.writeList(shards, (shard, _) -> writer.writeVarInt(shard));
      writer.writeString(databaseCollation.name());
      settings.encode(writer);
    }

    private static Group decode(ByteReader reader) {
      return new Group(
          reader.readList(ByteReader::readVarInt),
          new Collation(reader.readString()),
          MysqlSettings.decode(reader));
    }

    private Map<String, String> mapValues() {
      Map<String, String> values = new TreeMap<>(settings.variables());
      values.put("the database's collation", databaseCollation.name());
      return values;
    }
  }

  /** {@code statementAssignments} has an element for each step of {@code script}. */
  static RolloutSettings fetch(
      RolloutContext context,
      List<Integer> shards,
      ParsedScript script,
      List<Map<String, String>> statementAssignments) {
    ControlRequest request =
        new ControlRequest.GetSettings(
            script.steps().stream()
                .flatMap(step ->
                    MysqlSettings.streamLocalTimes(((DdlResolver) step.resolver()).getStatement()))
                .distinct()
                .map(LocalDateTime::toString)
                .toList());
    Map<Integer, ControlResponse.Settings> responses = new ConcurrentSkipListMap<>();
    context
        .scheduler()
        .forEachConcurrently(
            shards,
            RolloutPlan.MAX_CONCURRENT_SHARDS,
            shard ->
                responses.put(
                    shard,
                    RolloutCheck.queryServer(
                        context, shard, request, ControlResponse.Settings.class)));
    Map<ControlResponse.Settings, Group> groups = new LinkedHashMap<>();
    responses.forEach((shard, response) ->
        groups.computeIfAbsent(response, RolloutSettings::createGroup).shards().add(shard));
    NavigableMap<Integer, Map<String, String>> assignments = new TreeMap<>();
    for (int index = 0; index < statementAssignments.size(); index++) {
      if (index == 0
          || !statementAssignments.get(index).equals(statementAssignments.get(index - 1))) {
        assignments.put(index, statementAssignments.get(index));
      }
    }
    return new RolloutSettings(List.copyOf(groups.values()), assignments);
  }

  /** Replaces the script of each shard in {@code scriptsByShard} with one under its settings. */
  void applyToScripts(Map<Integer, ParsedScript> scriptsByShard) {
    for (Group group : groups) {
      NavigableMap<Integer, DdlRules> rules = new TreeMap<>();
      rules.put(0, DdlRules.forMysql(group.databaseCollation(), group.settings()));
      assignments.forEach((index, values) ->
          rules.put(
              index,
              DdlRules.forMysql(
                  group.databaseCollation(), group.settings().withAssignments(values))));
      IdentityHashMap<ParsedScript, ParsedScript> converted = new IdentityHashMap<>();
      for (int shard : group.shards()) {
        scriptsByShard.computeIfPresent(
            shard,
            (_, script) ->
                converted.computeIfAbsent(
                    script,
                    _ ->
                        script.mapResolvers((index, ddl) ->
                            new DdlResolver(
                                ddl.getStatement(),
                                requireNonNull(rules.floorEntry(index)).getValue()))));
      }
    }
  }

  /** A revert converts times in the time zone in which its rollout did. */
  public Map<String, String> mapRevertVariables(int shard) {
    return Stream.concat(
            assignments.values().stream(),
            findGroup(shard).map(group -> group.settings().variables()).stream())
        .flatMap(values -> Stream.ofNullable(values.get(MysqlSettings.TIME_ZONE)))
        .findFirst()
        .map(zone -> Map.of(MysqlSettings.TIME_ZONE, zone))
        .orElse(Map.of());
  }

  /** Describes the settings in which two shards differ. */
  String describeDifferences(int shard, int otherShard) {
    Map<String, String> others = findGroup(otherShard).orElseThrow().mapValues();
    return findGroup(shard).orElseThrow().mapValues().entrySet().stream()
        .filter(entry -> !entry.getValue().equals(others.get(entry.getKey())))
        .map(entry ->
            "%s is %s and %s"
                .formatted(entry.getKey(), entry.getValue(), others.get(entry.getKey())))
        .reduce((first, second) -> first + ", " + second)
        .orElse("their system time zones differ");
  }

  void encode(ByteWriter writer) {
    writer.writeList(groups, Group::encode);
    writer.writeList(
        assignments.entrySet(),
        (entry, _) -> {
          writer.writeVarInt(entry.getKey());
          writer.writeMap(entry.getValue(), (value, _) -> writer.writeString(value));
        });
  }

  static RolloutSettings decode(ByteReader reader) {
    RolloutSettings settings = new RolloutSettings(reader.readList(Group::decode), new TreeMap<>());
    for (int count = reader.readLength(); count > 0; count--) {
      settings.assignments.put(reader.readVarInt(), reader.readMap(ByteReader::readString));
    }
    return settings;
  }

  private Optional<Group> findGroup(int shard) {
    return groups.stream().filter(group -> group.shards().contains(shard)).findFirst();
  }

  private static Group createGroup(ControlResponse.Settings response) {

    String collation = response.databaseCollation();
    return new Group(
        new ArrayList<>(),
        collation.isEmpty() ? Collation.SERVER_DEFAULT : new Collation(collation),
        MysqlSettings.parse(response.variables(), response.offsetSeconds()));
  }
}
