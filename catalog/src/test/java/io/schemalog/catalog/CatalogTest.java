package io.schemalog.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class CatalogTest {
  @Property(tries = 30)
  void behavesAsAMapWhoseHashIgnoresHistory(@ForAll long seed) {
    Random random = new Random(seed);
    Map<String, TableDefinition> model = new TreeMap<>();
    Catalog catalog = Catalog.EMPTY;
    int nameCount = 1 + random.nextInt(900);
    for (int step = 0; step < 1500; step++) {
      String name = "table" + random.nextInt(nameCount);
      TableDefinition definition =
          random.nextInt(1500) < step ? null : TestTables.createShape(random.nextInt(5));
      catalog = catalog.with(name, definition);
      model.compute(name, (_, _) -> definition);
      assertThat(catalog.find(name)).isSameAs(definition);
    }
    assertThat(catalog.toSortedMap()).isEqualTo(model);
    assertThat(catalog.size()).isEqualTo(model.size());
    Catalog rebuilt = Catalog.EMPTY;
    for (String name : model.keySet()) {
      rebuilt = rebuilt.with(name, model.get(name));
    }
    assertThat(rebuilt.hash()).isEqualTo(catalog.hash());
    assertThat(Catalog.EMPTY.findDifferences(catalog)).isEqualTo(model.keySet());
  }

  @Test
  void holdsNamesWhoseHashesCollide() {
    List<String> names =
        IntStream.range(64, 128)
            .mapToObj(bits -> Integer.toBinaryString(bits).replace("0", "Aa").replace("1", "BB"))
            .toList();
    Catalog catalog = Catalog.EMPTY;
    for (int index = 0; index < names.size(); index++) {
      catalog = catalog.with(names.get(index), TestTables.createShape(index));
    }
    for (int index = 0; index < names.size(); index++) {
      assertThat(catalog.find(names.get(index))).isSameAs(TestTables.createShape(index));
      catalog = catalog.with(names.get(index), null);
    }
    assertThat(catalog).isEqualTo(Catalog.EMPTY);
  }

  @Test
  void rebuildsOnePathForOneChange() {
    Catalog before = Catalog.EMPTY;
    for (int number = 0; number < 5000; number++) {
      before = before.with("table" + number, TestTables.createShape(number % 7));
    }
    Catalog after = before.with("table42", TestTables.createShape(99));
    Map<Fingerprint, Catalog> pool = new HashMap<>();
    before.share(pool);
    int nodeCount = pool.size();
    after.share(pool);
    assertThat(pool.size() - nodeCount).isBetween(3, 4);
    assertThat(after.findDifferences(before)).containsExactly("table42");
  }
}
