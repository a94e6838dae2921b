package io.schemalog.router.routing;

import static io.schemalog.router.routing.RoutingFixture.PRIMARY;
import static io.schemalog.router.routing.RoutingFixture.REPLICA;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.query.ReadMode;
import io.schemalog.router.routing.shard.DatagramWindow;
import io.schemalog.router.routing.shard.Outcome;
import io.schemalog.router.routing.shard.ReplicaSelector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Reads whose responses are lost, late, duplicated or refusals, while servers fall silent and
 * connections close. {@code -Dsimulation.seeds=N} sets the number of seeds.
 */
final class ReadSimulationTest {
  private static final int STEP_COUNT = 600;

  private record Response(ScriptedQueryServer server, QueryResponse message) {}

  private final RoutingFixture fixture = new RoutingFixture();
  private final List<ScriptedQueryServer> servers =
      IntStream.range(0, 3).mapToObj(member -> fixture.getServer(0, member)).toList();
  private final List<Response> responses = new ArrayList<>();
  private final List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();

  static LongStream listSeeds() {
    return LongStream.range(0, Integer.getInteger("simulation.seeds", 30));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void eachReadEndsOnceWithItsOwnRowsAndLeavesNothingBehind(long seed) {
    runSimulation(seed, Duration.ofMillis(1));
  }

  /** A process counts as stalled only for a few hedge delays, which longer steps mostly skip. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void theSameHoldsWhileReadsBypassStalledProcesses(long seed) {
    runSimulation(seed, Duration.ofNanos(25_000));
  }

  private void runSimulation(long seed, Duration timeUnit) {
    SplittableRandom random = new SplittableRandom(seed);
    fixture.loop.usesDatagrams = true;
    for (int step = 0; step < STEP_COUNT; step++) {
      runStep(random, timeUnit);
    }
    servers.forEach(server -> server.silent = false);
    fixture.loop.runFor(RoutingFixture.QUERY_TIMEOUT.plus(ReplicaSelector.WARM_UP_DURATION));

    assertThat(outcomes).allMatch(CompletableFuture::isDone);
    assertThat(outcomes).anyMatch(outcome -> outcome.join() instanceof Outcome.Rows);
    for (int key = 0; key < outcomes.size(); key++) {
      if (outcomes.get(key).join() instanceof Outcome.Rows rows) {
        assertThat(rows.rows()).as("rows of read %d", key).isEqualTo(encodeParameters(key));
      }
    }
    assertNoReceiverRemains();
    assertWindowIsEmpty();
  }

  private void runStep(SplittableRandom random, Duration timeUnit) {
    ScriptedQueryServer server = servers.get(random.nextInt(servers.size()));
    int choice = random.nextInt(100);
    if (choice < 25) {
      String sql = createRead(outcomes.size(), /* lookup= */ choice > 2);
      outcomes.add(fixture.execute(random.nextBoolean() ? PRIMARY : REPLICA, sql));
    } else if (choice < 80 && !responses.isEmpty()) {
      int index = random.nextInt(responses.size());
      Response response = choice < 35 ? responses.get(index) : responses.remove(index);
      if (choice < 70 && !response.server.silent) {
        response.server.respond(response.message);
      }
    } else if (choice < 97) {
      fixture.loop.runFor(timeUnit.multipliedBy(random.nextInt(40)));
    } else if (choice < 99) {
      server.silent = random.nextInt(3) == 0;
    } else {
      server.closeQueryConnection();
    }
    servers.forEach(each -> executeRequests(each, random));
  }

  /** The rows of a read are its parameters. One half of a two-replica read may differ. */
  private void executeRequests(ScriptedQueryServer server, SplittableRandom random) {
    server.requests.addAll(server.quorumReads);
    server.quorumReads.clear();
    server.requests.removeIf(QueryRequest.Cancel.class::isInstance);
    while (!server.requests.isEmpty()) {
      QueryRequest request = server.requests.remove();
      ScriptedQueryServer executor =
          request instanceof QueryRequest.Relay relay ? servers.get(relay.leaderMember()) : server;
      QueryRequest.Execute read =
          request instanceof QueryRequest.Relay relay
              ? relay.read()
              : (QueryRequest.Execute) request;
      boolean stale =
          read.readMode() == ReadMode.QUORUM
              && executor.equals(servers.get(2))
              && random.nextBoolean();
      long id = read.correlationId();
      responses.add(
          new Response(
              executor,
              random.nextInt(10) == 0
                  ? new QueryResponse.ServerBehind(id, 1, null)
                  : new QueryResponse.Rows(id, 1, 1, stale ? new byte[0] : read.parameters())));
    }
  }

  /** While a scan keeps the tick running, any other link with a receiver would ping its server. */
  private void assertNoReceiverRemains() {
    fixture.execute(PRIMARY, createRead(0, /* lookup= */ false));
    fixture.loop.runFor(Duration.ofSeconds(1));
    servers.forEach(server -> server.termRequestCount = 0);
    fixture.loop.runFor(Duration.ofSeconds(1));
    assertThat(servers.subList(1, 3)).allMatch(server -> server.termRequestCount == 0);
  }

  private void assertWindowIsEmpty() {
    servers.forEach(server -> server.datagramCount = 0);
    for (int key = 0; key < DatagramWindow.MAX_IN_FLIGHT_COUNT; key++) {
      fixture.execute(PRIMARY, createRead(key, /* lookup= */ true));
    }
    assertThat(servers.get(1).datagramCount).isEqualTo(DatagramWindow.MAX_IN_FLIGHT_COUNT);
  }

  private byte[] encodeParameters(int key) {
    return fixture.parseQuery(createRead(key, /* lookup= */ true)).encodeParameters(false);
  }

  private static String createRead(int key, boolean lookup) {
    return "SELECT a FROM item WHERE " + (lookup ? "id" : "a") + " = " + key;
  }
}
