package io.schemalog.protocol.admin;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.Codec;
import io.schemalog.protocol.rpc.RpcProtocol;
import io.schemalog.protocol.transport.Service;
import java.util.Optional;

/**
 * Asks a packed process to start or stop the server at whose address it is called. The response is
 * the reason for a failure, or empty once the server is in the requested state.
 *
 * @param processId the process that the caller means; any other refuses
 */
public record ProcessRequest(Action action, long processId) {
  /** What to do with the server. */
  public enum Action {
    START,

    /** Hands the leader's role over first, as SIGTERM does. */
    STOP,

    /** Stops at once, as SIGKILL does. */
    ABORT
  }

  public static final RpcProtocol<ProcessRequest, Optional<String>> PROTOCOL =
      new RpcProtocol<>(
          Service.PROCESS,
          new Codec<>() {
            @Override
            public void encode(ProcessRequest request, ByteWriter writer) {
              writer.writeString(request.action.name());
              writer.writeLong(request.processId);
            }

            @Override
            public ProcessRequest decode(ByteReader reader) {
              return new ProcessRequest(Action.valueOf(reader.readString()), reader.readLong());
            }
          },
          new Codec<>() {
            @Override
            public void encode(Optional<String> problem, ByteWriter writer) {
              writer.writeNullableString(problem.orElse(null));
            }

            @Override
            public Optional<String> decode(ByteReader reader) {
              return Optional.ofNullable(reader.readNullableString());
            }
          });
}
