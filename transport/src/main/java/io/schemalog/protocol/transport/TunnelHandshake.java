package io.schemalog.protocol.transport;

import io.netty.channel.Channel;
import io.schemalog.codec.ByteReader;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The connecting side of a {@link Tunnel}: a handshake with each of its two servers. */
final class TunnelHandshake implements FrameReceiver {
  private enum Phase {
    GATEWAY,
    CONNECTING,
    TARGET
  }

  private final Channel channel;
  private final ClientHandshake gateway;
  private final int targetMember;
  private final ClientHandshake target;
  private Phase phase = Phase.GATEWAY;

  TunnelHandshake(
      Channel channel, ClientHandshake gateway, int targetMember, ClientHandshake target) {
    this.channel = channel;
    this.gateway = gateway;
    this.targetMember = targetMember;
    this.target = target;
  }

  @Override
  public void onConnected() {
    gateway.onConnected();
  }

  @Override
  public FrameReceiver onFrame(ByteReader frame) {
    switch (phase) {
      case GATEWAY -> {
        gateway.answerChallenge(frame);
        Hello.sendFrame(channel, writer -> Tunnel.PROTOCOL.codec().encode(targetMember, writer));
        phase = Phase.CONNECTING;
      }
      case CONNECTING -> {
        target.onConnected();
        phase = Phase.TARGET;
      }
      case TARGET -> {
        return target.onFrame(frame);
      }
    }
    return this;
  }

  @Override
  public void onClosed(@Nullable Throwable cause) {
    // A gateway's refusal must not tell the caller that the target refuses it.
    target.onClosed(phase == Phase.TARGET ? cause : new IOException("no tunnel was opened", cause));
  }
}
