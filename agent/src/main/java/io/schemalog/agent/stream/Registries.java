package io.schemalog.agent.stream;

import io.schemalog.protocol.stream.ConnectorRequest;
import io.schemalog.protocol.stream.ConnectorResponse;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Executes the requests for a shard's registries. Called on a leader that has been confirmed. */
public interface Registries {
  /** {@code responder} gets null if another attempt, perhaps on another server, may succeed. */
  void handleRequest(
      ConnectorRequest.RegistryRequest request, Consumer<@Nullable ConnectorResponse> responder);
}
