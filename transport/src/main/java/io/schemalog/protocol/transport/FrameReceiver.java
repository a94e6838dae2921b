package io.schemalog.protocol.transport;

import io.schemalog.codec.ByteReader;
import org.jspecify.annotations.Nullable;

/** One phase of a channel: a handshake, then the open connection. */
interface FrameReceiver {
  /** Called when the socket is connected. */
  default void onConnected() {}

  /** See {@link ConnectionHandler#admitLargeMessage}. */
  default boolean admitLargeFrame(int length, ByteReader prefix) {
    return true;
  }

  /** Handles one frame, and returns the receiver of the next. */
  FrameReceiver onFrame(ByteReader frame);

  default void onWritabilityChanged() {}

  void onClosed(@Nullable Throwable cause);
}
