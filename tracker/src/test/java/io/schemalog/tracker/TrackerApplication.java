package io.schemalog.tracker;

import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.replication.StateMachine;
import io.schemalog.replication.simulation.Application;
import io.schemalog.replication.simulation.Invariant;
import io.schemalog.replication.simulation.SimulatedProcess;
import io.schemalog.replication.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Runs the history, publishers and subscribers on the replication simulator. On top of its faults,
 * tracker messages are lost, duplicated and replayed late, connections break, and routers restart.
 * One more router hears only one server, so it does not notice when that one is deposed.
 */
class TrackerApplication implements Application, Invariant, SimulatedTransport.Timeline {
  private static final List<String> TABLES =
      List.of("basket", "invoice", "parcel", "payout", "sale");
  private static final int ROUTER_COUNT = 2;
  private static final String PARTITIONED_ROUTER = "partitioned-router";
  private static final long PROMISED_MILLIS = 10_000;

  final Simulation simulation;
  final SimulatedTransport transport;
  final SavedHistory saved = new SavedHistory();

  private final RandomGenerator random;
  private final int lossPercent;
  private final String reachableServer;
  private final List<SimulatedServer> servers = new ArrayList<>();
  private final List<Router> routers = new ArrayList<>();
  private final List<TrackerMessage> sentUpdates = new ArrayList<>();

  TrackerApplication(Simulation simulation) {
    this.simulation = simulation;
    random = simulation.random();
    lossPercent = 10 * random.nextInt(3);
    reachableServer = NodeName.server(0, random.nextInt(NodeName.MEMBER_COUNT)).toString();
    int maxLatencyMillis = 2 + 30 * random.nextInt(2);
    transport = new SimulatedTransport(this, () -> 1 + random.nextInt(maxLatencyMillis));
    transport.setInterceptor((sender, recipient, message) ->
        isPartitioned(sender, recipient) ? List.of() : injectMessageFault(message));
    simulation.addInvariant(this);
    IntStream.range(0, ROUTER_COUNT).forEach(_ -> routers.add(new Router("router")));
    routers.add(new Router(PARTITIONED_ROUTER));
    scheduleRouterEvent();
  }

  SimulatedServer createServer(SimulatedProcess process) {
    return new SimulatedServer(process, transport, saved);
  }

  /** A hook for planted faults, called after each new view. */
  void onView(SchemaSubscriber subscriber) {}

  @Override
  public StateMachine createStateMachine(SimulatedProcess process) {
    servers.add(createServer(process));
    return servers.getLast();
  }

  @Override
  public void propose(SimulatedProcess primary) {
    SimulatedServer server =
        servers.stream()
            .filter(candidate -> candidate.process.equals(primary))
            .findFirst()
            .orElseThrow();
    SchemaHistory history = server.getHistory();
    String table = TABLES.get(random.nextInt(TABLES.size()));
    TableChange change =
        switch (history.findCurrent(table) == null ? 0 : random.nextInt(6)) {
          case 0 -> TestChanges.create(history, table, random.nextInt(30));
          case 1 -> TestChanges.drop(history, table);
          default -> TestChanges.alter(history, table, random.nextInt(30));
        };
    long pruneFloor =
        random.nextInt(20) == 0
            ? Math.max(0, primary.member().appliedIndex() - random.nextInt(20))
            : 0;
    server.propose(
        pruneFloor,
        new SchemaChange(Integer.toString(random.nextInt(500)), "", null, List.of(change)));
  }

  @Override
  public void check() {
    servers.removeIf(server -> {
      if (!server.process.isAlive()) {
        server.loop.crash();
      }
      return !server.process.isAlive();
    });
    for (Router router : routers) {
      if (simulation.isFaultPhase() || router.isCurrent()) {
        router.deadlineMillis = nowMillis() + PROMISED_MILLIS;
      } else if (nowMillis() > router.deadlineMillis) {
        throw new AssertionError("a saved change is not visible after " + PROMISED_MILLIS + " ms");
      }
    }
  }

  @Override
  public boolean hasConverged() {
    return routers.stream().allMatch(Router::isCurrent);
  }

  @Override
  public long nowMillis() {
    return simulation.scheduler().nowMillis();
  }

  @Override
  public void schedule(long delayMillis, Runnable task) {
    simulation.scheduler().schedule(delayMillis, task);
  }

  private boolean isPartitioned(String sender, String recipient) {
    return simulation.isFaultPhase()
        && recipient.equals(PARTITIONED_ROUTER)
        && !sender.equals(reachableServer);
  }

  private List<TrackerMessage> injectMessageFault(TrackerMessage message) {
    if (!simulation.isFaultPhase()) {
      return List.of(message);
    }
    if (message instanceof TrackerMessage.Update) {
      simulation.count(message.getClass().getSimpleName());
      sentUpdates.add(message);
      if (random.nextInt(10) == 0) {
        return List.of(sentUpdates.get(random.nextInt(sentUpdates.size())), message);
      }
    }
    return random.nextInt(100) < lossPercent
        ? List.of()
        : random.nextInt(20) == 0 ? List.of(message, message) : List.of(message);
  }

  private void scheduleRouterEvent() {
    schedule(
        random.nextInt(200),
        () -> {
          int number = random.nextInt(ROUTER_COUNT);
          switch (random.nextInt(10)) {
            case 0 -> {
              routers.get(number).subscriber.close();
              routers.set(number, new Router("router"));
            }
            case 1 -> transport.closeConnections(routers.get(number).loop);
            default -> routers.get(number).confirm();
          }
          routers.getLast().confirm();
          if (simulation.isFaultPhase()) {
            scheduleRouterEvent();
          }
        });
  }

  private final class Router {
    final SimulatedTransport.Loop loop;
    final SchemaSubscriber subscriber;
    private final long indexSavedBeforeStart = saved.getSchemaIndex();
    ShardView view;
    long deadlineMillis = nowMillis() + PROMISED_MILLIS;

    Router(String name) {
      loop = transport.new Loop(name, task -> schedule(0, task));
      subscriber = new SchemaSubscriber(loop, 1, SubscriptionMode.values()[random.nextInt(2)]);
      subscriber
          .view()
          .addListener(_ -> {
            ShardView next = subscriber.view().getShardView(0);
            if (next != null && !next.equals(view)) {
              checkView(next);
            }
          });
      subscriber.start();
    }

    boolean isCurrent() {
      return view != null && view.schemaIndex() == saved.getSchemaIndex();
    }

    void confirm() {
      long savedIndex = saved.getSchemaIndex();
      subscriber
          .confirmTable(0, TABLES.getFirst())
          .thenAccept(confirmed ->
              schedule(
                  0,
                  () -> {
                    simulation.count("confirmed");
                    requireIndex(confirmed.view(), savedIndex, "saved before it was requested");
                  }));
    }

    private void checkView(ShardView next) {
      simulation.count("view");
      saved.checkView(next, TABLES);
      requireIndex(next, indexSavedBeforeStart, "saved before the router started");
      requireIndex(next, view == null ? 0 : view.schemaIndex(), "of the previous view");
      view = next;
      onView(subscriber);
    }

    private static void requireIndex(ShardView checked, long index, String description) {
      if (checked.schemaIndex() < index) {
        throw new AssertionError(checked + " is older than index " + index + " " + description);
      }
    }
  }
}
