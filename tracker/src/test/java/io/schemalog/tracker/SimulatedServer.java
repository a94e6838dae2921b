package io.schemalog.tracker;

import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ServerRole;
import io.schemalog.replication.LogEntry;
import io.schemalog.replication.ReplicatedLog;
import io.schemalog.replication.Role;
import io.schemalog.replication.StateMachine;
import io.schemalog.replication.member.Member;
import io.schemalog.replication.simulation.SimulatedProcess;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import java.util.function.Consumer;

/** A replicated history with its publisher. An entry is a prune floor and a change. */
class SimulatedServer implements StateMachine, PublisherHost {
  final SimulatedProcess process;
  final SimulatedTransport.Loop loop;
  final SchemaPublisher publisher;
  private final Member member;
  private final SavedHistory saved;
  private SchemaHistory history = SchemaHistory.empty(0);

  SimulatedServer(SimulatedProcess process, SimulatedTransport transport, SavedHistory saved) {
    this.process = process;
    this.member = process.member();
    this.saved = saved;
    NodeName node = NodeName.server(0, process.memberIndex());
    loop = transport.new Loop(node.toString(), process::execute);
    publisher = loop.startPublisher(node, this);
  }

  /** Returns the entry's index. */
  long propose(long pruneFloor, SchemaChange change) {
    ByteWriter payload = new ByteWriter();
    payload.writeVarLong(pruneFloor);
    change.encode(payload);
    return member.propose(payload.toByteArray());
  }

  @Override
  public boolean apply(LogEntry entry) {
    if (entry.payload().length > 0) {
      ByteReader payload = new ByteReader(entry.payload());
      long pruneFloor = payload.readVarLong();
      SchemaChange change = SchemaChange.decode(payload);
      LogPosition position = new LogPosition(0, entry.term(), entry.index());
      saved.record(change, position);
      install(history.apply(change, position).pruneThrough(pruneFloor));
    }
    return true;
  }

  @Override
  public void onRoleChanged(Role role, long term, int leader) {
    publisher.onRoleChanged();
  }

  @Override
  public Snapshot takeSnapshot() {
    SchemaHistory snapshot = history;
    return output -> {
      ByteWriter writer = new ByteWriter();
      snapshot.encode(writer);
      output.write(writer.toByteArray());
    };
  }

  @Override
  public Runnable readCheckpoint(long index, long term, InputStream input) throws IOException {
    SchemaHistory restored = SchemaHistory.decode(new ByteReader(input.readAllBytes()));
    return () -> install(restored);
  }

  @Override
  public void onFailure(Exception cause) {}

  @Override
  public SchemaHistory getHistory() {
    return history;
  }

  @Override
  public Optional<Boolean> containsPosition(LogPosition position) {
    long index = position.index();
    long term = member.reader().findTerm(index);
    if (term == ReplicatedLog.NO_TERM && index <= member.appliedIndex()) {
      term = process.getCommittedTerm(index);
    }
    return term == ReplicatedLog.NO_TERM ? Optional.empty() : Optional.of(term == position.term());
  }

  @Override
  public Heartbeat getHeartbeat() {
    return new Heartbeat(
        member.term(),
        ServerRole.valueOf(member.role().name()),
        member.appliedIndex(),
        history.schemaPosition().index(),
        member.lagMillis());
  }

  @Override
  public void confirmLeadership(Consumer<Boolean> callback) {
    member.confirmLeadership(callback::accept);
  }

  private void install(SchemaHistory next) {
    history = next;
    saved.checkMember(history);
    member.pruneThrough(history.oldestIndex());
    publisher.onSchemaChanged();
  }
}
