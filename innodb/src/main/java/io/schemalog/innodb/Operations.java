package io.schemalog.innodb;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The operations of one statement, and the rules by which they combine. */
final class Operations {
  /** Later kinds take precedence as the cause of a cost. */
  enum Kind {
    /** A default, a column's visibility, or a CHECK that needs no validation. */
    SET_METADATA(true, AlterAlgorithm.IN_PLACE),
    RENAME_COLUMN(true, AlterAlgorithm.IN_PLACE),
    ADD_VIRTUAL_COLUMN(true, AlterAlgorithm.IN_PLACE),
    DROP_VIRTUAL_COLUMN(true, AlterAlgorithm.IN_PLACE),
    /** A virtual column gets another ordinal, since a column before it is added or dropped. */
    SHIFT_VIRTUAL_COLUMN(true, AlterAlgorithm.IN_PLACE),
    /** A table option such as a comment, which rebuilds unless it is the only operation. */
    SET_TABLE_OPTION(false, AlterAlgorithm.IN_PLACE),
    ALTER_INDEX(false, AlterAlgorithm.IN_PLACE),
    DROP_INDEX(false, AlterAlgorithm.IN_PLACE),
    ADD_INDEX(false, AlterAlgorithm.IN_PLACE),
    OTHER_IN_PLACE(false, AlterAlgorithm.IN_PLACE),
    /** An option that only excludes the instant algorithm. */
    FORBID_INSTANT(false, AlterAlgorithm.IN_PLACE),
    MOVE_COLUMN(true, AlterAlgorithm.REBUILD),
    ADD_OR_DROP_COLUMN(true, AlterAlgorithm.REBUILD),
    REBUILD(false, AlterAlgorithm.REBUILD),
    ADD_AUTO_INCREMENT(false, AlterAlgorithm.REBUILD),
    COPY(false, AlterAlgorithm.COPY);

    private final boolean canBeInstant;
    private final AlterAlgorithm fallback;

    Kind(boolean canBeInstant, AlterAlgorithm fallback) {
      this.canBeInstant = canBeInstant;
      this.fallback = fallback;
    }
  }

  private static final AlterCost INSTANT =
      new AlterCost(AlterAlgorithm.INSTANT, false, "a change of metadata");

  private final Map<Kind, String> causes = new EnumMap<>(Kind.class);
  private @Nullable String lockCause;
  private @Nullable AlterCost limitedRebuild;

  void add(Kind kind, String cause) {
    causes.putIfAbsent(kind, cause);
  }

  /** Adds an operation during which writes wait, whatever the algorithm. */
  void addLocking(Kind kind, String cause) {
    add(kind, cause);
    lockCause = cause;
  }

  /** Makes a statement that would rebuild the table block writes, and use {@code algorithm}. */
  void limitRebuild(AlterAlgorithm algorithm, String cause) {
    limitedRebuild = new AlterCost(algorithm, true, cause);
  }

  boolean hasAny(Kind... kinds) {
    return Arrays.stream(kinds).anyMatch(causes::containsKey);
  }

  /** Another engine than InnoDB copies the table for all but a few changes of metadata. */
  AlterCost chooseAlgorithmOutsideInnodb() {
    return hasOnly(Kind.SET_METADATA, Kind.RENAME_COLUMN, Kind.SET_TABLE_OPTION, Kind.ALTER_INDEX)
        ? INSTANT
        : new AlterCost(AlterAlgorithm.COPY, true, "an engine other than InnoDB");
  }

  AlterCost chooseAlgorithm() {
    if (isInstant()) {
      return INSTANT;
    }
    Kind last = causes.keySet().stream().max(Kind::compareTo).orElseThrow();
    String cause = requireNonNull(causes.get(last));
    AlterAlgorithm algorithm = last.fallback;
    if (algorithm == AlterAlgorithm.IN_PLACE
        && hasAny(Kind.SET_TABLE_OPTION)
        && !hasOnly(Kind.SET_METADATA, Kind.SET_TABLE_OPTION)) {
      algorithm = AlterAlgorithm.REBUILD;
      cause += " together with " + causes.get(Kind.SET_TABLE_OPTION);
    }
    if (algorithm == AlterAlgorithm.COPY) {
      return new AlterCost(algorithm, true, cause);
    }
    if (hasAny(Kind.ADD_VIRTUAL_COLUMN, Kind.DROP_VIRTUAL_COLUMN, Kind.SHIFT_VIRTUAL_COLUMN)
        && !hasOnly(
            Kind.ADD_VIRTUAL_COLUMN,
            Kind.DROP_VIRTUAL_COLUMN,
            Kind.SHIFT_VIRTUAL_COLUMN,
            Kind.ADD_INDEX,
            Kind.DROP_INDEX)) {
      return new AlterCost(
          AlterAlgorithm.COPY,
          true,
          cause + " while a virtual column or functional index is added, dropped or moved");
    }
    if (algorithm == AlterAlgorithm.REBUILD
        && limitedRebuild != null
        && !hasAny(Kind.ADD_AUTO_INCREMENT)) {
      return new AlterCost(
          limitedRebuild.algorithm(), true, cause + " in " + limitedRebuild.cause());
    }
    return new AlterCost(algorithm, lockCause != null, lockCause == null ? cause : lockCause);
  }

  private boolean isInstant() {
    if (!causes.keySet().stream().allMatch(kind -> kind.canBeInstant)) {
      return false;
    }
    if (hasAny(Kind.ADD_OR_DROP_COLUMN)) {
      return true;
    }
    return !hasAny(Kind.MOVE_COLUMN)
        && !(hasAny(Kind.RENAME_COLUMN)
            && hasAny(Kind.ADD_VIRTUAL_COLUMN, Kind.DROP_VIRTUAL_COLUMN));
  }

  private boolean hasOnly(Kind... kinds) {
    return causes.keySet().stream()
        .allMatch(kind -> kind == Kind.FORBID_INSTANT || Arrays.asList(kinds).contains(kind));
  }
}
