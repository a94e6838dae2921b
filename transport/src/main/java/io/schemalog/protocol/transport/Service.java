package io.schemalog.protocol.transport;

import io.schemalog.protocol.cluster.Credential;
import java.util.Set;

/** What a connection is for. Each has its own connections, so bulk data never delays a query. */
public enum Service {
  REPLICATION(Credential.NODE),

  QUERY(Credential.NODE),
  TRACKER(Credential.NODE, Credential.ADMIN),
  STREAM(Credential.STREAM, Credential.ADMIN),
  CONTROL(Credential.NODE, Credential.ADMIN),
  ROLLOUT(Credential.NODE, Credential.ADMIN),

  /** Offered by a packed process at the address of each of its servers, running or not. */
  PROCESS(Credential.NODE, Credential.ADMIN),
  /** Sends the node's configuration to a peer that has an earlier version. */
  CONFIGURATION(Credential.NODE, Credential.ADMIN, Credential.STREAM),
  BACKUP(Credential.ADMIN),
  /** Offered by every server; see {@link Tunnel}. */
  TUNNEL(Credential.NODE);

  @SuppressWarnings("ImmutableEnumChecker") // Set.of is immutable.
  private final Set<Credential> credentials;

  Service(Credential... credentials) {
    this.credentials = Set.of(credentials);
  }

  boolean accepts(Credential credential) {
    return credentials.contains(credential);
  }
}
