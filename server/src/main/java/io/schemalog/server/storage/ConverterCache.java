package io.schemalog.server.storage;

import io.schemalog.catalog.FillValue;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.row.RowConverter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Shares row converters between tables of equal shape, which a migration alters by the thousand.
 */
final class ConverterCache {
  private static final int MAX_ENTRIES = 2048;

  private record Step(TableDefinition source, TableDefinition target, List<FillValue> fillValues) {}

  private record Chain(RowConverter first, RowConverter second) {}

  private final Map<Record, RowConverter> converters = new HashMap<>();
  private final long maxBytes;
  private long retainedBytes;

  /** The cache is cleared when its converters retain more than {@code maxBytes}. */
  ConverterCache(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  RowConverter getConverter(TableDefinition source, TableChange.Alter alter) {
    return get(
        new Step(source, alter.definition(), alter.fillValues()),
        () -> RowConverter.between(source, alter.definition(), alter.fillValues()));
  }

  RowConverter concatenate(RowConverter first, RowConverter second) {
    return get(new Chain(first, second), () -> first.andThen(second));
  }

  private RowConverter get(Record key, Supplier<RowConverter> factory) {
    RowConverter converter = converters.get(key);
    if (converter == null) {
      if (converters.size() >= MAX_ENTRIES || retainedBytes > maxBytes) {
        converters.clear();
        retainedBytes = 0;
      }
      converter = factory.get();
      converters.put(key, converter);
      retainedBytes += converter.estimateHeapBytes();
    }
    return converter;
  }
}
