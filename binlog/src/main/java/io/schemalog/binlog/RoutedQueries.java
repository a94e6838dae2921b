package io.schemalog.binlog;

import io.schemalog.agent.backend.ShardBackend;
import io.schemalog.agent.primary.AgentContext;
import io.schemalog.agent.query.QueryService;
import io.schemalog.binlog.pending.PendingVersions;
import io.schemalog.binlog.pending.SavedSchema;
import io.schemalog.binlog.topology.MysqlLogin;
import io.schemalog.binlog.topology.MysqlShard;
import io.schemalog.monitoring.MetricRegistry;
import io.schemalog.mysqlquery.MysqlExecutor;
import io.schemalog.mysqlquery.connection.MysqlDialer;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.datagram.DatagramEndpoint;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.protocol.transport.ServiceRegistry;
import java.io.IOException;
import java.sql.SQLException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Hosts the executor of routers' statements in a member, whether that leads or not. */
final class RoutedQueries {

  private final MysqlShard shard;
  private final MysqlExecutor executor;
  private final PendingVersions versions;
  private final QueryService service;

  RoutedQueries(
      AgentContext context,
      ShardBackend.Environment environment,
      MysqlShard shard,
      Supplier<SavedSchema> saved) {
    this.versions = new PendingVersions(context.loop(), shard, saved);
    this.shard = shard;
    MysqlDialer dialer =
        new MysqlDialer(
            ((NettyEventLoop) context.loop()).getThread(), environment.worker(), this::readAccess);
    this.executor =
        new MysqlExecutor(
            context.loop(),
            dialer,
            shard::getSources,
            shard.shard(),
            shard.directory().config().settings(),
            versions,
            table -> context.state().getHistory().catalog().find(table));
    this.service =
        new QueryService(
            context.loop(),
            context.memory(),
            shard.directory().config().settings().get(Settings.QUERY_TIMEOUT),
            () -> 0,
            executor);
  }

  void register(ServiceRegistry services, DatagramEndpoint datagrams, MetricRegistry metrics) {
    versions.start();
    service.register(services, datagrams, metrics);
  }

  void drain(Runnable onDrained) {
    service.drain(onDrained);
  }

  void close() {
    executor.close();
    versions.close();
  }

  private MysqlDialer.Access readAccess(@Nullable String account) throws IOException {
    shard.directory().reloadConfig();
    MysqlLogin login;
    try {
      login = shard.readLogin();
    } catch (SQLException unreadable) {
      throw new IOException(unreadable.getMessage(), unreadable);
    }
    String password =
        account == null ? login.password() : shard.directory().findAccountPassword(account);
    if (password == null) {
      throw new IOException("this server's cluster.yaml has no account '" + account + "'");
    }
    return new MysqlDialer.Access(
        account == null ? login.user() : account, password, login.authority(), login.sslMode());
  }
}
