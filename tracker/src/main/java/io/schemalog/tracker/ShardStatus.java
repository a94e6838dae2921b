package io.schemalog.tracker;

import io.schemalog.protocol.control.ServerRole;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a router has heard from one shard's servers. A routing hint, never a proof of leadership.
 *
 * @param servers in member order
 * @param primary the reachable leader, unless a reachable server reports a later term
 */
public record ShardStatus(List<ServerStatus> servers, @Nullable ServerStatus primary) {
  public static ShardStatus of(List<ServerStatus> servers) {
    long highestTerm = 0;
    for (ServerStatus server : servers) {
      highestTerm = Math.max(highestTerm, server.reachable() ? server.term() : 0);
    }
    ServerStatus primary = null;
    for (ServerStatus server : servers) {
      if (server.reachable()
          && server.role() == ServerRole.PRIMARY
          && server.term() == highestTerm) {
        primary = server;
      }
    }
    return new ShardStatus(List.copyOf(servers), primary);
  }
}
