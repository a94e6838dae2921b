package io.schemalog.router.forwarding;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.schemalog.catalog.SqlException;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Parses and analyses text statements once for each {@link StatementShape}, as if they were
 * prepared. That only finds a single shard: a statement with any other outcome is parsed itself.
 * Owned by one event loop.
 */
public final class ShapeCache {
  private static final int MAX_STATEMENT_LENGTH = 2048;

  /** Syntax trees and plans take about 30 times as much. */
  private static final long MAX_CACHED_LENGTH = Runtime.getRuntime().maxMemory() / 1024;

  /** {@code template} is null if the shape is no plain statement on tables. */
  private record Entry(ForwardingParser parser, @Nullable ForwardedSql template) {}

  /** The most recently used last. */
  private final SequencedMap<String, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);

  private long cachedLength;

  /** Returns what {@link ForwardingParser#parseStatement} would. */
  public ClientStatement parseStatement(ForwardingParser parser, byte[] sql) {
    StatementShape shape =
        sql.length > MAX_STATEMENT_LENGTH
            ? null
            : StatementShape.extract(sql, parser.characterSet());
    if (shape == null) {
      return parser.parseStatement(sql);
    }
    Entry entry = entries.get(shape.text());
    if (entry == null || !entry.parser.equals(parser)) {
      entry = new Entry(parser, parseTemplate(parser, shape));
      cachedLength += entries.put(shape.text(), entry) == null ? shape.text().length() : 0;
      while (cachedLength > MAX_CACHED_LENGTH) {
        cachedLength -= entries.pollFirstEntry().getKey().length();
      }
    }
    return entry.template == null
        ? parser.parseStatement(sql)
        : new ForwardedSql(
            new ForwardedSql.Instance(entry.template, shape.arguments(), parser, sql));
  }

  private static @Nullable ForwardedSql parseTemplate(
      ForwardingParser parser, StatementShape shape) {
    try {
      return parser.parseStatement(shape.text().getBytes(ISO_8859_1))
                  instanceof ForwardedSql template
              && !template.getTables().isEmpty()
              && template.getParameterCount() == shape.arguments().length
          ? template
          : null;
    } catch (SqlException _) {
      // The statement's own text gives the error, if it has one.
      return null;
    }
  }
}
