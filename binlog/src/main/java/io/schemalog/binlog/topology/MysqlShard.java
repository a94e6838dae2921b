package io.schemalog.binlog.topology;

import static java.util.Objects.requireNonNull;

import io.schemalog.binlog.source.MysqlConnector;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.mysqlquery.connection.MysqlDialer;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.ClusterConfigException;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.MysqlSources;
import io.schemalog.sql.parser.DatabaseReferences;
import io.schemalog.sql.parser.SqlDialect;
import io.schemalog.sql.parser.Token;
import java.io.IOException;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The MySQL servers of one shard, by number. At first they are the listed ones, in that order. A
 * server keeps its number for as long as it is one of {@link #assignServers}. Thread-safe.
 */
public final class MysqlShard {
  /** Most sessions end about as fast as they begin, so this also bounds how many are open. */
  private static final ServerTurns LOGIN_TURNS = new ServerTurns(2, Duration.ofSeconds(3));

  private final ClusterDirectory directory;
  private final int shard;
  private final List<Address> addresses;

  public MysqlShard(ClusterDirectory directory, int shard) {
    this.directory = directory;
    this.shard = shard;
    this.addresses = new CopyOnWriteArrayList<>(getListedServers());
  }

  public ClusterDirectory directory() {
    return directory;
  }

  public int shard() {
    return shard;
  }

  /** Returns the name of the shard's database on its servers. */
  public String getDatabase() {
    return getSources().shards().get(shard).database();
  }

  /** Returns the servers that the cluster file lists now. */
  public List<Address> getListedServers() {
    return getSources().shards().get(shard).servers();
  }

  /** Returns whether other shards have their databases on the same servers. */
  public boolean sharesServers() {
    return !getSources().listOtherDatabases(shard).isEmpty();
  }

  /** Throws error 1235 if {@code ddl} names a database that is, or can be, another shard's. */
  public void checkDatabases(String ddl) {
    Set<String> others = new HashSet<>(getSources().listOtherDatabases(shard));
    if (!getSources().database().equalsIgnoreCase(getDatabase())) {
      others.add(getSources().database().toLowerCase(Locale.ROOT));
    }
    List<Token> tokens =
        others.isEmpty() ? List.of() : DatabaseReferences.readTokens(ddl, SqlDialect.DEFAULT);
    for (DatabaseReferences.Reference reference : DatabaseReferences.find(tokens)) {
      String name = tokens.get(reference.index()).value();
      if (others.contains(name.toLowerCase(Locale.ROOT))) {
        throw new SqlException(
            SqlError.NOT_SUPPORTED, "the database '" + name + "' is another shard's");
      }
    }
  }

  /** Returns how many numbers have been assigned. */
  public int countServers() {
    return addresses.size();
  }

  /** Gives each new one of {@code servers} the number of one that is absent, or a further one. */
  synchronized void assignServers(Collection<Address> servers) {
    for (Address server : servers) {
      if (!addresses.contains(server)) {
        addresses.stream()
            .filter(former -> !servers.contains(former))
            .findFirst()
            .ifPresentOrElse(
                former -> addresses.set(addresses.indexOf(former), server),
                () -> addresses.add(server));
      }
    }
  }

  /** Returns how many replicas must have a transaction before it is saved. */
  public int getConfirmationCount() {
    return Math.max(1, getSources().confirmationCount());
  }

  public Address getAddress(int server) {
    return addresses.get(server);
  }

  /** Returns a connector whose connections fail if the server is silent for {@code timeout}. */
  public MysqlConnector getConnector(int server, Duration timeout) {
    return getConnector(getAddress(server), timeout);
  }

  public MysqlConnector getConnector(Address address, Duration timeout) {
    return () -> {
      directory.reloadConfig();
      try (ServerTurns.Turn _ = sharesServers() ? LOGIN_TURNS.awaitTurn(address) : () -> {}) {
        return readLogin().createConnector(address, timeout).connect();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new SQLTransientException("the login to " + address + " was interrupted", e);
      }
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
      return new MysqlLogin(account, password, own.authority(), own.sslMode(), own.route())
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
      return new MysqlLogin(
          access.user(),
          access.password(),
          access.authority(),
          access.sslMode(),
          directory.getRoutes()::getMysqlAddress);
    } catch (IOException | IllegalArgumentException e) {
      throw new SQLException("cannot read the credentials for MySQL: " + e, e);
    }
  }
}
