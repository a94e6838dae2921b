package io.schemalog.catalog.identity;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnLineage;
import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * What a rollout resolves against so that shards which agree on a table, having got there by
 * different changes, still agree afterwards. Computed once, from all of the rollout's shards.
 *
 * @param idFloors the least id for an added column, for each table whose shards' counters differ,
 *     so that one ADD COLUMN gives equal tables equal fingerprints
 * @param lineages for each table whose shards' lineages differ, the replacements
 */
public record ColumnAlignment(
    Map<String, Integer> idFloors,
    Map<String, Map<Fingerprint, Map<String, ColumnLineage>>> lineages) {
  public static final ColumnAlignment NONE = new ColumnAlignment(Map.of(), Map.of());

  /** Returns {@code tables} with their counters raised and their lineages replaced. */
  public Map<String, TableVersion> alignTables(Map<String, TableVersion> tables) {
    Map<String, TableVersion> aligned = new HashMap<>(tables);
    aligned.replaceAll((table, version) ->
        new TableVersion(
            version.tableId(),
            version.position(),
            Math.max(version.nextColumnId(), idFloors.getOrDefault(table, 0)),
            replaceLineages(table, version.definition())));
    return aligned;
  }

  private TableDefinition replaceLineages(String table, TableDefinition definition) {
    Map<String, ColumnLineage> replacements =
        lineages.getOrDefault(table, Map.of()).get(definition.fingerprint());
    return replacements == null
        ? definition
        : definition.withColumns(
            definition.columns().stream()
                .map(column ->
                    column.withLineage(replacements.getOrDefault(column.name(), column.lineage())))
                .toList());
  }

  public void encode(ByteWriter writer) {
    writer.writeMap(new TreeMap<>(idFloors), (floor, output) -> output.writeVarInt(floor));
    writer.writeMap(new TreeMap<>(lineages), ColumnAlignment::writeReplacements);
  }

  /** Reads to the end of {@code reader}. Releases before 0.3.0 wrote the id floors only. */
  public static ColumnAlignment decode(ByteReader reader) {
    Map<String, Integer> idFloors = reader.readMap(ByteReader::readVarInt);
    return new ColumnAlignment(
        idFloors,
        reader.remaining() == 0 ? Map.of() : reader.readMap(ColumnAlignment::readReplacements));
  }

  private static void writeReplacements(
      Map<Fingerprint, Map<String, ColumnLineage>> replacements, ByteWriter writer) {
    writer.writeList(
        replacements.entrySet(),
        (entry, output) -> {
          entry.getKey().encode(output);
          output.writeMap(new TreeMap<>(entry.getValue()), ColumnLineage::encode);
        });
  }

  private static Map<Fingerprint, Map<String, ColumnLineage>> readReplacements(ByteReader reader) {
    Map<Fingerprint, Map<String, ColumnLineage>> replacements = new HashMap<>();
    for (int count = reader.readLength(); count > 0; count--) {
      replacements.put(Fingerprint.decode(reader), reader.readMap(ColumnLineage::decode));
    }
    return replacements;
  }

  /** Collects the tables of all shards. Thread-safe. */
  public static final class Builder {
    /** The longest lineages are kept, since they rule out the most renames. */
    private static final Comparator<TableDefinition> REFERENCE_ORDER =
        Comparator.comparingInt((TableDefinition definition) ->
                definition.columns().stream()
                    .mapToInt(column -> column.lineage().formerNames().size())
                    .sum())
            .thenComparingLong(definition -> definition.fingerprint().high());

    private final Map<String, Integer> firstCounters = new HashMap<>();
    private final Map<String, Integer> idFloors = new HashMap<>();
    private final Map<String, Set<TableDefinition>> definitions = new HashMap<>();

    public synchronized void addShard(Map<String, TableVersion> tables) {
      tables.forEach((table, version) -> {
        int first = firstCounters.computeIfAbsent(table, _ -> version.nextColumnId());
        if (version.nextColumnId() != first) {
          idFloors.merge(table, Math.max(first, version.nextColumnId()), Math::max);
        }
        definitions.computeIfAbsent(table, _ -> new HashSet<>()).add(version.definition());
      });
    }

    public synchronized ColumnAlignment build() {
      Map<String, Map<Fingerprint, Map<String, ColumnLineage>>> lineages = new HashMap<>();
      definitions.forEach((table, variants) -> {
        Map<Fingerprint, Map<String, ColumnLineage>> replacements = computeReplacements(variants);
        if (!replacements.isEmpty()) {
          lineages.put(table, replacements);
        }
      });
      return new ColumnAlignment(Map.copyOf(idFloors), lineages);
    }

    /** Aligns the columns that all variants have, except in a conflict, which must remain. */
    private static Map<Fingerprint, Map<String, ColumnLineage>> computeReplacements(
        Set<TableDefinition> variants) {
      if (variants.size() == 1) {
        return Map.of();
      }
      TableDefinition reference = Collections.max(variants, REFERENCE_ORDER);
      Map<Fingerprint, Map<String, ColumnLineage>> replacements = new HashMap<>();
      for (Column referenceColumn : reference.columns()) {
        if (!isSameInAll(referenceColumn.name(), variants)) {
          continue;
        }
        ColumnLineage lineage = chooseLineage(referenceColumn.name(), reference, variants);
        for (TableDefinition variant : variants) {
          Column column = requireNonNull(variant.findColumn(referenceColumn.name()));
          if (!lineage.equals(column.lineage())) {
            replacements
                .computeIfAbsent(variant.fingerprint(), _ -> new HashMap<>())
                .put(column.name(), lineage);
          }
        }
      }
      return replacements;
    }

    private static boolean isSameInAll(String name, Set<TableDefinition> variants) {
      for (TableDefinition first : variants) {
        Column column = first.findColumn(name);
        if (column == null
            || variants.stream()
                .anyMatch(second ->
                    ColumnCorrespondence.between(first, second).findConflict(column) != null)) {
          return false;
        }
      }
      return true;
    }

    /**
     * With the highest generation, a later use of {@code name} equals none that a shard has now.
     */
    private static ColumnLineage chooseLineage(
        String name, TableDefinition reference, Set<TableDefinition> variants) {
      Column column = requireNonNull(reference.findColumn(name));
      int generation = 0;
      boolean areEqual = true;
      for (TableDefinition variant : variants) {
        ColumnLineage lineage = requireNonNull(variant.findColumn(name)).lineage();
        generation = Math.max(generation, lineage.generation());
        areEqual &= lineage.equals(column.lineage());
      }
      // A shard keeps its own lineage until the rollout reaches it.
      return areEqual ? column.lineage() : Lineages.retainCurrentName(column, generation);
    }
  }
}
