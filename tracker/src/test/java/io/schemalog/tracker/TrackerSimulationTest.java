package io.schemalog.tracker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.protocol.control.ServerRole;
import io.schemalog.replication.simulation.SimulatedProcess;
import io.schemalog.replication.simulation.Simulation;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * {@code -Dsimulation.seeds=N} sets the number of seeds, and {@code -Dsimulation.firstSeed=S} the
 * first.
 */
class TrackerSimulationTest {
  private static final long FIRST_SEED = Long.getLong("simulation.firstSeed", 0);
  private static final long SEED_COUNT = Long.getLong("simulation.seeds", 1000);
  private static final long PLANTED_FAULT_SEED_COUNT = 3000;

  @Test
  void viewsAreSavedMonotonicAndSoonCurrent() {
    Map<String, Long> totals = new ConcurrentHashMap<>();
    LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
        .parallel()
        .forEach(seed ->
            runSeed(seed, TrackerApplication::new)
                .forEach((event, count) -> totals.merge(event, count, Long::sum)));
    System.out.println(SEED_COUNT + " seeds: " + new TreeMap<>(totals));
    if (SEED_COUNT >= 100) {
      assertThat(totals)
          .containsKeys(
              "Delta", "Snapshot", "view", "confirmed", "checkpoint restored", "OLD_DISK");
    }
  }

  @Test
  void seedDeterminesTheRun() {
    assertThat(runSeed(7, TrackerApplication::new)).isEqualTo(runSeed(7, TrackerApplication::new));
  }

  @Test
  void catchesAnAnnouncementBeforeTheCommit() {
    assertCaught(
        "was not saved",
        simulation ->
            new TrackerApplication(simulation) {
              @Override
              SimulatedServer createServer(SimulatedProcess started) {
                return new SimulatedServer(started, transport, saved) {
                  private SchemaHistory announced = SchemaHistory.empty(0);

                  @Override
                  long propose(long pruneFloor, SchemaChange change) {
                    long index = super.propose(pruneFloor, change);
                    announced =
                        super.getHistory()
                            .apply(change, new LogPosition(0, process.member().term(), index));
                    publisher.onSchemaChanged();
                    return index;
                  }

                  @Override
                  public SchemaHistory getHistory() {
                    return announced.knownIndex() > super.getHistory().knownIndex()
                        ? announced
                        : super.getHistory();
                  }
                };
              }
            });
  }

  @Test
  void catchesAConfirmationWithoutAReadBarrier() {
    assertCaught(
        "saved before",
        simulation ->
            new TrackerApplication(simulation) {
              @Override
              SimulatedServer createServer(SimulatedProcess started) {
                return new SimulatedServer(started, transport, saved) {
                  @Override
                  public void confirmLeadership(Consumer<Boolean> callback) {
                    callback.accept(getHeartbeat().role() == ServerRole.PRIMARY);
                  }
                };
              }
            });
  }

  @Test
  void catchesASubscriberThatAcceptsAnOlderView() {
    assertCaught(
        "is older than",
        simulation ->
            new TrackerApplication(simulation) {
              @Override
              void onView(SchemaSubscriber subscriber) {
                try {
                  Object subscription =
                      ((List<?>) openField(SchemaSubscriber.class, "shards").get(subscriber))
                          .getFirst();
                  openField(ShardSubscription.class, "minimumIndex").setLong(subscription, 0);
                } catch (ReflectiveOperationException e) {
                  throw new LinkageError("cannot plant the fault", e);
                }
              }
            });
  }

  @Test
  void catchesAChangeThatNeverBecomesVisible() {
    assertCaught(
        "is not visible",
        simulation -> {
          TrackerApplication application = new TrackerApplication(simulation);
          application.transport.setInterceptor((_, _, message) ->
              message instanceof TrackerMessage.Delta ? List.of() : List.of(message));
          return application;
        });
  }

  private static Field openField(Class<?> type, String name) throws NoSuchFieldException {
    Field field = type.getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }

  private static void assertCaught(
      String expectedMessage, Function<Simulation, TrackerApplication> application) {
    assertThatThrownBy(() ->
            LongStream.range(0, PLANTED_FAULT_SEED_COUNT)
                .forEach(seed -> runSeed(seed, application)))
        .hasMessageStartingWith("seed ")
        .hasMessageContaining(expectedMessage)
        .satisfies(
            failure -> System.out.println(failure.getMessage().lines().findFirst().orElseThrow()));
  }

  private static Map<String, Long> runSeed(
      long seed, Function<Simulation, TrackerApplication> application) {
    Simulation simulation = new Simulation(seed);
    return simulation.run(application.apply(simulation));
  }
}
