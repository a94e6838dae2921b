package io.schemalog.protocol.datagram;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.Codec;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.protocol.transport.Protocol;

/** What a {@link DatagramConnection} sends over its reliable connection. */
sealed interface Frame<M> {
  /** The length of the tag that precedes the encoding of a {@link Message}'s content. */
  int TAG_BYTES = 1;

  record Message<M>(M content) implements Frame<M> {}

  /** An ordered message whose datagram has not been acknowledged; see {@link OrderedSender}. */
  record Repetition<M>(long number, byte[] content) implements Frame<M> {}

  /**
   * The client asks for datagrams.
   *
   * @param connectionId random; names the connection in the records of its path
   * @param loopId see {@link DatagramMultiplexer#loopId}
   * @param dialedPort differs from the server's own port if a proxy lies between them
   */
  record Offer<M>(long connectionId, long loopId, int dialedPort) implements Frame<M> {}

  /** The random id and key of a path; see {@link Association}. */
  record PathIdentity(long id, byte[] key) {}

  /**
   * A server that has a socket accepts the offer.
   *
   * @param port where the path's datagrams go on the server's host, or 0 for the dialed port
   */
  record Acceptance<M>(PathIdentity path, int port) implements Frame<M> {}

  /** The client's finding of whether datagrams arrive in both directions. */
  record PathState<M>(boolean usable) implements Frame<M> {}

  static <M> Protocol<Frame<M>> wrap(Protocol<M> protocol) {
    return new Protocol<>(protocol.service(), new FrameCodec<>(protocol.codec()));
  }

  record FrameCodec<M>(Codec<M> contentCodec) implements Codec<Frame<M>> {
    @Override
    public void encode(Frame<M> frame, ByteWriter writer) {
      switch (frame) {
        case Message<M> message -> {
          writer.writeByte(0);
          contentCodec.encode(message.content(), writer);
        }

        case Repetition<M> repetition -> {
          writer.writeByte(1);
          writer.writeVarLong(repetition.number());
          writer.writeBytes(repetition.content());
        }
        case Offer<M> offer -> {
          writer.writeByte(4);
          writer.writeLong(offer.connectionId());
          writer.writeLong(offer.loopId());
          writer.writeVarInt(offer.dialedPort());
        }
        case Acceptance<M> acceptance -> {
          writer.writeByte(5);
          writer.writeLong(acceptance.path().id());
          writer.writeBytes(acceptance.path().key());
          writer.writeVarInt(acceptance.port());
        }
        case PathState<M> state -> {
          writer.writeByte(3);
          writer.writeBoolean(state.usable());
        }
      }
    }

    @Override
    public Frame<M> decode(ByteReader reader) {
      int tag = reader.readByte();
      return switch (tag) {
        case 0 -> new Message<>(contentCodec.decode(reader));

        case 1 -> new Repetition<>(reader.readVarLong(), reader.readBytes());
        case 3 -> new PathState<>(reader.readBoolean());
        case 4 -> new Offer<>(reader.readLong(), reader.readLong(), reader.readVarInt());
        case 5 ->
            new Acceptance<>(
                new PathIdentity(reader.readLong(), reader.readBytes()), reader.readVarInt());
        default -> throw new MalformedDataException("unknown frame tag " + tag);
      };
    }
  }
}
