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

  /** The client proposes datagrams under a random id and key; see {@link Association}. */
  record Offer<M>(long associationId, byte[] key) implements Frame<M> {}

  /** A server that has a socket accepts the offer. */
  record Acceptance<M>() implements Frame<M> {}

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

        case Offer<M> offer -> {
          writer.writeByte(4);
          writer.writeLong(offer.associationId());
          writer.writeBytes(offer.key());
        }
        case Acceptance<M> _ -> writer.writeByte(5);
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

        case 3 -> new PathState<>(reader.readBoolean());
        case 4 -> new Offer<>(reader.readLong(), reader.readBytes());
        case 5 -> new Acceptance<>();
        default -> throw new MalformedDataException("unknown frame tag " + tag);
      };
    }
  }
}
