package io.schemalog.router.metadata;

import io.schemalog.catalog.value.ValueText;
import org.h2.value.CompareMode;

/** Makes H2 ignore trailing spaces, as the collations of MySQL's {@code information_schema} do. */
final class PaddedCompareMode extends CompareMode {
  PaddedCompareMode() {
    super(OFF, 0);
  }

  @Override
  public int compareString(String left, String right, boolean ignoreCase) {
    return super.compareString(
        ValueText.stripTrailingSpaces(left), ValueText.stripTrailingSpaces(right), ignoreCase);
  }
}
