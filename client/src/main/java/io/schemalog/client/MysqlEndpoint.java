package io.schemalog.client;

import io.netty.handler.ssl.SslContext;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.NodeName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where and how to log in.
 *
 * @param name the router's node name, for messages
 * @param tls null for a plaintext connection
 */
public record MysqlEndpoint(
    String name, Address address, String user, String password, @Nullable SslContext tls) {
  public static MysqlEndpoint ofRouter(ClusterDirectory cluster, NodeName router) {
    return new MysqlEndpoint(
        router.toString(),
        cluster.config().getNode(router).address(),
        ClusterDirectory.APPLICATION_USER,
        cluster.getSecret(Credential.APPLICATION),
        cluster.usesTls() ? cluster.getClientSslContext() : null);
  }

  public static List<MysqlEndpoint> ofAllRouters(ClusterDirectory cluster) {
    return cluster.config().routers().stream()
        .map(router -> ofRouter(cluster, router.name()))
        .toList();
  }

  /** Omits the password. */
  @Override
  public String toString() {
    return name + " at " + address;
  }
}
