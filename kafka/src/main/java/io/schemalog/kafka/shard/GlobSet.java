package io.schemalog.kafka.shard;

import java.util.List;
import java.util.Set;

/** Compares globs by the names that they can match, whether or not such tables exist. */
final class GlobSet {
  private final Set<String> globs;
  private final List<String> wildcardGlobs;

  GlobSet(List<String> globs) {
    this.globs = Set.copyOf(globs);
    wildcardGlobs = globs.stream().filter(GlobSet::hasWildcard).toList();
  }

  /** Returns whether one element matches every name that {@code glob} matches. */
  boolean coversGlob(String glob) {
    return globs.contains(glob)
        || wildcardGlobs.stream().anyMatch(element -> alignGlobs(element, glob, false));
  }

  /** Returns the elements that match some name that {@code glob} matches. */
  List<String> listOverlapping(String glob) {
    return (hasWildcard(glob) || globs.contains(glob) ? globs : wildcardGlobs)
        .stream().filter(element -> alignGlobs(element, glob, true)).sorted().toList();
  }

  /** Returns globs within this set that match all of its names that {@code others} match. */
  List<String> restrictGlobs(List<String> others) {
    return others.stream()
        .flatMap(glob -> (coversGlob(glob) ? List.of(glob) : listOverlapping(glob)).stream())
        .distinct()
        .toList();
  }

  private static boolean hasWildcard(String glob) {
    return glob.contains("*") || glob.contains("?");
  }

  /** Unless {@code isSymmetric}, the wildcards of {@code second} match no part of {@code first}. */
  private static boolean alignGlobs(String first, String second, boolean isSymmetric) {
    if (!hasWildcard(first) && !hasWildcard(second)) {
      return first.equals(second);
    }
    int[] left = first.codePoints().toArray();
    int[] right = second.codePoints().toArray();
    boolean[][] suffixesAlign = new boolean[left.length + 2][right.length + 2];
    suffixesAlign[left.length][right.length] = true;
    for (int row = left.length; row >= 0; row--) {
      for (int column = right.length; column >= 0; column--) {
        int leftSymbol = row < left.length ? left[row] : -1;
        int rightSymbol = column < right.length ? right[column] : -1;
        if (leftSymbol == '*' || (isSymmetric && rightSymbol == '*')) {
          suffixesAlign[row][column] =
              suffixesAlign[row + 1][column] || suffixesAlign[row][column + 1];
        } else if (leftSymbol == rightSymbol
            || (leftSymbol == '?' && rightSymbol != '*')
            || (isSymmetric && rightSymbol == '?')) {
          suffixesAlign[row][column] |= suffixesAlign[row + 1][column + 1];
        }
      }
    }
    return suffixesAlign[0][0];
  }
}
