package io.schemalog.launcher;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;

import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.ProcessLayout;
import io.schemalog.protocol.cluster.Settings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The servers of each packed process of this machine. A service manager names a process by its
 * first server, so the {@link ProcessLayout} of a host's first start is recorded, and kept when
 * servers move.
 */
final class ProcessGroups {
  /** One line of the file. {@code servers} includes those that have moved to another host. */
  private record Group(String host, List<NodeName> servers) {}

  private final ClusterDirectory directory;
  private final Path file;

  ProcessGroups(ClusterDirectory directory) {
    this.directory = directory;
    this.file = directory.path().resolve("processes");
  }

  /**
   * Returns, for every node, the nodes of its process. Servers that have moved away are omitted.
   */
  Map<NodeName, List<NodeName>> getNodesByNode() {
    Map<NodeName, List<NodeName>> processes = new HashMap<>();
    directory.config().nodes().forEach(node -> processes.put(node.name(), List.of(node.name())));
    for (Group group : computeGroups()) {
      List<NodeName> servers = listRemainingServers(group);
      servers.forEach(server -> processes.put(server, servers));
    }
    return processes;
  }

  List<NodeName> getNodesOfProcess(NodeName node) {
    return getNodesByNode().getOrDefault(node, List.of(node));
  }

  /** Returns the server after which the process of {@code node} is named. */
  NodeName getProcessName(NodeName node) {
    return computeGroups().stream()
        .filter(group -> listRemainingServers(group).contains(node))
        .map(group -> group.servers().getFirst())
        .findFirst()
        .orElse(node);
  }

  /**
   * Like {@link #getNodesOfProcess}, but a process keeps its name if that server has moved away.
   */
  List<NodeName> getNodesOfNamedProcess(NodeName name) {
    List<List<NodeName>> recorded =
        readGroups().stream()
            .filter(group -> group.servers().contains(name) && NodePorts.isKnownLocal(group.host()))
            .map(this::listRemainingServers)
            .filter(servers -> !servers.isEmpty())
            .toList();
    return recorded.isEmpty() || recorded.stream().anyMatch(servers -> servers.contains(name))
        ? getNodesOfProcess(name)
        : recorded.getFirst();
  }

  boolean hasRecord() {
    return !readGroups().isEmpty();
  }

  /**
   * Records the processes of the hosts of {@code nodes}. Other machines are omitted, since only
   * they know their groups. The caller holds the directory's lock.
   */
  void recordGroups(List<NodeName> nodes) {
    List<Group> recorded = readGroups();
    Set<String> hosts =
        Stream.concat(recorded.stream().map(Group::host), nodes.stream().map(this::getHost))
            .distinct()
            .filter(NodePorts::isKnownLocal)
            .collect(toSet());
    List<Group> groups =
        computeGroups().stream().filter(group -> hosts.contains(group.host())).toList();
    if (!hosts.isEmpty() && !groups.equals(recorded)) {
      try {
        PrivateFiles.write(file, groups.stream().map(this::formatGroup).collect(joining()));
      } catch (IOException e) {
        throw new UncheckedIOException("cannot write " + file + ": " + e, e);
      }
    }
  }

  private List<Group> computeGroups() {
    if (!directory.config().settings().isPacked()) {
      return List.of();
    }
    List<Group> groups = new ArrayList<>(readGroups());
    Set<String> recordedHosts = groups.stream().map(Group::host).collect(toSet());
    Set<NodeName> recordedServers =
        groups.stream().flatMap(group -> listRemainingServers(group).stream()).collect(toSet());
    ProcessLayout layout = directory.config().getProcesses();
    for (NodeConfig server : directory.config().servers()) {
      NodeName name = server.name();
      String host = server.address().host();
      if (recordedHosts.contains(host)) {
        if (!recordedServers.contains(name)) {
          addMovedServer(groups, host, name);
        }
      } else if (layout.getFirstNode(name).equals(name)) {
        groups.add(new Group(host, layout.getNodesOfProcess(name)));
      }
    }
    return groups;
  }

  private void addMovedServer(List<Group> groups, String host, NodeName server) {
    for (Group group : groups) {
      List<NodeName> remaining = listRemainingServers(group);
      // Former members count, because they rejoin their group if they move back.
      if (group.host().equals(host)
          && !remaining.isEmpty()
          && group.servers().size() < getServersPerProcess()
          && group.servers().stream().noneMatch(other -> other.shard() == server.shard())) {
        group.servers().add(server);
        return;
      }
    }
    groups.add(new Group(host, new ArrayList<>(List.of(server))));
  }

  /** Ignores the lines of another {@code servers_per_process}. */
  private List<Group> readGroups() {
    try {
      Set<String> known =
          directory.config().servers().stream()
              .map(server -> server.name().toString())
              .collect(toSet());
      return Files.readAllLines(file).stream()
          .map(line -> List.of(line.split(" ", -1)))
          .filter(words ->
              words.size() > 2 && words.getFirst().equals(Integer.toString(getServersPerProcess())))
          .map(words ->
              new Group(
                  words.get(1),
                  words.stream()
                      .skip(2)
                      .filter(known::contains)
                      .map(NodeName::parse)
                      .collect(toCollection(ArrayList::new))))
          .toList();
    } catch (NoSuchFileException _) {
      return List.of();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + file + ": " + e, e);
    }
  }

  private String formatGroup(Group group) {
    return group.servers().stream()
        .map(NodeName::toString)
        .collect(joining(" ", getServersPerProcess() + " " + group.host() + " ", "\n"));
  }

  private List<NodeName> listRemainingServers(Group group) {
    return group.servers().stream().filter(server -> getHost(server).equals(group.host())).toList();
  }

  private String getHost(NodeName node) {
    return directory.config().getNode(node).address().host();
  }

  private int getServersPerProcess() {
    return directory.config().settings().get(Settings.SERVERS_PER_PROCESS);
  }
}
