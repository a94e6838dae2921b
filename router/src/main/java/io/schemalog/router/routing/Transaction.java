package io.schemalog.router.routing;

import io.schemalog.mysql.server.ResultPackets;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.ReadMode;
import io.schemalog.router.forwarding.PlacementRouter;
import io.schemalog.router.forwarding.RuleLease;
import io.schemalog.router.routing.shard.ServerLink;
import io.schemalog.router.routing.shard.ShardClient;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A client's transaction: one branch on each shard that it has used. Except in transaction mode
 * {@code multi}, it has one on stand-ins, and on MySQL all but one only read.
 */
public final class Transaction {
  /**
   * The part of a transaction on one shard. It lives on one connection, and on a stand-in in one
   * term.
   */
  public static final class Branch {
    public final ShardClient shard;
    public final ServerLink link;
    public final long id;
    private final int connectionNumber;
    private final long term;
    private final boolean endsWithTerm;
    private boolean isReleased;

    /** Whether the client has seen an outcome from it, after which it cannot start over. */
    public boolean established;

    /** Whether it has written or locked rows. */
    public boolean needsCommit;

    /** The encoded connection settings of its latest statement on MySQL. */
    public byte[] settings = ResultPackets.NO_BYTES;

    /** Whether it has run a write on MySQL. */
    public boolean hasWritten;

    /** Whether it has locked entries of a lookup table, which must outlast the other commits. */
    public boolean locksEntries;

    /** The sum over its statements. */
    public long affectedRows;

    private Branch(ShardClient shard, ServerLink link, long id, boolean endsWithTerm) {
      this.endsWithTerm = endsWithTerm;
      this.shard = shard;
      this.link = link;
      this.id = id;
      this.connectionNumber = link.getConnectionNumber();
      this.term = shard.getTerm();
      link.addBranches(1);
    }

    private void release() {
      link.addBranches(isReleased ? 0 : -1);
      isReleased = true;
    }

    public boolean isLost() {
      return link.getConnectionNumber() != connectionNumber
          || (endsWithTerm && shard.getTerm() != term);
    }

    public void rollBack() {
      release();
      if (link.getConnectionNumber() == connectionNumber) {
        link.send(new QueryRequest.Rollback(id));
      }
    }
  }

  private final LongSupplier idGenerator;
  private final ReadMode readMode;
  private final boolean isForwarded;
  private final Map<Integer, Branch> branches = new TreeMap<>();
  private final TableUses tableUses = new TableUses();
  private final UsedVersions usedVersions = new UsedVersions();
  private final Savepoints savepoints = new Savepoints();
  private boolean ended;

  /** Null until it has had a statement on MySQL. */
  public @Nullable PlacementRouter placement;

  /** That of the rules of its first statement on MySQL, which no later lease ends before. */
  public RuleLease lease = RuleLease.UNLIMITED;

  /** Whether it has taken the snapshots of the lookup tables. */
  public boolean hasLookupSnapshots;

  Transaction(LongSupplier idGenerator, ReadMode readMode, boolean isForwarded) {
    this.isForwarded = isForwarded;
    this.idGenerator = idGenerator;
    this.readMode = readMode;
  }

  public ReadMode getReadMode() {
    return readMode;
  }

  /** Returns whether it runs on MySQL. */
  public boolean isForwarded() {
    return isForwarded;
  }

  public Savepoints getSavepoints() {
    return savepoints;
  }

  /** Returns a shard on which it has written or locked rows, or -1. */
  public int findLockedShard() {
    for (Branch branch : branches.values()) {
      if (branch.needsCommit) {
        return branch.shard.getNumber();
      }
    }
    return -1;
  }

  /** Returns whether a branch has locked entries of a lookup table. */
  public boolean locksEntries() {
    return branches.values().stream().anyMatch(branch -> branch.locksEntries);
  }

  public boolean isEnded() {
    return ended;
  }

  public void rollBack() {
    end().forEach(Branch::rollBack);
  }

  /** Ends the transaction and returns its branches, for the caller to commit or roll back. */
  List<Branch> end() {
    List<Branch> open = List.copyOf(branches.values());
    open.forEach(Branch::release);
    branches.clear();
    ended = true;
    return open;
  }

  /** Rolls back the branches, and leaves the transaction open. */
  public void discardBranches() {
    branches.values().forEach(Branch::rollBack);
    branches.clear();
  }

  /** Returns the shards that have a branch. */
  public Set<Integer> getShards() {
    return branches.keySet();
  }

  public @Nullable Branch findBranch(int shard) {
    return branches.get(shard);
  }

  public Branch beginBranch(ShardClient shard, ServerLink link) {
    Branch branch = new Branch(shard, link, idGenerator.getAsLong(), !isForwarded);
    branches.put(shard.getNumber(), branch);
    return branch;
  }

  /** Rolls back the branch on {@code shard} unless it is established. */
  public void discardUnestablishedBranch(int shard) {
    Branch branch = branches.get(shard);
    if (branch != null && !branch.established) {
      branches.remove(shard);
      branch.rollBack();
    }
  }

  public TableUses getTableUses() {
    return tableUses;
  }

  public UsedVersions getUsedVersions() {
    return usedVersions;
  }

  /** Tells the primaries that the client did not get the rows of a locking read. */
  public void reportLostResult() {
    for (Branch branch : branches.values()) {
      if (!branch.isLost()) {
        branch.link.send(new QueryRequest.ResultLost(branch.id));
      }
    }
  }
}
