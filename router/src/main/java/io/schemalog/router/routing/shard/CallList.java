package io.schemalog.router.routing.shard;

import java.util.ArrayList;
import java.util.List;

/** A shard's unfinished calls, oldest first. Adding and removing neither hash nor allocate. */
public final class CallList {
  /** The links, which each call carries itself. */
  static class Node {
    private Node previous = this;
    private Node next = this;
  }

  private final Node head = new Node();
  private int size;

  void add(ShardCall call) {
    Node node = call;
    node.previous = head.previous;
    node.next = head;
    head.previous.next = node;
    head.previous = node;
    size++;
  }

  void remove(ShardCall call) {
    Node node = call;
    node.previous.next = node.next;
    node.next.previous = node.previous;
    // Otherwise a finished call in the old generation would keep its successors alive.
    node.previous = node;
    node.next = node;
    size--;
  }

  public int size() {
    return size;
  }

  /** Returns a snapshot, since visiting a call may finish it or others. */
  List<ShardCall> copy() {
    List<ShardCall> calls = new ArrayList<>(size);
    for (Node node = head.next; node instanceof ShardCall call; node = node.next) {
      calls.add(call);
    }
    return calls;
  }
}
