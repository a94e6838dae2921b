package io.schemalog.mysql.server;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.codec.MalformedDataException;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A statement that some connections of one event loop have prepared. A pool prepares the same
 * statements on thousands of connections, so each holds only a reference to a shared {@link State},
 * and the statement is charged once, until its last handle is closed. Owned by that loop.
 */
final class SharedStatement {
  /** What one client has sent or received about the statement. Immutable. */
  final class State {
    final boolean transcoded;

    /** Clients send the types only when they change. Null until they do. */
    final int @Nullable [] parameterTypes;

    /**
     * The column names that the client holds, if any. libmysqlclient, libmariadb, PDO and sqlx keep
     * the first names they receive and refresh only the types, so rows with other names would be
     * mislabelled without any error. An unknown client is assumed to do the same.
     */
    final @Nullable Fingerprint namesDigest;

    private State(
        boolean transcoded, int @Nullable [] parameterTypes, @Nullable Fingerprint namesDigest) {
      this.transcoded = transcoded;
      this.parameterTypes = parameterTypes;
      this.namesDigest = namesDigest;
    }

    SharedStatement getShared() {
      return SharedStatement.this;
    }

    /** Not for a NULL: Connector/J sends no types until some parameter has a value. */
    int getParameterType(int index) {
      if (parameterTypes == null) {
        throw new MalformedDataException("parameter " + index + " has a value but no type");
      }
      return parameterTypes[index];
    }
  }

  final SessionHandler.Statement statement;
  final int parameterCount;
  final long reservedBytes;
  int handleCount;

  /** The latest state without parameter types, and the latest with them. */
  private final @Nullable State[] latestStates = new State[2];

  SharedStatement(SessionHandler.Statement statement, long reservedBytes) {
    this.statement = statement;
    this.parameterCount = statement.getParameterCount();
    this.reservedBytes = reservedBytes;
  }

  State getState(
      boolean transcoded, int @Nullable [] parameterTypes, @Nullable Fingerprint namesDigest) {
    int index = parameterTypes == null ? 0 : 1;
    State state = latestStates[index];
    if (state == null
        || state.transcoded != transcoded
        || !Arrays.equals(state.parameterTypes, parameterTypes)
        || !Objects.equals(state.namesDigest, namesDigest)) {
      state = new State(transcoded, parameterTypes, namesDigest);
      latestStates[index] = state;
    }
    return state;
  }
}
