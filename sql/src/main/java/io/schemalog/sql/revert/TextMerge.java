package io.schemalog.sql.revert;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.history.StatementTexts;
import io.schemalog.sql.ddl.render.DefinitionParts;
import io.schemalog.sql.ddl.syntax.StoredExpression;
import io.schemalog.sql.ddl.text.InexactTextException;
import io.schemalog.sql.ddl.text.StorageLocations;
import io.schemalog.sql.ddl.text.TableText;
import io.schemalog.sql.ddl.text.TargetText;
import io.schemalog.sql.ddl.text.TextPart;
import io.schemalog.sql.revert.TableTimeline.State;
import io.schemalog.sql.revert.TableTimeline.Step;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Repeats a table's {@link DefinitionMerge} on MySQL's own text. Each part of the result gets its
 * line from before the rollout if the rollout changed that line, and otherwise keeps its current
 * one. Confined to one thread.
 */
final class TextMerge {
  /** One version of the table; {@code text} is null if none is stored. */
  private record Version(TableDefinition definition, @Nullable TableText text) {
    /** Returns this version's name for {@code part} of {@code merged}, or null if it lacks it. */
    @Nullable String findName(String part, TableDefinition merged) {
      Column column = DefinitionParts.findColumn(merged, part);
      if (column != null) {
        Column own = definition.findColumnById(column.id());
        return own == null ? null : "column " + own.name();
      }
      return DefinitionParts.listNames(definition).stream()
          .filter(name -> DefinitionParts.isSamePart(name, part))
          .min((first, second) -> Boolean.compare(!first.equals(part), !second.equals(part)))
          .orElse(null);
    }

    /** Returns null also for a line of which the history has missed a change. */
    @Nullable TextPart findLine(@Nullable String name) {
      return name != null && text != null && text.agreesOnPart(name, definition)
          ? text.findPart(name)
          : null;
    }

    @Nullable Object findRecorded(@Nullable String name) {
      return name == null ? null : DefinitionParts.findUnnamedContent(definition, name);
    }
  }

  private final TableUndo undo;
  private final ShardTexts texts;

  /** By the names of the version that the merge has reached. */
  private Map<String, TextPart> lines = new HashMap<>();

  /** The former lines whose literals MySQL has converted for a column's new type. */
  private final Set<TextPart> convertedLines = new HashSet<>();

  private @Nullable String storageOptions;

  TextMerge(TableUndo undo, ShardTexts texts) {
    this.undo = undo;
    this.texts = texts;
  }

  /**
   * Returns the text of {@code target}, the result of the undo.
   *
   * @throws RevertConflict if other DDL has changed a line too
   * @throws InexactTextException if an option of the table cannot be restored exactly
   */
  TargetText computeText(TableDefinition target) {
    State source = undo.source();
    Version current = source == null ? null : readCurrent(source);
    if (current != null) {
      lines = mapLines(current);
    }
    undo.merges().forEach(this::undoStep);
    Set<String> redefinedParts = new HashSet<>();
    lines.forEach((part, line) -> {
      TextPart currentLine =
          current == null ? null : current.findLine(current.findName(part, target));
      if (currentLine != null
          && (!currentLine.hasSameContent(line) || convertedLines.contains(line))) {
        redefinedParts.add(part);
      }
    });
    return new TargetText(target, lines, redefinedParts, storageOptions);
  }

  private Version readCurrent(State source) {
    TableText text = ShardTexts.parseText(texts.current(), source.name());
    if (text == null) {
      throw new RevertConflict("MySQL no longer has table " + source.name());
    }
    return new Version(source.definition(), text);
  }

