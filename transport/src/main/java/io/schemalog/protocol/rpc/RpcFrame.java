package io.schemalog.protocol.rpc;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.Codec;

/** A request or a response, still encoded, with the id that pairs them. */
public record RpcFrame(long callId, byte[] body) {
  static final Codec<RpcFrame> CODEC =
      new Codec<>() {
        @Override
        public void encode(RpcFrame frame, ByteWriter writer) {
          writer.writeVarLong(frame.callId());
          writer.writeBytes(frame.body());
        }

        @Override
        public RpcFrame decode(ByteReader reader) {
          return new RpcFrame(reader.readVarLong(), reader.readBytes());
        }
      };
}
