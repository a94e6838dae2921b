package io.schemalog.agent.control;

import io.schemalog.agent.state.SystemRecords;
import io.schemalog.agent.stream.Registries;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.RecordUpdate;
import io.schemalog.protocol.control.SystemRecord;
import io.schemalog.protocol.rpc.RpcProtocol;
import io.schemalog.protocol.stream.ConnectorRequest.ReadRegistry;
import io.schemalog.protocol.stream.ConnectorRequest.RegistryRequest;
import io.schemalog.protocol.stream.ConnectorRequest.WriteRegistry;
import io.schemalog.protocol.stream.ConnectorResponse;
import io.schemalog.protocol.stream.RegistryEntry;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stores registries as system records. The stream credential reaches no other record, since every
 * key gets one of two prefixes here. Owned by the event loop.
 */
public final class RegistryService implements Registries {
  private static final String HEADER_PREFIX = "registry-header/";
  private static final String RECORD_PREFIX = "registry/";
  private static final int MAX_NAME_LENGTH = 512;

  /** A tree node, the record, and the headers of its key and value. */
  private static final int RECORD_OVERHEAD_BYTES = 160;

  /** Each write reads the headers of all. */
  private static final int MAX_REGISTRY_COUNT = 1024;

  /** The record that guards a registry's writes. Its version is that of the registry. */
  private record Header(long version, long writeId, long sizeBytes) {
    static Header parse(@Nullable SystemRecord record) {
      if (record == null) {
        return new Header(SystemRecord.ABSENT, 0, 0);
      }
      ByteReader reader = new ByteReader(record.value());
      return new Header(record.version(), reader.readLong(), reader.readVarLong());
    }

    byte[] toBytes() {
      ByteWriter writer = new ByteWriter();
      writer.writeLong(writeId);
      writer.writeVarLong(sizeBytes);
      return writer.toByteArray();
    }
  }

  private final Supplier<SystemRecords> records;
  private final RpcProtocol.Handler<ControlRequest, ControlResponse> control;
  private final long maxBytes;

  /** By how much the writes in flight enlarge the registries. */
  private long pendingBytes;

  /** {@code maxBytes} limits the heap of all the shard's registries together. */
  public RegistryService(
      Supplier<SystemRecords> records,
      RpcProtocol.Handler<ControlRequest, ControlResponse> control,
      long maxBytes) {
    this.records = records;
    this.control = control;
    this.maxBytes = maxBytes;
  }

  @Override
  public void handleRequest(
      RegistryRequest request, Consumer<@Nullable ConnectorResponse> responder) {
    if (request.registry().length() > MAX_NAME_LENGTH || request.registry().contains("\0")) {
      responder.accept(
          new ConnectorResponse.Refused(
              "a registry's name has at most " + MAX_NAME_LENGTH + " characters, and no NUL"));
      return;
    }
    switch (request) {
      case ReadRegistry read -> responder.accept(readPage(read));
      case WriteRegistry write -> writeRecords(write, responder);
    }
  }

  private ConnectorResponse readPage(ReadRegistry read) {
    long version = readHeader(read).version();
    List<RegistryEntry> page = new ArrayList<>();
    if (version <= read.afterVersion()) {
      return new ConnectorResponse.RegistryPage(version, page, true);
    }
    String prefix = getRecordPrefix(read);
    String afterKey = prefix + read.afterKey();
    Iterator<SystemRecord> remaining =
        records.get().findByPrefix(prefix).stream()
            .dropWhile(record -> record.key().compareTo(afterKey) <= 0)
            .iterator();
    for (long bytes = 0; bytes < ConnectorResponse.PAGE_BYTES && remaining.hasNext(); ) {
      SystemRecord record = remaining.next();
      if (record.version() > read.afterVersion()) {
        String key = record.key().substring(prefix.length());
        page.add(new RegistryEntry(key, record.value()));
        bytes += key.length() + record.value().length;
      }
    }
    return new ConnectorResponse.RegistryPage(version, page, !remaining.hasNext());
  }

