package io.schemalog.client;

/**
 * Receives the response to one statement on the connection's event loop: any number of rows, then
 * exactly one of the other calls.
 */
public interface ResponseHandler {
  /** The row and its columns are valid only during the call. */
  void onRow(ResultRow row);

  void onSuccess(long affectedRowCount);

  void onError(ServerError error);

  void onDisconnect(Throwable cause);
}
