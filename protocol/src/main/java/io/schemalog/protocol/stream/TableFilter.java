package io.schemalog.protocol.stream;

import io.schemalog.catalog.value.WildcardSyntax;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Selects tables by name. In a glob, {@code *} matches any sequence of characters and {@code ?} any
 * one character. Matching is case-sensitive, as table names are. Immutable.
 */
public final class TableFilter {
  public static final int MAX_GLOB_COUNT = 20_000;
  public static final int MAX_GLOB_LENGTH = 256;

  /** Globs with wildcards are tried in turn on a server's event loop; plain names are hashed. */
  public static final int MAX_WILDCARD_GLOB_COUNT = 256;

  public static final TableFilter ALL = new TableFilter(List.of("*"));

  /** A string, its array header and a set entry. */
  private static final int GLOB_OVERHEAD_BYTES = 72;

  /**
   * Encodes {@link #takesNewNames} as a glob that is longer than any table name, which a server of
   * release 0.3.0 stores and reports like any other.
   */
  private static final String NEW_NAMES_GLOB = "/new-names".repeat(7);

  /** Stands for a selection that is too long to store. Its second glob only marks it. */
  public static final TableFilter ABBREVIATED =
      new TableFilter(List.of("*", "/abbreviated".repeat(6)));

  private final Set<String> globs;
  private final List<String> wildcardGlobs;
  private final int hashCode;

  public TableFilter(List<String> globs) {
    if (globs.isEmpty() || globs.size() > MAX_GLOB_COUNT) {
      throw new IllegalArgumentException(
          "a table filter needs 1 to " + MAX_GLOB_COUNT + " globs, found " + globs.size());
    }
    for (String glob : globs) {
      if (glob.isEmpty() || glob.length() > MAX_GLOB_LENGTH) {
        throw new IllegalArgumentException(
            "a table glob needs 1 to " + MAX_GLOB_LENGTH + " characters, found '" + glob + "'");
      }
    }
    this.globs = new HashSet<>(globs);
    this.wildcardGlobs =
        this.globs.stream().filter(glob -> glob.contains("*") || glob.contains("?")).toList();
    this.hashCode = this.globs.hashCode();
    if (wildcardGlobs.size() > MAX_WILDCARD_GLOB_COUNT) {
      throw new IllegalArgumentException(
          wildcardGlobs.size()
              + " globs with wildcards exceed the limit of "
              + MAX_WILDCARD_GLOB_COUNT);
    }
  }

  /** Returns this selection for a reader that takes a renamed column's new name, or its old one. */
  public TableFilter withNewNames(boolean newNames) {
    Set<String> newGlobs = new HashSet<>(globs);
    boolean changed = newNames ? newGlobs.add(NEW_NAMES_GLOB) : newGlobs.remove(NEW_NAMES_GLOB);
    return changed ? new TableFilter(List.copyOf(newGlobs)) : this;
  }

  /** Returns whether the reader takes a renamed column's new name as soon as it has both. */
  public boolean takesNewNames() {
    return globs.contains(NEW_NAMES_GLOB);
  }

  public long estimateHeapBytes() {
    return globs.stream().mapToLong(glob -> GLOB_OVERHEAD_BYTES + glob.length()).sum();
  }

  public List<String> listGlobs() {
    return isAbbreviated() ? List.of("*") : withNewNames(false).globs.stream().sorted().toList();
  }

  public boolean isAbbreviated() {
    return globs.containsAll(ABBREVIATED.globs);
  }

  public boolean selectsAll() {
    return globs.contains("*");
  }

  public boolean matches(String table) {
    for (String glob : wildcardGlobs) {
      if (WildcardSyntax.GLOB.matches(glob, table)) {
        return true;
      }
    }
    return globs.contains(table);
  }

  /** Returns true only if this filter selects every name that {@code glob} matches. */
  public boolean includesGlob(String glob) {
    // A wildcard of glob is matched as a character, which ? must not do for a sequence.
    return globs.contains(glob)
        || wildcardGlobs.stream()
            .filter(own -> !own.contains("?") || !glob.contains("*"))
            .anyMatch(own -> WildcardSyntax.GLOB.matches(own, glob));
  }

  public void encode(ByteWriter writer) {
    writer.writeStrings(globs);
  }

  public static TableFilter decode(ByteReader reader) {
    TableFilter filter = new TableFilter(reader.readStrings());
    return filter.equals(ALL) ? ALL : filter;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof TableFilter filter
        && hashCode == filter.hashCode
        && globs.equals(filter.globs);
  }

  @Override
  public int hashCode() {
    return hashCode;
  }
}
