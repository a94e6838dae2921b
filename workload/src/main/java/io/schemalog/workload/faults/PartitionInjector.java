package io.schemalog.workload.faults;

import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.workload.history.FaultKind;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;

/** Chooses the links and directions of one shard's partition. */
final class PartitionInjector {
  private PartitionInjector() {}

  /** {@code servers} are the shard's, the primary first. */
  static void partition(
      PartitionableNetwork network,
      FaultKind kind,
      List<NodeName> servers,
      int routerCount,
      SplittableRandom random) {
    List<String> names = servers.stream().map(NodeName::toString).toList();
    switch (kind) {
      case PARTITION_PRIMARY -> separate(network, names.subList(0, 1), names.subList(1, 3), random);
      case PARTITION_ROUTER ->
          separate(
              network,
              List.of(NodeName.router(random.nextInt(routerCount)).toString()),
              names.subList(0, 1 + random.nextInt(names.size())),
              random);
      case PARTITION_READERS ->
          separate(
              network,
              List.of(PartitionableNetwork.READERS),
              names.subList(random.nextInt(names.size()), names.size()),
              random);
      case PARTITION_RANDOM_LINKS -> {
        for (NodeName server : servers) {
          for (String source : network.listSources(server)) {
            if (random.nextInt(3) == 0) {
              separate(network, List.of(source), List.of(server.toString()), random);
            }
          }
        }
      }
      case DATAGRAM_FAULTS -> {
        for (NodeName server : servers) {
          for (String source : network.listSources(server)) {
            network.setDatagramFaults(source, server.toString(), drawDatagramFaults(random));
            network.setDatagramFaults(server.toString(), source, drawDatagramFaults(random));
          }
        }
      }
      default -> throw new IllegalArgumentException(kind + " is not a partition");
    }
  }

  private static DatagramFaults drawDatagramFaults(SplittableRandom random) {
    return random.nextInt(6) == 0
        ? DatagramFaults.BLOCKED
        : new DatagramFaults(random.nextDouble(0.2), random.nextDouble(0.2), Duration.ofSeconds(5));
  }

  /** Blocks one direction, the other, or both, with equal probability. */
  private static void separate(
      PartitionableNetwork network,
      List<String> left,
      List<String> right,
      SplittableRandom random) {
    int directions = 1 + random.nextInt(3);
    for (String first : left) {
      for (String second : right) {
        if ((directions & 1) != 0) {
          network.block(first, second);
        }
        if ((directions & 2) != 0) {
          network.block(second, first);
        }
      }
    }
  }
}
