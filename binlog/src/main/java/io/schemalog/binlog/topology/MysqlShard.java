package io.schemalog.binlog.topology;

import static java.util.Objects.requireNonNull;

import io.schemalog.binlog.source.MysqlConnector;
import io.schemalog.mysqlquery.connection.MysqlDialer;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.ClusterConfigException;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.MysqlSources;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The MySQL servers of one shard, as the cluster directory lists them now. They are numbered from 0
 * in that order. Thread-safe.
 */
public record MysqlShard(ClusterDirectory directory, int shard) {
  /** Returns the name of the shard's database on its servers. */
  public String getDatabase() {
    return getSources().shards().get(shard).database();
  }

  public int countServers() {
    return getSources().shards().get(shard).servers().size();
  }

  /** Returns how many replicas must have a transaction before it is saved. */
  public int getConfirmationCount() {
    return Math.max(1, getSources().confirmationCount());
  }

  /** Returns the last server for a number that a shorter list no longer has. */
  public Address getAddress(int server) {
    List<Address> servers = getSources().shards().get(shard).servers();
    return servers.get(Math.min(server, servers.size() - 1));
  }

  /** Returns a connector whose connections fail if the server is silent for {@code timeout}. */
  public MysqlConnector getConnector(int server, Duration timeout) {
    return () -> {
      directory.reloadConfig();
      return readLogin().createConnector(getAddress(server), timeout).connect();
    };
  }

  /** Connects as an application's {@code account}, or as the cluster if that is null. */
  public MysqlConnector getConnector(int server, @Nullable String account, Duration timeout) {
    if (account == null) {
      return getConnector(server, timeout);
    }
    return () -> {
      directory.reloadConfig();
      String password;
      try {
        password = directory.findAccountPassword(account);
      } catch (ClusterConfigException e) {
        throw new SQLException(e.getMessage(), e);
      }
      if (password == null) {
        throw new SQLException("this server's cluster.yaml has no account '" + account + "'");
      }
      MysqlLogin own = readLogin();
      return new MysqlLogin(account, password, own.authority(), own.sslMode())
          .createConnector(getAddress(server), timeout)
          .connect();
    };
  }

  public MysqlSources getSources() {
    return requireNonNull(directory.config().findMysql(), "cluster.yaml has no mysql section");
  }

  /** Reads the credentials of the cluster's own account. */
  public MysqlLogin readLogin() throws SQLException {
    try {
      MysqlDialer.Access access = MysqlDialer.readAccess(directory, null);
      return new MysqlLogin(access.user(), access.password(), access.authority(), access.sslMode());
    } catch (IOException | IllegalArgumentException e) {
      throw new SQLException("cannot read the credentials for MySQL: " + e, e);
    }
  }
}
