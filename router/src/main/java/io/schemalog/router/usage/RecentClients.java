package io.schemalog.router.usage;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.admin.ClientUsage;
import java.util.List;
import java.util.function.ToIntFunction;

/** The clients that used something most recently, each with the time of its last use. */
final class RecentClients {
  static final int CAPACITY = 8;

  /** This object and its two arrays. */
  static final int SIZE_BYTES = 176;

  private final ClientLabel[] clients = new ClientLabel[CAPACITY];
  private final long[] timesMillis = new long[CAPACITY];
  private int clientCount;

  /** The latest use by a client that was displaced, or 0. */
  private long displacedMillis;

  @SuppressWarnings("ReferenceEquality")
  void recordUse(ClientLabel client, long timeMillis, UsageMemory memory) {
    int oldestIndex = 0;
    for (int index = 0; index < clientCount; index++) {
      if (clients[index] == client) {
        timesMillis[index] = Math.max(timesMillis[index], timeMillis);
        return;
      }
      oldestIndex = timesMillis[index] < timesMillis[oldestIndex] ? index : oldestIndex;
    }
    if (clientCount < CAPACITY) {
      oldestIndex = clientCount++;
    } else {
      displacedMillis = Math.max(displacedMillis, Math.min(timeMillis, timesMillis[oldestIndex]));
      if (timeMillis < timesMillis[oldestIndex]) {
        return;
      }
      memory.releaseLabel(clients[oldestIndex]);
    }
    memory.retainLabel(client);
    clients[oldestIndex] = client;
    timesMillis[oldestIndex] = timeMillis;
  }

  void mergeInto(RecentClients target, UsageMemory memory) {
    target.displacedMillis = Math.max(target.displacedMillis, displacedMillis);
    for (int index = 0; index < clientCount; index++) {
      target.recordUse(clients[index], timesMillis[index], memory);
    }
  }

  void releaseLabels(UsageMemory memory) {
    for (int index = 0; index < clientCount; index++) {
      memory.releaseLabel(clients[index]);
    }
  }

  void encode(ByteWriter writer, ToIntFunction<ClientLabel> labelOrdinals) {
    writer.writeVarLong(displacedMillis);
    writer.writeVarInt(clientCount);
    for (int index = 0; index < clientCount; index++) {
      writer.writeVarInt(labelOrdinals.applyAsInt(clients[index]));
      writer.writeVarLong(timesMillis[index]);
    }
  }

  /** Adds the uses that {@link #encode} wrote. */
  void merge(ByteReader reader, List<ClientLabel> labels, UsageMemory memory) {
    displacedMillis = Math.max(displacedMillis, reader.readVarLong());
    for (int count = reader.readLength(); count > 0; count--) {
      recordUse(labels.get(reader.readVarInt()), reader.readVarLong(), memory);
    }
  }

  void addUsages(boolean isImplicit, List<ClientUsage> usages) {
    for (int index = 0; index < clientCount; index++) {
      usages.add(new ClientUsage(clients[index].text, timesMillis[index], isImplicit));
    }
    if (displacedMillis != 0) {
      usages.add(new ClientUsage(ClientUsage.OTHER_CLIENTS, displacedMillis, isImplicit));
    }
  }
}
