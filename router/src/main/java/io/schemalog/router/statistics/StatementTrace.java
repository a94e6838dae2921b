package io.schemalog.router.statistics;

import io.schemalog.catalog.SqlError;
import io.schemalog.mysql.server.ClientConnection;
import io.schemalog.protocol.statistics.Execution;
import io.schemalog.protocol.statistics.StatementReport;
import io.schemalog.router.usage.ClientLabel;
import io.schemalog.sql.parser.StatementDigest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Follows the statements of one connection, each from its arrival to its reply. For a statement
 * with a cached digest it only stores fields. Owned by the connection's event loop.
 */
public final class StatementTrace implements ShardObserver {
  /** Reads a statement's text as its session does. */
  public interface Digester {
    StatementDigest createDigest(byte[] sql, int offset, int length);
  }

  /** A connection, as reports name it. */
  record Client(long connectionId, String description) {}

  private static final StatementDigest PREPARED = StatementDigest.ofLabel("(prepared statement)");

  private final StatementRecorder recorder;
  private final ClientConnection connection;
  private final Digester digester;
  private @Nullable Client client;
  private boolean isRunning;
  private boolean isPrepare;
  private long startNanos;
  private int shard;
  private int errorNumber;
  private @Nullable StatementDigest digest;
  private @Nullable String table;

  /** That of the digest with its table. */
  private long id;

  // What the digest is made from, if there is none.
  private byte @Nullable [] sql;
  private int offset;
  private int length;
  private @Nullable List<String> tables;

  StatementTrace(StatementRecorder recorder, ClientConnection connection, Digester digester) {
    this.recorder = recorder;
    this.connection = connection;
    this.digester = digester;
  }

  /** Begins the execution of a prepared statement. */
  public void begin() {
    isRunning = true;
    isPrepare = false;
    startNanos = recorder.readClock();
    shard = Execution.NO_SHARD;
    errorNumber = 0;
    digest = null;
    table = null;
    tables = null;
  }

  /** Begins a text statement, whose bytes stay unchanged until its reply. */
  public void begin(byte[] text, int textOffset, int textLength) {
    begin();
    sql = text;
    offset = textOffset;
    length = textLength;
  }

  /** Begins a prepare, which is recorded only if it fails. */
  public void beginPrepare(byte[] text, int textOffset, int textLength) {
    begin(text, textOffset, textLength);
    isPrepare = true;
  }

  /** Spares reading the text. {@code templateTable} is null unless the digest is a template. */
  public void setDigest(StatementDigest cached, @Nullable String templateTable) {
    setDigest(cached.computeId(templateTable), cached, templateTable);
  }

  /** Also spares reading the table's name, which for a prepared statement is a cache miss. */
  public void setDigest(long knownId, StatementDigest cached, @Nullable String templateTable) {
    id = knownId;
    digest = cached;
    table = templateTable;
  }

  /** Gives the tables that a parser has found in a statement without a cached digest. */
  public void setTables(List<String> parsedTables) {
    tables = parsedTables;
  }

  @Override
  public void onShardChosen(int chosenShard) {
    shard = chosenShard;
  }

  @Override
  public void onPartFinished(int partShard, int partErrorNumber) {
    if (isRunning) {
      shard = Execution.NO_SHARD;
      long nowNanos = recorder.readClock();
      StatementDigest recorded = getDigest();
      recorder
          .getBatch()
          .addSample(
              id,
              recorded,
              table,
              nowNanos,
              Sample.pack(nowNanos - startNanos, partShard, partErrorNumber, /* isPart= */ true),
              null);
    }
  }

  /** Called for every error that the client gets, also outside a statement. */
  public void onErrorSent(int number) {
    errorNumber = number;
    if (!isRunning) {
      recorder.countError(number, List.of());
    } else if (number == SqlError.SYNTAX_ERROR.number()) {
      setDigest(StatementDigest.SYNTAX_ERROR, null);
      recorder.countError(number, List.of());
    } else {
      recorder.countError(number, getConcreteDigest().tables());
    }
  }

  /** Called after every reply. */
  public void onReplySent() {
    if (isRunning && (errorNumber != 0 || !isPrepare)) {
      long nowNanos = recorder.readClock();
      long nanos = nowNanos - startNanos;
      boolean isListed = errorNumber != 0 || nanos >= StatementReport.MIN_SLOW_MICROS * 1000;
      StatementDigest recorded = getDigest();
      recorder
          .getBatch()
          .addSample(
              id,
              recorded,
              table,
              nowNanos,
              Sample.pack(nanos, shard, errorNumber, /* isPart= */ false),
              isListed ? getClient() : null);
    }
    isRunning = false;
    sql = null;
  }

  public void close() {
    recorder.removeTrace(this);
  }

  boolean isRunning() {
    return isRunning;
  }

  long getStartNanos() {
    return startNanos;
  }

  int getShard() {
    return shard;
  }

  /** Returns the digest with its table. A statement that is not parsed yet may have an error. */
  StatementDigest getRunningDigest() {
    return digest != null || tables != null
        ? getConcreteDigest()
        : StatementDigest.ofLabel(sql == null ? PREPARED.text() : "(other statement)");
  }

  Client getClient() {
    if (client == null) {
      String address =
          ClientLabel.formatText(connection.getHostAddress(), connection.getAttributes());
      client =
          new Client(
              Integer.toUnsignedLong(connection.getId()), connection.getUser() + "@" + address);
    }
    return client;
  }

  private StatementDigest getConcreteDigest() {
    return table == null ? getDigest() : getDigest().forTable(table);
  }

  private StatementDigest getDigest() {
    if (digest == null) {
      digest = sql == null ? PREPARED : createDigest(sql);
      id = digest.id();
    }
    return digest;
  }

  private StatementDigest createDigest(byte[] text) {
    if (tables == null) {
      // Only a refusal leaves the tables of a statement unknown, and the digest's guess in place.
      StatementDigest created = digester.createDigest(text, offset, length);
      return errorNumber == 0 ? created.withTables(List.of()) : created;
    }
    return tables.isEmpty()
        ? recorder.getKeywordDigests().getDigest(text, offset, length, digester)
        : digester.createDigest(text, offset, length).withTables(tables);
  }
}