  private void writeRecords(WriteRegistry write, Consumer<@Nullable ConnectorResponse> responder) {
    Header header = readHeader(write);
    if (header.version() != write.expectedVersion()) {
      responder.accept(describeOutcome(write));
      return;
    }
    String headerKey = HEADER_PREFIX + write.registry();
    long headerBytes = estimateBytes(headerKey, new byte[0]);
    long growth = header.version() == SystemRecord.ABSENT ? headerBytes : 0;
    List<RecordUpdate> updates = new ArrayList<>();
    Set<String> keys = new HashSet<>();
    for (RegistryEntry update : write.updates()) {
      String key = getRecordPrefix(write) + update.key();
      if (update.key().isEmpty() || !keys.add(key)) {
        responder.accept(new ConnectorResponse.Refused("a write has an empty or repeated key"));
        return;
      }
      SystemRecord previous = records.get().find(key);
      growth += estimateBytes(key, update.value());
      growth -= estimateBytes(key, previous == null ? null : previous.value());
      updates.add(new RecordUpdate(key, update.value()));
    }
    String refusal = growth > 0 ? findRefusal(header, growth) : null;
    if (refusal != null) {
      responder.accept(new ConnectorResponse.Refused(refusal));
      return;
    }
    long reservedBytes = Math.max(0, growth);
    pendingBytes += reservedBytes;
    Header next = new Header(header.version(), write.writeId(), header.sizeBytes() + growth);
    boolean isDeleted = write.deletesIfEmpty() && next.sizeBytes() == headerBytes;
    control.handleRequest(
        new ControlRequest.WriteRecords(
            new ControlRequest.WriteRecord(
                headerKey, header.version(), isDeleted ? null : next.toBytes()),
            updates),
        response -> {
          pendingBytes -= reservedBytes;
          responder.accept(
              switch (response) {
                case ControlResponse.RecordWritten(long index) ->
                    new ConnectorResponse.Written(index);
                case ControlResponse.RecordConflict _ -> describeOutcome(write);
                case ControlResponse.Failed failed ->
                    new ConnectorResponse.Refused(String.valueOf(failed.error().getMessage()));
                default -> null;
              });
        });
  }

  private @Nullable String findRefusal(Header header, long growth) {
    List<SystemRecord> headers = records.get().findByPrefix(HEADER_PREFIX);
    if (header.version() == SystemRecord.ABSENT && headers.size() >= MAX_REGISTRY_COUNT) {
      return "the shard has its limit of " + MAX_REGISTRY_COUNT + " registries";
    }
    long usedBytes = headers.stream().mapToLong(record -> Header.parse(record).sizeBytes()).sum();
    return usedBytes + pendingBytes + growth <= maxBytes
        ? null
        : "the shard's registries would exceed %d bytes, an eighth of its server's heap; this one has %d of their %d bytes"
            .formatted(maxBytes, header.sizeBytes(), usedBytes);
  }

  /** An earlier attempt of {@code write} may be what has changed the version. */
  private ConnectorResponse describeOutcome(WriteRegistry write) {
    Header header = readHeader(write);
    return header.version() != SystemRecord.ABSENT && header.writeId() == write.writeId()
        ? new ConnectorResponse.Written(header.version())
        : new ConnectorResponse.Conflict();
  }

  private Header readHeader(RegistryRequest request) {
    return Header.parse(records.get().find(HEADER_PREFIX + request.registry()));
  }

  private static String getRecordPrefix(RegistryRequest request) {
    return RECORD_PREFIX + request.registry() + "\0";
  }

  private static long estimateBytes(String key, byte @Nullable [] value) {
    return value == null ? 0 : RECORD_OVERHEAD_BYTES + 2L * key.length() + value.length;
  }
}
