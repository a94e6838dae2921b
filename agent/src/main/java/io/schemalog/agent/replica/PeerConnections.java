package io.schemalog.agent.replica;

import io.schemalog.agent.fault.FaultHooks;
import io.schemalog.codec.ByteReader;
import io.schemalog.monitoring.OptimizerScheduler;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.transport.Backoff;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.protocol.transport.Connector;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.protocol.transport.HandshakeException;
import io.schemalog.replication.member.Member;
import io.schemalog.replication.member.MemberConfig;
import io.schemalog.replication.message.Envelope;
import io.schemalog.replication.message.PeerMessage.ClockReply;
import io.schemalog.replication.message.PeerMessage.ClockRequest;
import io.schemalog.replication.message.PeerMessage.ClockStepNotice;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The connections to the other two members. Owned by the event loop.
 *
 * <p>Either side dials when it has no connection, so a restarted or replaced member is reachable at
 * once, at any address. Replies follow the latest request's connection, so a pair uses only one and
 * its TCP acknowledgements travel with the data.
 */
final class PeerConnections {
  private static final Logger LOG = LoggerFactory.getLogger(PeerConnections.class);
  private static final Duration MIN_REDIAL_DELAY = Duration.ofMillis(50);
  private static final Duration MAX_REDIAL_DELAY = Duration.ofSeconds(1);
  private static final Duration CLOCK_CHECK_INTERVAL = Duration.ofMillis(100);
  private static final Duration CLOCK_SAMPLE_INTERVAL = Duration.ofSeconds(5);

  private final EventLoop loop;
  private final ShardClock clock;
  private final NodeName name;
  private final MemberConfig config;
  private final Member member;
  private final List<Peer> peers = new ArrayList<>();

  /** The peers whose handshake has compared the shard count. */
  private final Set<NodeName> agreeingPeers = new HashSet<>();

  private Runnable agreementListener = () -> {};
  private Connector connector;
  private boolean running;

  PeerConnections(
      EventLoop loop, NodeName name, MemberConfig config, Member member, ShardClock clock) {
    this.clock = clock;
    this.loop = loop;
    this.connector = loop;
    this.name = name;
    this.config = config;
    this.member = member;
    NodeName.serversOf(name.shard()).forEach(server -> peers.add(new Peer(server)));
  }

  void setAgreementListener(Runnable listener) {
    agreementListener = listener;
  }

  void start(Connector newConnector) {
    connector = newConnector;
    running = true;
    sampleClocksPeriodically();
    checkClockPeriodically();
    for (Peer peer : peers) {
      if (!peer.name.equals(name)) {
        peer.dialIfDisconnected();
      }
    }
  }

  /** Renews the samples in both directions, since the clocks need not step at the same instant. */
  void onClockStep() {
    requestClockSamples();
    peers.forEach(peer -> peer.send(member.createEnvelope(new ClockStepNotice())));
  }

  private void requestClockSamples() {
    peers.forEach(Peer::requestClockSample);
  }

  /** Notices a step of all clocks before an entry is stamped with the time before it. */
  private void checkClockPeriodically() {
    if (running) {
      var _ = clock.readMillis();
      loop.schedule(CLOCK_CHECK_INTERVAL, this::checkClockPeriodically);
    }
  }

  private void sampleClocksPeriodically() {
    if (running) {
      requestClockSamples();
      loop.schedule(CLOCK_SAMPLE_INTERVAL, this::sampleClocksPeriodically);
    }
  }

  void close() {
    running = false;
    peers.forEach(Peer::closeConnections);
  }

  ConnectionHandler<Envelope> createHandler() {
    return new Handler(null);
  }

  /** Clock samples keep every live pair talking, whatever their roles. */
  List<Long> listSilenceMillis() {
    return peers.stream()
        .map(peer -> TimeUnit.NANOSECONDS.toMillis(loop.nanoTime() - peer.receivedNanos))
        .toList();
  }

  /** Returns whether {@code leader} hears a member that this one does not. */
  boolean isCutOffFromFollower(int leader) {
    return leader >= 0
        && leader != name.member()
        && peers.get(leader).hearsThirdMember
        && !getThirdPeer(peers.get(leader)).isHeard();
  }

  private Peer getThirdPeer(Peer second) {
    return peers.get(NodeName.MEMBER_COUNT - name.member() - second.name.member());
  }

  List<Integer> listDisconnectedPeers() {
    return peers.stream()
        .filter(peer -> !peer.name.equals(name) && peer.connections.isEmpty())
        .map(peer -> peer.name.member())
        .toList();
  }

  void send(int peer, Envelope envelope) {
    peers.get(peer).send(envelope);
  }

  private final class Peer {
    private final NodeName name;

    /** Open connections on which the peer has identified itself. Messages leave on the last. */
    private final List<Connection<Envelope>> connections = new ArrayList<>();

    private final Backoff backoff = new Backoff(MIN_REDIAL_DELAY, MAX_REDIAL_DELAY);
    private int generation;
    private boolean dialing;
    private boolean awaitingAnswer;
    private boolean hearsThirdMember;
    private long requestNanos;
    private long receivedNanos = loop.nanoTime();

    Peer(NodeName name) {
      this.name = name;
    }

    void dialIfDisconnected() {
      if (running && !dialing && connections.isEmpty()) {
        dialing = true;
        connector.connect(name, ReplicaHost.PROTOCOL, new Handler(this));
      }
    }

