package io.schemalog.rollout.context;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.Values;
import io.schemalog.codec.ByteReader;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.CopyOptions;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;

/**
 * Gives a table that is created on some shards, as by a revert or a repair, the AUTO_INCREMENT
 * option of the shards that have it. Their rows may hold the lower values. A rollout that states an
 * option keeps it. Thread-safe.
 */
public final class KeyReservingCaller implements LeaderCaller {
  private static final Pattern CREATE = Pattern.compile("CREATE", Pattern.CASE_INSENSITIVE);
  private static final int MAX_CACHED_COUNT = 16_384;

  private record Creation(String changeId, String table) {}

  private final LeaderCaller delegate;
  private final ToLongFunction<String> reservedKeySource;

  /** A rollout asks once for all its shards. */
  private final Map<Creation, Long> reservedKeys = new ConcurrentHashMap<>();

  public KeyReservingCaller(LeaderCaller delegate, ToLongFunction<String> reservedKeySource) {
    this.delegate = delegate;
    this.reservedKeySource = reservedKeySource;
  }

  @Override
  public ControlResponse callLeader(int shard, ControlRequest request) {
    return delegate.callLeader(
        shard,
        request instanceof ControlRequest.ApplySchemaChanges batch
            ? new ControlRequest.ApplySchemaChanges(
                batch.epoch(),
                batch.validateOnly(),
                batch.requiresExactValues(),
                batch.encodedChanges().stream().map(this::reserveKeys).toList(),
                batch.deadlineNanos(),
                Map.of(),
                CopyOptions.DEFAULT)
            : request);
  }

  private byte[] reserveKeys(byte[] encodedChange) {
    ByteReader header = new ByteReader(encodedChange);
    String changeId = header.readString();
    // The DDL follows the id. Most changes need no decoding of their definitions.
    if (!CREATE.matcher(header.readString()).find()) {
      return encodedChange;
    }
    SchemaChange change = SchemaChange.decode(new ByteReader(encodedChange));
    return ControlRequest.ApplySchemaChanges.encodeChange(
        new SchemaChange(
            changeId,
            change.ddl(),
            change.rolloutId(),
            change.tables().stream()
                .map(table ->
                    table instanceof TableChange.Create create
                            && (change.rolloutId() == null || create.autoIncrementStart() == 0)
                        ? raiseOption(changeId, create)
                        : table)
                .toList()));
  }

  /** Returns the AUTO_INCREMENT column, unless it is the sharding column. */
  public static Optional<Column> findSharedColumn(TableChange.Create create) {
    return create.definition().columns().stream()
        .filter(Column::autoIncrement)
        .findFirst()
        .filter(column -> column.id() != create.definition().getShardingColumn().id());
  }

  private TableChange raiseOption(String changeId, TableChange.Create create) {
    TableDefinition definition = create.definition();
    Column column = findSharedColumn(create).orElse(null);
    if (column == null) {
      return create;
    }
    Creation creation = new Creation(changeId, create.name());
    Long reservedKey = reservedKeys.get(creation);
    if (reservedKey == null) {
      reservedKey = reservedKeySource.applyAsLong(create.name());
      if (reservedKeys.size() >= MAX_CACHED_COUNT) {
        reservedKeys.clear();
      }
      reservedKeys.put(creation, reservedKey);
    }
    boolean fitsColumn =
        Long.SIZE - Long.numberOfLeadingZeros(reservedKey) <= column.type().magnitudeBitCount();
    return reservedKey == 0 || !fitsColumn
        ? create
        : new TableChange.Create(
            create.name(),
            create.expectedIndex(),
            definition,
            Values.maxUnsigned(create.autoIncrementStart(), reservedKey + 1));
  }
}
