package io.schemalog.protocol.cluster;

import java.util.Collection;
import java.util.List;
import java.util.TreeSet;

/**
 * The restore from which a cluster's data descends, and the earlier ones whose data it replaced.
 *
 * @param current {@link #NO_ID} if the cluster was never restored
 * @param former sorted, without {@code current}
 */
public record RestoreIds(String current, List<String> former) {
  public static final String NO_ID = "";
  public static final RestoreIds NONE = new RestoreIds(NO_ID, List.of());

  public static RestoreIds of(String current, Collection<String> former) {
    TreeSet<String> sorted = new TreeSet<>(former);
    sorted.remove(current);
    sorted.remove(NO_ID);
    return new RestoreIds(current, List.copyOf(sorted));
  }

  /** Returns {@code id}, or throws {@link IllegalArgumentException}. It is part of a file name. */
  public static String checkId(String id) {
    if (!id.matches("\\w[\\w-]{0,63}")) {
      throw new IllegalArgumentException(
          "invalid restore id '" + id + "': expected 1 to 64 letters, digits or inner hyphens");
    }
    return id;
  }

  /** Returns whether the current restore has certainly replaced the data of restore {@code id}. */
  public boolean hasReplaced(String id) {
    return !id.equals(current) && (id.equals(NO_ID) || former.contains(id));
  }

  /** Returns {@code id} as the object of "belongs to". */
  public static String describeId(String id) {
    return id.equals(NO_ID) ? "no restore" : "restore " + id;
  }
}
