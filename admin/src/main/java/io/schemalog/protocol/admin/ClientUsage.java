package io.schemalog.protocol.admin;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * When one client last used a {@link UsageSubject}.
 *
 * @param client its address and connection attributes, or {@link #OTHER_CLIENTS}
 * @param isImplicit whether it used the column through {@code SELECT *} or an INSERT without a
 *     column list, rather than by name
 */
public record ClientUsage(String client, long timeMillis, boolean isImplicit) {
  /** Stands for the clients that more recent ones have displaced. */
  public static final String OTHER_CLIENTS = "other clients";

  /** Returns each client's latest use by name and its latest implicit one, newest first. */
  public static List<ClientUsage> keepLatest(List<ClientUsage> usages) {
    Set<Map.Entry<String, Boolean>> seen = new HashSet<>();
    List<ClientUsage> latest = new ArrayList<>();
    for (ClientUsage usage :
        usages.stream()
            .sorted(Comparator.comparingLong(ClientUsage::timeMillis).reversed())
            .toList()) {
      if (seen.add(Map.entry(usage.client, usage.isImplicit))) {
        latest.add(usage);
      }
    }
    return latest;
  }

  void encode(ByteWriter writer) {
    writer.writeString(client);
    writer.writeVarLong(timeMillis);
    writer.writeBoolean(isImplicit);
  }

  static ClientUsage decode(ByteReader reader) {
    return new ClientUsage(reader.readString(), reader.readVarLong(), reader.readBoolean());
  }
}
