package io.schemalog.router.routing.shard;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The requests that all links of one loop have in flight. The low bits of a correlation id are its
 * index, and no id is issued twice, so a late response never reaches another request's receiver.
 */
public final class ReceiverTable {
  private static final int INITIAL_CAPACITY = 256;

  private long[] ids = new long[INITIAL_CAPACITY];
  private @Nullable ServerLink[] links = new ServerLink[INITIAL_CAPACITY];
  private ServerLink.@Nullable Receiver[] receivers = new ServerLink.Receiver[INITIAL_CAPACITY];
  private long lastId;
  private int size;

  /** Returns an id that no receiver has. */
  long createId() {
    return ++lastId;
  }

  long add(ServerLink link, ServerLink.Receiver receiver) {
    if (++size > ids.length / 2) {
      grow();
    }
    long id = createId();
    while (links[toIndex(id)] != null) {
      id = createId();
    }
    put(id, link, receiver);
    return id;
  }

  ServerLink.@Nullable Receiver find(ServerLink link, long id) {
    int index = toIndex(id);
    return ids[index] == id && link.equals(links[index]) ? receivers[index] : null;
  }

  ServerLink.@Nullable Receiver remove(ServerLink link, long id) {
    ServerLink.Receiver receiver = find(link, id);
    if (receiver != null) {
      put(id, null, null);
      size--;
    }
    return receiver;
  }

  /** Returns the ids of the requests on {@code link}, oldest first. */
  List<Long> listIds(ServerLink link) {
    List<Long> found = new ArrayList<>();
    for (int index = 0; index < ids.length; index++) {
      if (link.equals(links[index])) {
        found.add(ids[index]);
      }
    }
    found.sort(null);
    return found;
  }

  /** Ids that differ in their low bits still do with one bit more, so none collide. */
  private void grow() {
    long[] oldIds = ids;
    @Nullable ServerLink[] oldLinks = links;
    ServerLink.@Nullable Receiver[] oldReceivers = receivers;
    ids = new long[2 * oldIds.length];
    links = new ServerLink[ids.length];
    receivers = new ServerLink.Receiver[ids.length];
    for (int index = 0; index < oldIds.length; index++) {
      if (oldLinks[index] != null) {
        put(oldIds[index], oldLinks[index], oldReceivers[index]);
      }
    }
  }

  private void put(long id, @Nullable ServerLink link, ServerLink.@Nullable Receiver receiver) {
    int index = toIndex(id);
    ids[index] = id;
    links[index] = link;
    receivers[index] = receiver;
  }

  private int toIndex(long id) {
    return (int) id & (ids.length - 1);
  }
}
