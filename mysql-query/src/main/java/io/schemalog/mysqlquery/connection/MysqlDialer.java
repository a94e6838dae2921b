package io.schemalog.mysqlquery.connection;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelFuture;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.schemalog.catalog.MysqlVersion;
import io.schemalog.mysql.wire.ClientLogin;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.MysqlSslMode;
import io.schemalog.protocol.transport.AddressResolver;
import io.schemalog.protocol.transport.IoThread;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Opens connections to MySQL. Reading credentials and resolving names happen off the loop. */
public final class MysqlDialer {
  /** Leaves a statement time for another login within the default {@code query_timeout}. */
  private static final Duration LOGIN_TIMEOUT = Duration.ofSeconds(4);

  /**
   * What a connection needs from the cluster's files.
   *
   * @param authority the PEM certificates that must have signed the server's, if there are any
   */
  public record Access(
      String user, String password, @Nullable String authority, MysqlSslMode sslMode) {
    /** Omits the password. */
    @Override
    public String toString() {
      return user;
    }
  }

  private record Preparation(Access access, @Nullable SslContext tls, InetSocketAddress address) {}

  private final IoThread thread;
  private final Executor worker;
  private final ClusterDirectory directory;

  public MysqlDialer(IoThread thread, Executor worker, ClusterDirectory directory) {
    this.thread = thread;
    this.worker = worker;
    this.directory = directory;
  }

  /**
   * Reads the current files, which may block.
   *
   * @param account one that routers accept, or null for the cluster's own
   */
  public static Access readAccess(ClusterDirectory directory, @Nullable String account)
      throws IOException {
    Path path = directory.path();
    Path authorityFile = ClusterDirectory.getMysqlAuthorityFile(path);
    Path modeFile = ClusterDirectory.getMysqlSslModeFile(path);
    String password =
        account == null
            ? Files.readString(ClusterDirectory.getMysqlPasswordFile(path))
            : directory.findAccountPassword(account);
    if (password == null) {
      throw new IOException("this node's cluster.yaml has no account '" + account + "'");
    }
    return new Access(
        account == null ? requireNonNull(directory.config().findMysql()).user() : account,
        password,
        Files.exists(authorityFile) ? Files.readString(authorityFile) : null,
        Files.exists(modeFile)
            ? MysqlSslMode.parse(Files.readString(modeFile))
            : MysqlSslMode.VERIFY_IDENTITY);
  }

  /** Logs in as {@code account}, and calls one of the consumers on the loop in a later task. */
  public void connect(
      Address address,
      @Nullable String account,
      Function<Access, ClientLogin.Options> options,
      Consumer<MysqlChannel> onOpen,
      Consumer<IOException> onFailure) {
    AddressResolver.resolve(directory.getRoutes().getMysqlAddress(address))
        .thenApplyAsync(resolved -> prepare(address, resolved, account), worker)
        .thenComposeAsync(
            preparation -> logIn(address, preparation, options.apply(preparation.access)),
            thread.getNettyLoop())
        .whenComplete((channel, failure) ->
            thread
                .getNettyLoop()
                .execute(() -> {
                  if (failure != null) {
                    onFailure.accept(unwrapFailure(failure));
                  } else if (channel.isOpen()) {
                    onOpen.accept(channel);
                  } else {
                    onFailure.accept(new IOException("MySQL closed the connection"));
                  }
                }));
  }

  private Preparation prepare(
      Address address, InetSocketAddress resolved, @Nullable String account) {
    try {
      directory.reloadConfig();
      Access access = readAccess(directory, account);
      return new Preparation(
          access, createTlsContext(address, access.authority, access.sslMode), resolved);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns null if a connection to {@code address} needs no TLS. */
  public static @Nullable SslContext createTlsContext(
      Address address, @Nullable String authority, MysqlSslMode sslMode) throws IOException {
    SslContextBuilder builder =
        SslContextBuilder.forClient()
            .endpointIdentificationAlgorithm(
                sslMode == MysqlSslMode.VERIFY_IDENTITY ? "HTTPS" : null);
    if (sslMode == MysqlSslMode.REQUIRED) {
      return builder.trustManager(InsecureTrustManagerFactory.INSTANCE).build();
    }
    if (authority != null) {
      return builder.trustManager(new ByteArrayInputStream(authority.getBytes(UTF_8))).build();
    }
    if (!address.isLoopback()) {
      throw new IOException("its certificate cannot be verified without a ca_file");
    }
    return null;
  }

  private CompletableFuture<MysqlChannel> logIn(
      Address address, Preparation preparation, ClientLogin.Options options) {
    SslContext tls = preparation.tls;
    ClientLogin handshake =
        new ClientLogin(
            options,
            tls == null
                ? null
                : tls.newHandler(ByteBufAllocator.DEFAULT, address.host(), address.port()));
    MysqlChannel channel = new MysqlChannel(handshake);
    CompletableFuture<MysqlChannel> login = channel.getLoginFuture();
    ChannelFuture connection =
        thread.createBootstrap().handler(channel).connect(preparation.address);
    connection.addListener(result -> {
      if (!result.isSuccess()) {
        login.completeExceptionally(result.cause());
      }
    });
    Runnable enforceTimeout =
        () -> {
          if (login.completeExceptionally(new IOException("no login within " + LOGIN_TIMEOUT))) {
            connection.channel().close();
          }
        };
    thread.getNettyLoop().schedule(enforceTimeout, LOGIN_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
    return login.thenApply(opened -> {
      String refusal = MysqlVersion.findRefusal(handshake.getServerVersion());
      if (refusal != null) {
        opened.quit();
        throw new UncheckedIOException(new IOException(refusal));
      }
      return opened;
    });
  }

  private static IOException unwrapFailure(Throwable failure) {
    Throwable cause = failure;
    while ((cause instanceof CompletionException || cause instanceof UncheckedIOException)
        && cause.getCause() != null) {
      cause = cause.getCause();
    }
    return cause instanceof IOException io ? io : new IOException(cause.toString(), cause);
  }

  public ClusterConfig getConfig() {
    return directory.config();
  }
}
