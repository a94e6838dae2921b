package io.schemalog.workload.route;

import io.schemalog.client.BlockingSession;
import io.schemalog.client.MysqlEndpoint;
import io.schemalog.protocol.transport.IoThread;
import java.util.List;

/** Interchangeable {@code endpoints}, and the database name that a session gives them. */
public record Route(List<MysqlEndpoint> endpoints, String database) {
  /** Opens a session to the endpoint at {@code index} modulo their count. */
  public BlockingSession openSession(IoThread loop, int index) {
    return new BlockingSession(loop, endpoints.get(index % endpoints.size()), database);
  }
}
