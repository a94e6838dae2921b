package io.schemalog.protocol.cluster;

/** Thrown when the cluster directory is missing a file, or a file in it is invalid. */
public final class ClusterConfigException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public ClusterConfigException(String message) {
    super(message);
  }

  public ClusterConfigException(String message, Throwable cause) {
    super(message, cause);
  }
}
