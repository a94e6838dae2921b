package io.schemalog.mysql.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.catalog.ColumnType;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class CachedColumnNamesTest {
  @Test
  void aPreparedStatementRetainsNoColumnButStillDetectsOtherNames() {
    ResultLayout layout = createLayout("ab", "c");
    WeakReference<List<String>> names = new WeakReference<>(layout.getNames());
    CachedColumnNames cached = new CachedColumnNames(layout);
    layout = null;
    System.gc();

    assertThat(names.get()).isNull();
    cached.checkResult(createLayout("ab", "c"));
    assertThatThrownBy(() -> cached.checkResult(createLayout("a", "bc")))
        .hasMessageContaining("prepare the statement again");
  }

  private static ResultLayout createLayout(String... names) {
    return new ResultLayout(
        Arrays.stream(names).map(name -> ResultField.of(name, ColumnType.INT)).toList());
  }
}
