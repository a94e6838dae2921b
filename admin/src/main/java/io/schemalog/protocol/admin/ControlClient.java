package io.schemalog.protocol.admin;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.SqlException;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Durations;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.ServerRole;
import io.schemalog.protocol.control.SourceStatus;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.protocol.rpc.RpcClient;
import io.schemalog.protocol.transport.NettyEventLoop;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Blocking calls to servers' control service. Thread-safe; never called on the event loop. */
public final class ControlClient {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration FIRST_ATTEMPT_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration FIRST_SEARCH_DELAY = Duration.ofMillis(100);
  private static final Duration MAX_SEARCH_DELAY = Duration.ofSeconds(1);
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);

  /**
   * Shorter than {@link #DEFAULT_TIMEOUT}, so it has passed once a later call has timed out too.
   */
  private static final Duration DIRECT_CHANGE_TIMEOUT = DEFAULT_TIMEOUT.minusSeconds(1);

  private final RpcClient<ControlRequest, ControlResponse> rpc;
  private final ClusterDirectory directory;
  private final Map<Integer, Integer> leaderMembers = new ConcurrentHashMap<>();

  public ControlClient(NettyEventLoop loop) {
    directory = loop.getDirectory();
    rpc = new RpcClient<>(loop, ControlRequest.PROTOCOL);
  }

  /**
   * Sends {@code request} to one server, once, and to its replacement if that has another address.
   *
   * @throws SqlException if the server refuses it
   * @throws UncheckedIOException if the server does not answer
   */
  public ControlResponse call(NodeName server, ControlRequest request) {
    NodeConfig dialed = directory.locateNode(server);
    try {
      return call(server, request, DEFAULT_TIMEOUT, Futures::await);
    } catch (UncheckedIOException e) {
      // The handshakes with its peers tell whether it has been replaced.
      var _ =
          getStatuses(
              NodeName.serversOf(server.shard()).stream()
                  .filter(peer -> !peer.equals(server))
                  .toList());
      if (directory.locateNode(server).address().equals(dialed.address())) {
        throw e;
      }
      return call(server, request, DEFAULT_TIMEOUT, Futures::await);
    }
  }

  /** Like {@link #call}, but finds the shard's leader and follows it through failovers. */
  public ControlResponse callLeader(int shard, ControlRequest request) {
    Deadline deadline = Deadline.after(DEFAULT_TIMEOUT);
    Duration attemptTimeout = FIRST_ATTEMPT_TIMEOUT;
    int member = leaderMembers.getOrDefault(shard, 0);
    for (int attempt = 1; ; attempt++) {
      String problem = "no server is primary";
      int nextMember = (member + 1) % NodeName.MEMBER_COUNT;
      Deadline attemptDeadline = Deadline.after(attemptTimeout);
      try {
        NodeName server = NodeName.server(shard, member);
        ControlResponse response =
            call(server, request, attemptTimeout, pending -> awaitOrRedirect(server, pending));
        if (!(response instanceof ControlResponse.NotLeader redirect)) {
          leaderMembers.put(shard, member);
          return response;
        }
        nextMember = redirect.leaderMember() < 0 ? nextMember : redirect.leaderMember();
      } catch (UncheckedIOException e) {
        problem = String.valueOf(e.getMessage());
        if (attemptDeadline.hasPassed()) {
          attemptTimeout = attemptTimeout.multipliedBy(2);
        }
      }
      if (deadline.hasPassed()) {
        String message =
            "the primary of shard "
                + shard
                + " did not answer within "
                + Durations.format(DEFAULT_TIMEOUT)
                + " ("
                + problem
                + ")";
        throw new ShardUnreachableException(shard, message);
      }
      if (attempt > 1) {
        Futures.sleep(RETRY_DELAY);
      }
      member = nextMember;
    }
  }

  /** Like {@link #callLeader(int, ControlRequest)}, for a request with one kind of response. */
  public <R extends ControlResponse> R callLeader(
      int shard, ControlRequest request, Class<R> responseType) {
    return responseType.cast(callLeader(shard, request));
  }

  /** Returns the server that has just confirmed with a majority that it is the leader. */
  public NodeName findLeader(int shard) {
    callLeader(shard, new ControlRequest.DescribeTables(List.of()));
    return NodeName.server(shard, requireNonNull(leaderMembers.get(shard)));
  }

  /** Asks all {@code servers} at once; those that do not answer are absent from the result. */
  public Map<NodeName, ControlResponse.Status> getStatuses(Collection<NodeName> servers) {
    return callAll(servers, new ControlRequest.GetStatus(), ControlResponse.Status.class);
  }

  /** Like {@link #getStatuses}, for stalls. */
  public Map<NodeName, ControlResponse.Stall> getStalls(Collection<NodeName> servers) {
    return callAll(servers, new ControlRequest.GetStall(), ControlResponse.Stall.class);
  }

  /** Like {@link #getStatuses}, for the stream readers that each server knows of. */
  Map<NodeName, ControlResponse.Readers> getReaders(Collection<NodeName> servers) {
    return callAll(servers, new ControlRequest.ListReaders(), ControlResponse.Readers.class);
  }

  /** Returns how each shard whose leader is among {@code servers}, and answers, follows MySQL. */
  public NavigableMap<Integer, SourceStatus> getSourceStatuses(Collection<NodeName> servers) {
    NavigableMap<Integer, SourceStatus> statuses = new TreeMap<>();
    callAll(servers, new ControlRequest.GetSourceStatus(), ControlResponse.Source.class)
        .forEach((server, response) -> statuses.put(server.shard(), response.status()));
    return statuses;
  }

  private <R extends ControlResponse> Map<NodeName, R> callAll(
      Collection<NodeName> servers, ControlRequest request, Class<R> responseType) {
    Map<NodeName, NodeConfig> dialed = new HashMap<>();
    servers.forEach(server -> dialed.put(server, directory.locateNode(server)));
    Map<NodeName, ControlResponse> answers =
        new HashMap<>(rpc.callAll(servers, request, STATUS_TIMEOUT));
    // Those handshakes may have reported replacements.
    List<NodeName> moved =
        servers.stream()
            .filter(server -> !directory.locateNode(server).equals(dialed.get(server)))
            .toList();
    answers.putAll(rpc.callAll(moved, request, STATUS_TIMEOUT));
    Map<NodeName, R> responses = new TreeMap<>();
    answers.forEach((server, response) -> {
      if (responseType.isInstance(response)) {
        responses.put(server, responseType.cast(response));
      }
    });
    return responses;
  }

  private ControlResponse call(
      NodeName server,
      ControlRequest request,
      Duration timeout,
      Function<CompletableFuture<ControlResponse>, ControlResponse> awaitResponse) {
    ControlRequest sent = request;
    // A change outside a rollout has no fence, so only a deadline stops a delayed request.
    if (request instanceof ControlRequest.ApplySchemaChanges batch
        && batch.epoch() == 0
        && !batch.validateOnly()) {
      ControlResponse reading = call(server, new ControlRequest.GetClock(), timeout, awaitResponse);
      if (!(reading instanceof ControlResponse.Clock clock)) {
        return reading;
      }
      sent = batch.withDeadline(clock.nanos() + DIRECT_CHANGE_TIMEOUT.toNanos());
    }
    ControlResponse response = awaitResponse.apply(rpc.call(server, sent, timeout));
    if (response instanceof ControlResponse.Failed failed) {
      throw failed.error();
    }
    return response;
  }

  /** While {@code server} is silent, asks its peers, and redirects to one that is the leader. */
  private ControlResponse awaitOrRedirect(
      NodeName server, CompletableFuture<ControlResponse> pending) {
    CompletableFuture<ControlResponse> result = pending.copy();
    for (Duration delay = FIRST_SEARCH_DELAY;
        !Futures.awaitCompletion(result, delay);
        delay = Collections.min(List.of(delay.multipliedBy(2), MAX_SEARCH_DELAY))) {
      for (NodeName peer : NodeName.serversOf(server.shard())) {
        if (!peer.equals(server)) {
          rpc.call(peer, new ControlRequest.GetStatus(), STATUS_TIMEOUT)
              .thenAccept(response -> {
                if (response instanceof ControlResponse.Status status
                    && status.role() == ServerRole.PRIMARY) {
                  result.complete(new ControlResponse.NotLeader(status.term(), peer.member()));
                }
              });
        }
      }
    }
    return Futures.await(result);
  }
}