  private void undoStep(TableUndo.Merge merge) {
    State beforeState = merge.step().before();
    State afterState = merge.step().after();
    if (beforeState == null) {
      return;
    }
    List<Step> steps = undo.timeline().listStepsOf(merge.step());
    Version before = new Version(beforeState.definition(), findText(steps, true));
    TableText text = before.text();
    if (afterState == null) {
      requireRecordedOptions(before);
      String disagreement = requireNonNull(text).findDisagreement(before.definition());
      storageOptions = text.getStorageOptions();
      if (disagreement != null) {
        throw new InexactTextException(
            "MySQL's definition of " + disagreement + " differed from the recorded one");
      } else if (!StorageLocations.arePortable(storageOptions)) {
        throw new InexactTextException(
            "a revert has no privilege for its options " + storageOptions);
      }
      lines = mapLines(before);
      return;
    }
    Version after = new Version(afterState.definition(), findText(steps.reversed(), false));
    if (!DefinitionParts.listOptions(before.definition())
        .equals(DefinitionParts.listOptions(after.definition()))) {
      requireRecordedOptions(before);
    }
    Version current = new Version(requireNonNull(merge.current()), null);
    TableDefinition merged = requireNonNull(merge.merged());
    Map<String, TextPart> mergedLines = new HashMap<>();
    for (String part : DefinitionParts.listNames(merged)) {
      mergedLines.compute(part, (_, _) -> mergeLine(part, merged, before, after, current));
    }
    lines = mergedLines;
  }

  /** Returns null if the line is unknown. */
  private @Nullable TextPart mergeLine(
      String part, TableDefinition merged, Version before, Version after, Version current) {
    String beforeName = before.findName(part, merged);
    String afterName = after.findName(part, merged);
    String currentName = current.findName(part, merged);
    TextPart original = before.findLine(beforeName);
    TextPart changed = after.findLine(afterName);
    TextPart actual = currentName == null ? null : lines.get(currentName);
    if (beforeName == null || currentName == null) {
      return beforeName == null ? actual : original;
    }
    boolean isRecordedAgain =
        !Objects.equals(after.findRecorded(afterName), current.findRecorded(currentName));
    if (!Objects.equals(before.findRecorded(beforeName), after.findRecorded(afterName))) {
      // The definitions have been merged, so a later change has restored the part, or kept it.
      if (isRecordedAgain) {
        return actual;
      } else if (changed == null || actual == null || changed.hasSameContent(actual)) {
        return original;
      }
    } else if (original != null
        && changed != null
        && actual != null
        && !isRecordedAgain
        && changed.hasSameContent(actual)
        && !original.listExpressions().equals(changed.listExpressions())
        && readsConvertedColumn(original, before.definition(), after.definition())) {
      convertedLines.add(original);
      return original;
    } else if (original == null
        || actual == null
        || original.hasSameContent(actual)
        || (changed == null ? isRecordedAgain : original.hasSameContent(changed))) {
      return actual;
    } else if (changed != null && changed.hasSameContent(actual) && !isRecordedAgain) {
      return original;
    }
    throw new RevertConflict(
        "%s of table %s was changed again, to %s"
            .formatted(part, undo.targetName(), requireNonNull(actual).sql()));
  }

  /**
   * Returns the text before the first of {@code steps}, or after it. A step that changes no column
   * or index, such as a rename of the table, has the text of its neighbor.
   */
  private @Nullable TableText findText(List<Step> steps, boolean isBefore) {
    for (Step step : steps) {
      StatementTexts stored = texts.findStored(step);
      State before = step.before();
      State after = step.after();
      if (stored != null) {
        return ShardTexts.parseText(
            isBefore ? stored.before() : stored.after(),
            requireNonNull(isBefore ? before : after).name());
      } else if (before == null
          || after == null
          || !before.definition().columns().equals(after.definition().columns())
          || !before.definition().indexes().equals(after.definition().indexes())) {
        return null;
      }
    }
    return null;
  }

  private static boolean readsConvertedColumn(
      TextPart line, TableDefinition before, TableDefinition after) {
    return line.listExpressions().stream()
        .flatMap(sql -> StoredExpression.parse(sql).listColumns(before).stream())
        .anyMatch(old -> {
          Column column = after.findColumnById(old.id());
          return column != null && !column.type().equals(old.type());
        });
  }

  private static void requireRecordedOptions(Version version) {
    TableText text = version.text();
    if (text == null) {
      throw new InexactTextException("MySQL's former definition of the table is unknown");
    }
    String option = text.findOtherOption(version.definition());
    if (option != null) {
      throw new InexactTextException(
          "MySQL's definition of " + option + " differed from the recorded one");
    }
  }

  private static Map<String, TextPart> mapLines(Version version) {
    Map<String, TextPart> lines = new HashMap<>();
    for (String part : DefinitionParts.listNames(version.definition())) {
      lines.compute(part, (_, _) -> version.findLine(part));
    }
    return lines;
  }
}
