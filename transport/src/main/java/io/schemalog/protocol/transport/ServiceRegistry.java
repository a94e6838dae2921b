package io.schemalog.protocol.transport;

import java.util.EnumMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The services that a node offers. Filled before {@link NettyEventLoop#listen}. */
public final class ServiceRegistry {
  record Binding<M>(Protocol<M> protocol, Supplier<? extends ConnectionHandler<M>> handlers) {}

  private final Map<Service, Binding<?>> bindings = new EnumMap<>(Service.class);

  /**
   * Offers a service. {@code handlers} is called once for each connection, before the client learns
   * that it may send, so a client's successive connections get their handlers in order even if the
   * network delays the end of a handshake. A handler whose client fails to authenticate is never
   * called.
   */
  public <M> ServiceRegistry add(
      Protocol<M> protocol, Supplier<? extends ConnectionHandler<M>> handlers) {
    if (bindings.putIfAbsent(protocol.service(), new Binding<>(protocol, handlers)) != null) {
      throw new IllegalArgumentException(protocol.service() + " is already registered");
    }
    return this;
  }

  @Nullable Binding<?> find(Service service) {
    return bindings.get(service);
  }
}
