package io.schemalog.sql.ddl.text;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.sql.ddl.render.DefinitionParts;
import io.schemalog.sql.ddl.render.PartFormatter;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The lines that a MySQL table must have after a revert or a repair. It supplies them to the
 * statements, and then judges their result on an empty copy. Each format method throws an {@link
 * InexactTextException} if it lacks the exact line. Confined to one thread.
 */
public final class TargetText implements PartFormatter {
  private final TableDefinition target;
  private final Map<String, TextPart> parts;
  private final Set<String> redefinedParts;
  private final @Nullable String storageOptions;
  private final Set<String> writtenParts = new HashSet<>();

  /**
   * Creates the text of {@code target}.
   *
   * @param parts by their names in {@code target}; lacks those whose line is unknown
   * @param redefinedParts those whose current line has another content
   * @param storageOptions of a new table; null for one that is altered, and keeps its own
   */
  public TargetText(
      TableDefinition target,
      Map<String, TextPart> parts,
      Set<String> redefinedParts,
      @Nullable String storageOptions) {
    this.target = target;
    this.parts = parts;
    this.redefinedParts = redefinedParts;
    this.storageOptions = storageOptions;
  }

  @Override
  public String formatColumn(Column column, TableDefinition table) {
    return formatPart(
        "column " + column.name(),
        part -> part.formatColumn(column.name(), table.collation()),
        RECORDED.formatColumn(column, table));
  }

  @Override
  public String formatIndex(IndexDefinition index, TableDefinition table) {
    return formatPart(
        "index " + index.name(),
        part -> part.formatIndex(index, table),
        RECORDED.formatIndex(index, table));
  }

  @Override
  public String formatConstraint(Constraint constraint) {
    return formatPart(
        DefinitionParts.formatName(constraint),
        part -> part.formatConstraint(constraint.name()),
        RECORDED.formatConstraint(constraint));
  }

  @Override
  public String formatStorageOptions() {
    return storageOptions == null || storageOptions.isEmpty() ? "" : " " + storageOptions;
  }

  @Override
  public boolean isRedefined(String part) {
    return redefinedParts.contains(part);
  }

  /** Notes that MySQL derives {@code index} from a clause of a statement. */
  public void addDerivedIndex(IndexDefinition index) {
    writtenParts.add("index " + index.name());
  }

  /** Returns whether a statement defines one of the parts. */
  public boolean hasWrittenPart() {
    return !writtenParts.isEmpty();
  }

  /** Describes the first difference of {@code result} from this text, or returns null. */
  public @Nullable String findDifference(TableText result) {
    for (String name : DefinitionParts.listNames(target)) {
      TextPart expected = parts.get(name);
      TextPart actual = result.findPart(name);
      if (expected != null && actual == null) {
        return "it would lack " + name;
      } else if (expected != null
          && (!expected.hasSameContent(requireNonNull(actual))
              || (writtenParts.contains(name) && !result.agreesOnPart(name, target))
              || isVisible(target, name) != isVisible(result.getDefinition(), name))) {
        return "it would have %s instead of %s".formatted(actual.sql(), expected.sql());
      }
    }
    if (!listCommonColumns(target, result.getDefinition())
        .equals(listCommonColumns(result.getDefinition(), target))) {
      return "its columns would have another order";
    }
    String options = result.getStorageOptions();
    return storageOptions == null || options.equals(StorageLocations.remove(storageOptions))
        ? null
        : "it would have the options [%s] instead of [%s]".formatted(options, storageOptions);
  }

  /** The history can know the characters that MySQL shows as "?". */
  private String formatPart(String name, Function<TextPart, String> formatter, String recordedSql) {
    TextPart part = parts.get(name);
    if (part == null) {
      throw new InexactTextException("MySQL's former definition of " + name + " is unknown");
    }
    writtenParts.add(name);
    String problem = InexactText.findProblem(part.table().getDefinition(), part.name());
    if (problem == null) {
      return formatter.apply(part);
    } else if (InexactText.findProblem(target, name) == null) {
      return recordedSql;
    }
    throw new InexactTextException(problem);
  }

  private static boolean isVisible(TableDefinition table, String part) {
    IndexDefinition index = DefinitionParts.findIndex(table, part);
    return index == null || index.visible();
  }

  private static List<String> listCommonColumns(TableDefinition table, TableDefinition other) {
    return table.columns().stream()
        .map(Column::name)
        .filter(name -> other.findColumn(name) != null)
        .toList();
  }
}
