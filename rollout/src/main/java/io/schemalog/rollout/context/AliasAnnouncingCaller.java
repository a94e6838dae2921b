package io.schemalog.rollout.context;

import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.TableChange;
import io.schemalog.codec.ByteReader;
import io.schemalog.protocol.admin.RouterRequest;
import io.schemalog.protocol.control.ChangeOutcome;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import java.util.List;
import java.util.function.Consumer;

/**
 * Returns from a change that leaves a table with aliases only once the routers have it. MySQL does
 * not know them, so a router whose view lacked one would fail after the column's rename.
 *
 * @param announcer sends a request to all routers, and waits briefly for their responses
 */
public record AliasAnnouncingCaller(
    LeaderCaller delegate, Consumer<RouterRequest.CatchUp> announcer) implements LeaderCaller {
  @Override
  public ControlResponse callLeader(int shard, ControlRequest request) {
    ControlResponse response = delegate.callLeader(shard, request);
    if (request instanceof ControlRequest.ApplySchemaChanges batch
        && response instanceof ControlResponse.ChangeOutcomes(List<ChangeOutcome> outcomes)) {
      for (int index = Math.min(outcomes.size(), batch.encodedChanges().size()) - 1;
          index >= 0;
          index--) {
        if (outcomes.get(index) instanceof ChangeOutcome.Saved saved
            && hasAliases(batch.encodedChanges().get(index))) {
          announcer.accept(new RouterRequest.CatchUp(shard, saved.position().index()));
          break;
        }
      }
    }
    return response;
  }

  private static boolean hasAliases(byte[] encodedChange) {
    return SchemaChange.decode(new ByteReader(encodedChange)).tables().stream()
        .anyMatch(
            table -> table instanceof TableChange.Alter alter && alter.definition().hasAliases());
  }
}
