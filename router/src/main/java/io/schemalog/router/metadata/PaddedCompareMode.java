package io.schemalog.router.metadata;

import org.h2.value.CompareMode;

/** Makes H2 ignore trailing spaces, as the collations of MySQL's {@code information_schema} do. */
final class PaddedCompareMode extends CompareMode {
  PaddedCompareMode() {
    super(OFF, 0);
  }

  static String removePadding(String text) {
    int length = text.length();
    while (length > 0 && text.charAt(length - 1) == ' ') {
      length--;
    }
    return text.substring(0, length);
  }

  @Override
  public int compareString(String left, String right, boolean ignoreCase) {
    return super.compareString(removePadding(left), removePadding(right), ignoreCase);
  }
}
