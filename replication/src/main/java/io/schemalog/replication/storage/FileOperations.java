package io.schemalog.replication.storage;

/** Keeps file operations that sync away from the event loop, which other members may share. */
public interface FileOperations {
  /** For a log that has a thread of its own. */
  FileOperations INLINE =
      (operation, continuation) -> {
        operation.run();
        continuation.run();
      };

  /**
   * Runs {@code operation} after all earlier ones, and then {@code continuation} on the event loop.
   * Until then the member handles no input and takes no step, so nothing that it sends can depend
   * on a change that is not yet durable.
   */
  void submit(Runnable operation, Runnable continuation);

  default void submit(Runnable operation) {
    submit(operation, () -> {});
  }
}
