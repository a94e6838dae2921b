package io.schemalog.protocol.query;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.List;

/** Connections of the MySQL server {@code serverUuid}, by their {@code CONNECTION_ID()}. */
public record MysqlConnections(String serverUuid, List<Long> ids) {
  void encode(ByteWriter writer) {
    writer.writeString(serverUuid);
    writer.writeList(ids, (id, output) -> output.writeVarLong(id));
  }

  static MysqlConnections decode(ByteReader reader) {
    return new MysqlConnections(reader.readString(), reader.readList(ByteReader::readVarLong));
  }
}
