package io.schemalog.router.merge;

import static java.util.Objects.requireNonNull;

import io.schemalog.sql.routing.SpreadQuery;
import java.util.ArrayDeque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Merges the shards' sorted rows, with one row of each in memory. Equal rows come in the order of
 * their shards, so the order in which replies arrive changes no result.
 */
final class ShardMerge implements RowSource {
  private static final class Cursor {
    final int index;
    final ShardReply reply;
    final List<ResultColumn> columns;
    final @Nullable UnaryOperator<byte[] @Nullable []> converter;
    byte[] @Nullable [] row = {};
    @Nullable Object @Nullable [] keys;

    Cursor(int index, ShardReply reply, Layout layout) {
      this.index = index;
      this.reply = reply;
      this.columns = requireNonNull(reply.readColumns());
      this.converter = layout.findConverter(columns);
    }
  }

  private final Layout layout;
  private final KeyOrder order;
  private final PriorityQueue<Cursor> heads;

  /** The cursors whose next row must be read before any row can be returned. */
  private final Queue<Cursor> emptyCursors = new ArrayDeque<>();

  private @Nullable Object[] lastKeys = {};

  ShardMerge(Layout layout, KeyOrder order, List<ShardReply> replies) {
    this.layout = layout;
    this.order = order;
    this.heads =
        new PriorityQueue<>(
            replies.size(),
            (first, second) -> {
              int result = order.compare(requireNonNull(first.keys), requireNonNull(second.keys));
              return result != 0 ? result : Integer.compare(first.index, second.index);
            });
    replies.forEach(reply -> emptyCursors.add(new Cursor(emptyCursors.size(), reply, layout)));
  }

  @Override
  public byte @Nullable [] @Nullable [] readRow() {
    for (Cursor cursor; (cursor = emptyCursors.peek()) != null; emptyCursors.remove()) {
      byte[] payload = cursor.reply.readRow();
      if (payload != null) {
        advance(cursor, payload);
        heads.add(cursor);
      } else if (!cursor.reply.isExhausted()) {
        return null;
      }
    }
    Cursor least = heads.poll();
    if (least == null) {
      return null;
    }
    emptyCursors.add(least);
    lastKeys = requireNonNull(least.keys);
    return least.row;
  }

  @Override
  public boolean isExhausted() {
    return emptyCursors.isEmpty() && heads.isEmpty();
  }

  /** Returns the keys of the last row that was read. */
  @Nullable Object[] getLastKeys() {
    return lastKeys;
  }

  private void advance(Cursor cursor, byte[] payload) {
    byte[] @Nullable [] values =
        layout.protocol.splitRow(payload, cursor.columns, layout.getFieldCount());
    cursor.row = cursor.converter == null ? values : cursor.converter.apply(values);
    @Nullable Object[] keys = order.readKeys(cursor.row);
    if (cursor.keys != null && order.compare(cursor.keys, keys) > 0) {
      throw SpreadQuery.createRefusal(
          "rows that a shard has not sorted by their whole keys, as beyond max_sort_length");
    }
    cursor.keys = keys;
  }
}