    void send(Envelope envelope) {
      if (connections.isEmpty()) {
        return;
      }

      connections.getLast().send(envelope);
      if (!envelope.message().isRequest()) {
        return;
      }
      if (!awaitingAnswer) {
        awaitingAnswer = true;
        requestNanos = loop.nanoTime();
      } else if (loop.nanoTime() - requestNanos
          > TimeUnit.MILLISECONDS.toNanos(member.getAnswerTimeoutMillis())) {
        // After a partition, a new connection works sooner than TCP's next retransmission.
        OptimizerScheduler.pauseForFailover();
        closeConnections();
      }
    }

    boolean isHeard() {
      return !connections.isEmpty()
          && loop.nanoTime() - receivedNanos < CLOCK_SAMPLE_INTERVAL.toNanos() * 3 / 2;
    }

    void requestClockSample() {
      send(member.createEnvelope(new ClockRequest(clock.getMonotonicMillis())));
    }

    void receive(Connection<Envelope> connection, Envelope envelope, boolean first) {
      if (envelope.senderGeneration() < generation) {
        // The greeting on this or its next connection tells the sender that it is fenced.
        connection.close();
        return;
      }
      if (envelope.senderGeneration() > generation) {
        generation = envelope.senderGeneration();
        closeConnections();
      }
      receivedNanos = loop.nanoTime();
      boolean current = !connections.isEmpty() && connections.getLast().equals(connection);
      if (first || (!current && envelope.message().isRequest() && connections.remove(connection))) {
        connections.add(connection);
      }
      switch (envelope.message()) {
        case ClockRequest request ->
            send(
                member.createEnvelope(
                    new ClockReply(
                        request.requestMillis(),
                        System.currentTimeMillis(),
                        getThirdPeer(this).isHeard())));
        case ClockStepNotice _ -> requestClockSample();
        case ClockReply reply -> {
          hearsThirdMember = reply.hearsThirdMember();
          clock.addSample(name.member(), reply.requestMillis(), reply.wallClockMillis());
        }
        default -> {
          awaitingAnswer = false;
          member.receive(envelope);
        }
      }
      if (first) {
        // The reply precedes that to the member's probe, without which it cannot lead.
        requestClockSample();
        backoff.reset();
        member.onPeerConnected(name.member());
        if (agreeingPeers.add(name) && agreeingPeers.size() == peers.size() - 1) {
          agreementListener.run();
        }
      }
    }

    /** The peer's answers wait behind its large message, so that counts as one, and gets one. */
    void onPartialMessage() {
      awaitingAnswer = false;
      member.onPartialMessage(name.member());
    }

    void onClosed(Connection<Envelope> connection) {
      if (!connections.isEmpty() && connections.getLast().equals(connection)) {
        OptimizerScheduler.pauseForFailover();
        member.onPeerDisconnected(name.member());
      }
      connections.remove(connection);
      if (running && connections.isEmpty()) {
        loop.schedule(backoff.nextDelay(), this::dialIfDisconnected);
      }
    }

    void closeConnections() {
      connections.forEach(Connection::close);
      connections.clear();
      awaitingAnswer = false;
    }
  }

  private final class Handler implements ConnectionHandler<Envelope> {
    private final @Nullable Peer dialedPeer;
    private @Nullable Peer identifiedPeer;
    private boolean receivingLargeMessage;
    private long progressNanos;

    Handler(@Nullable Peer dialedPeer) {
      this.dialedPeer = dialedPeer;
    }

    @Override
    public void onOpen(Connection<Envelope> connection) {
      if (running) {
        connection.send(member.createHello());
      } else {
        connection.close();
      }
    }

    /** Reports progress once per ping interval, while one message takes longer than that. */
    @Override
    public boolean admitLargeMessage(int length, ByteReader prefix) {
      long nowNanos = loop.nanoTime();
      if (!receivingLargeMessage) {
        receivingLargeMessage = true;
        progressNanos = nowNanos;
      } else if (identifiedPeer != null
          && !FaultHooks.INSTANCE.dropsIncomingReplication()
          && nowNanos - progressNanos
              >= TimeUnit.MILLISECONDS.toNanos(config.settings().pingIntervalMillis())) {
        progressNanos = nowNanos;
        identifiedPeer.onPartialMessage();
      }
      return true;
    }

    @Override
    public void onMessage(Connection<Envelope> connection, Envelope envelope) {
      receivingLargeMessage = false;
      if (FaultHooks.INSTANCE.dropsIncomingReplication()) {
        return;
      }
      Peer peer = peers.get(envelope.sender());
      boolean first = identifiedPeer == null;
      if (!running) {
        connection.close();
      } else if (envelope.logId() != config.logId()
          || envelope.sender() == config.member()
          || !(first || peer.equals(identifiedPeer))) {
        LOG.warn(
            "{} refuses replication from {}, which is not its peer",
            name,
            connection.getPeerName());
        connection.close();
      } else {
        identifiedPeer = peer;
        if (first && dialedPeer != null) {
          dialedPeer.dialing = false;
        }
        peer.receive(connection, envelope, first);
      }
    }

    @Override
    public void onClose(Connection<Envelope> connection, @Nullable Throwable cause) {
      if (cause instanceof HandshakeException) {
        LOG.warn(
            "{} cannot replicate with {}: {}", name, connection.getPeerName(), cause.getMessage());
      }
      if (identifiedPeer != null) {
        identifiedPeer.onClosed(connection);
      } else if (dialedPeer != null) {
        dialedPeer.dialing = false;
        dialedPeer.onClosed(connection);
      }
    }
  }
}
