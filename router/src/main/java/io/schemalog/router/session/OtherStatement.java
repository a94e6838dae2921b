package io.schemalog.router.session;

import io.schemalog.mysql.server.ResultLayout;
import io.schemalog.mysql.server.SessionHandler.Statement;
import io.schemalog.router.session.local.LocalResult;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A parsed statement that is not a query on a table. {@code action} takes its arguments. */
record OtherStatement(int parameterCount, List<String> labels, Consumer<@Nullable Object[]> action)
    implements Statement {
  private static final int LABEL_BYTES = 64;

  @Override
  public int getParameterCount() {
    return parameterCount;
  }

  @Override
  public long estimateParsedBytes() {
    return (long) LABEL_BYTES * labels.size();
  }

  @Override
  public @Nullable ResultLayout predictColumns() {
    // The types depend on the values, and every client reads them from each result.
    return labels.isEmpty() ? null : new LocalResult(labels).createLayout();
  }
}
