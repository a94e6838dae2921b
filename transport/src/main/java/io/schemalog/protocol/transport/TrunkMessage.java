package io.schemalog.protocol.transport;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.Codec;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.NodeName;
import java.util.List;

/** What a {@link Trunk} carries. */
sealed interface TrunkMessage {
  Codec<TrunkMessage> CODEC =
      new Codec<>() {
        @Override
        public void encode(TrunkMessage message, ByteWriter writer) {
          writer.writeBoolean(message instanceof Batch);
          if (message instanceof Batch batch) {
            writer.writeVarLong(batch.receivedBatchCount());
            writer.writeList(batch.frames(), Frame::encode);
          } else {
            writer.writeList(((Greeting) message).nodes(), Listener::encode);
          }
        }

        @Override
        public TrunkMessage decode(ByteReader reader) {
          return reader.readBoolean()
              ? new Batch(reader.readVarLong(), reader.readList(Frame::decode))
              : new Greeting(reader.readList(Listener::decode));
        }
      };

  /** The accepting process's first message: the nodes that it hosts, whether they run or not. */
  record Greeting(List<Listener> nodes) implements TrunkMessage {}

  /** Frames in the order in which they were sent, and the count of batches received so far. */
  record Batch(long receivedBatchCount, List<Frame> frames) implements TrunkMessage {}

  /** A hosted node and the address at which the process listens for it. */
  record Listener(NodeName name, Address address) {
    void encode(ByteWriter writer) {
      writer.writeString(name.toString());
      writer.writeString(address.toString());
    }

    static Listener decode(ByteReader reader) {
      return new Listener(NodeName.parse(reader.readString()), Address.parse(reader.readString()));
    }
  }

  /** The steps of a {@link LogicalConnection}. */
  enum FrameType {
    /** From the client; the payload is its name. */
    OPEN,
    /** From the server, once it has created the handler. */
    ACCEPT,
    /** From the client, which has not given up meanwhile. Only now is the handler called. */
    CONFIRM,
    /** A whole message. */
    MESSAGE,
    /** A part of a large message, whose length is the argument. */
    FRAGMENT,
    /** Lets the peer send as many more bytes as the argument says. */
    CREDIT,
    /** The last frame of either side, also in answer to {@link #OPEN}. */
    CLOSE
  }

  /**
   * One step of one logical connection. Immutable, so that threads can pass it on.
   *
   * @param nodeIndex the server's index in the {@link Greeting}
   * @param connectionId chosen by the client, and never reused on the trunk
   */
  record Frame(int nodeIndex, long connectionId, FrameType type, int argument, byte[] payload) {
    static final byte[] NO_PAYLOAD = {};

    private static final int OVERHEAD_BYTES = 64;
    private static final FrameType[] TYPES = FrameType.values();

    /** Returns about the memory that a queued frame occupies. Flow control counts this. */
    static int computeCost(int payloadBytes) {
      return payloadBytes + OVERHEAD_BYTES;
    }

    void encode(ByteWriter writer) {
      writer.writeVarInt(nodeIndex);
      writer.writeVarLong(connectionId);
      writer.writeByte(type.ordinal());
      writer.writeVarInt(argument);
      writer.writeBytes(payload);
    }

    static Frame decode(ByteReader reader) {
      int nodeIndex = reader.readVarInt();
      long connectionId = reader.readVarLong();
      int type = reader.readByte();
      if (type < 0 || type >= TYPES.length) {
        throw new MalformedDataException("unknown frame type " + type);
      }
      return new Frame(
          nodeIndex, connectionId, TYPES[type], reader.readVarInt(), reader.readBytes());
    }
  }
}
