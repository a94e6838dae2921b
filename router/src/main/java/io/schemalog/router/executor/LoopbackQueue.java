package io.schemalog.router.executor;

import static java.util.Objects.requireNonNull;

import io.schemalog.protocol.query.QueryMessage;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.protocol.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Connections within one event loop. Their messages are not encoded, and one task delivers all that
 * are ready. Owned by that loop.
 */
final class LoopbackQueue {
  private final EventLoop loop;
  private final Queue<End> receivers = new ArrayDeque<>();
  private final Queue<QueryMessage> messages = new ArrayDeque<>();
  private final Runnable deliveryTask = this::deliverMessages;
  private boolean isDeliveryScheduled;

  LoopbackQueue(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns the end of {@code client}. Both handlers are opened in a later task. */
  Connection<QueryMessage> connect(
      ConnectionHandler<QueryMessage> client, ConnectionHandler<QueryMessage> server) {
    End clientEnd = new End(client);
    End serverEnd = new End(server);
    clientEnd.peer = serverEnd;
    serverEnd.peer = clientEnd;
    loop.execute(() -> {
      server.onOpen(serverEnd);
      client.onOpen(clientEnd);
    });
    return clientEnd;
  }

  private void scheduleDelivery() {
    if (!isDeliveryScheduled) {
      isDeliveryScheduled = true;
      loop.execute(deliveryTask);
    }
  }

  private void deliverMessages() {
    isDeliveryScheduled = false;
    // Messages that these cause wait for a later task, so that the loop also polls its sockets.
    for (int count = receivers.size(); count > 0; count--) {
      End receiver = receivers.remove();
      QueryMessage message = messages.remove();
      boolean isHandled = false;
      try {
        if (!receiver.isClosed) {
          receiver.handler.onMessage(receiver, message);
        }
        isHandled = true;
      } finally {
        if (!isHandled) {
          receiver.close();
          scheduleDelivery();
        }
      }
    }
  }

  private final class End implements Connection<QueryMessage> {
    final ConnectionHandler<QueryMessage> handler;
    @Nullable End peer;
    boolean isClosed;

    End(ConnectionHandler<QueryMessage> handler) {
      this.handler = handler;
    }

    @Override
    public void send(QueryMessage message) {
      receivers.add(requireNonNull(peer));
      messages.add(message);
      scheduleDelivery();
    }

    /** Admission and each reply's credit bound the queue. */
    @Override
    public boolean isWritable() {
      return !isClosed;
    }

    @Override
    public void setReading(boolean reading) {}

    @Override
    public void close() {
      if (!isClosed) {
        isClosed = true;
        loop.execute(() -> handler.onClose(this, null));
        requireNonNull(peer).close();
      }
    }

    @Override
    public String getPeerName() {
      return "this router";
    }
  }
}
