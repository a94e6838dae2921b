package io.schemalog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.query.QueryMessage;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;
import java.util.List;
import org.junit.jupiter.api.Test;

final class DatagramDecodingTest {
  /** The messages of one datagram follow each other without lengths. */
  @Test
  void readEndsBeforeTheNextMessage() {
    ServerFixture server = ServerFixture.startPrimary("CREATE TABLE item (id INT PRIMARY KEY)");
    QueryRequest.Execute read = new RouterFixture(server).plan("SELECT id FROM item WHERE id = 1");
    List<QueryMessage> messages =
        List.of(
            read,
            new QueryRequest.Relay(1, 0, read),
            new QueryRequest.Witnessed(1, 1, read),
            new QueryResponse.Rows(1, 1, 0, new byte[0]),
            read);
    ByteWriter datagram = new ByteWriter();
    for (QueryMessage message : messages) {
      byte[] bytes = QueryMessage.CODEC.toBytes(message);
      datagram.writeRaw(bytes, 0, bytes.length);
    }

    ByteReader reader = new ByteReader(datagram.toByteArray());
    for (QueryMessage message : messages) {
      assertThat(QueryMessage.CODEC.toBytes(QueryMessage.CODEC.decode(reader)))
          .isEqualTo(QueryMessage.CODEC.toBytes(message));
    }
  }
}
