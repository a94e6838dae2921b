package io.schemalog.router;

import static io.schemalog.protocol.cluster.ClusterDirectory.DATABASE;
import static io.schemalog.sql.ddl.render.SqlText.quoteIdentifier;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.client.BlockingSession;
import io.schemalog.client.MysqlEndpoint;
import io.schemalog.client.StatementException;
import io.schemalog.mysql.server.MysqlServer;
import io.schemalog.mysql.server.ServerLimits;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.protocol.transport.IoThread;
import io.schemalog.tracker.ClusterView;
import io.schemalog.tracker.ShardView;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads one row of each table through a private port of a new router. That compiles the read path
 * of the router and its servers before clients arrive; see journal/cold-start.md.
 */
final class WarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final int SESSION_COUNT = 16;

  /** Reading fewer tables would be too little work for the JVM to compile. */
  private static final int MIN_TABLE_COUNT = 100;

  private final ClusterView view;
  private final List<ClientAcceptor.QueryLoop> loops;
  private final BooleanSupplier hasClients;
  private final AtomicInteger nextTableIndex = new AtomicInteger();
  private final CompletableFuture<Void> finished;

  /** {@code finished} is completed when the warm-up ends, for any reason. */
  WarmUp(
      ClusterView view,
      List<ClientAcceptor.QueryLoop> loops,
      BooleanSupplier hasClients,
      CompletableFuture<Void> finished) {
    this.finished = finished;
    this.view = view;
    this.loops = loops;
    this.hasClients = hasClients;
  }

  /** Starts once every view has arrived, and ends early when a client connects. */
  void start() {
    Thread.ofPlatform()
        .name("warm-up")
        .daemon()
        .start(() -> {
          try {
            while (view.getLoadedShardCount() < view.getShardCount() && !isOver()) {
              Futures.sleep(Duration.ofMillis(20));
            }
            finished.completeOnTimeout(null, TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
            ShardView shard = view.getShardView(0);
            if (shard != null && shard.catalog().size() >= MIN_TABLE_COUNT && !isOver()) {
              readTables(List.copyOf(shard.catalog().toSortedMap().keySet()));
            }
          } finally {
            finished.complete(null);
          }
        });
  }

  private boolean isOver() {
    return finished.isDone() || hasClients.getAsBoolean();
  }

  private void readTables(List<String> tables) {
    String password = UUID.randomUUID().toString();
    MysqlServer server =
        new MysqlServer(_ -> List.of(password), null, ServerLimits.DEFAULT, Runnable::run);
    InetAddress host = InetAddress.getLoopbackAddress();
    List<ClientAcceptor.QueryLoop> unrecorded =
        loops.stream()
            .map(
                loop -> new ClientAcceptor.QueryLoop(loop.thread(), loop.sessions().withoutUsage()))
            .toList();
    ClientAcceptor acceptor =
        ClientAcceptor.listen(new InetSocketAddress(host, 0), server, unrecorded);
    Address address = new Address(host.getHostAddress(), acceptor.getPort());
    MysqlEndpoint endpoint = new MysqlEndpoint("warm-up", address, "warm-up", password, null);
    try (IoThread thread = new IoThread("warm-up-client")) {
      Futures.forEachConcurrently(
          Collections.nCopies(SESSION_COUNT, endpoint),
          SESSION_COUNT,
          _ -> {
            try (BlockingSession session = new BlockingSession(thread, endpoint, DATABASE)) {
              for (int index;
                  !isOver() && (index = nextTableIndex.getAndIncrement()) < tables.size(); ) {
                readRow(session, index % view.getShardCount(), tables.get(index));
              }
            }
          });
    } finally {
      acceptor.drainConnections();
    }
  }

  /** The warm-up's sessions hold their results outside the router's memory budget. */
  private static boolean allowsLargeRows(TableDefinition table) {
    return table.columnTypes().stream()
        .map(ColumnType::kind)
        .anyMatch(kind -> kind.isLargeObject() || kind == TypeKind.JSON);
  }

  /** Finds a key on one shard, and reads its row from the primary and from a replica. */
  private void readRow(BlockingSession session, int shard, String name) {
    ShardView shardView = view.getShardView(shard);
    TableDefinition table = shardView == null ? null : shardView.catalog().find(name);
    if (table == null) {
      // The error would count in the metrics, and so towards an alert.
      return;
    }
    String column = quoteIdentifier(table.getShardingColumn().name());
    String from = " FROM `" + DATABASE + "%s`.";
    try {
      List<List<String>> keys =
          session.execute(
              "SELECT "
                  + column
                  + from.formatted(":" + shard)
                  + quoteIdentifier(name)
                  + " LIMIT 1");
      // Only digits are copied into a statement.
      if (!keys.isEmpty()
          && table.getShardingColumn().type().family() == TypeKind.Family.INTEGER
          && keys.getFirst().getFirst().matches("\\d+")
          && table.primaryKeyOrdinals().size() == 1) {
        String row =
            quoteIdentifier(name) + " WHERE " + column + " = " + keys.getFirst().getFirst();
        String select = "SELECT " + (allowsLargeRows(table) ? column : "*");
        session.execute(select + from.formatted("") + row);
        session.execute(select + from.formatted("@replica") + row);
      }
    } catch (StatementException e) {
      LOG.debug("the warm-up cannot read table {}", name, e);
    }
  }
}
