package io.schemalog.plan;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.TypeKind;
import java.util.List;

/** MySQL's rules for the collation of an expression. A column's prevails over a constant's. */
public final class CollationRules {
  /** Stands for the connection's collation, which applies where no string column is involved. */
  public static final Collation CONNECTION = new Collation("utf8mb4_of_connection");

  /** Results from columns whose collations have no precedence. Such a value cannot be compared. */
  public static final Collation CONFLICT = new Collation("utf8mb4_conflict");

  /**
   * Replaces the connection's collation in a statement whose introducers give some literals another
   * one. Strings that come from no column then cannot be compared.
   */
  public static final Collation INTRODUCED = new Collation("utf8mb4_introduced");

  /** Each of these character sets contains those before it, and prevails over them. */
  private static final List<String> NESTED_CHARACTER_SETS =
      List.of("ascii", "latin1", "utf8mb3", "utf8mb4");

  private CollationRules() {}

  /** Returns the collation of the value of {@code expression}. */
  public static Collation deriveCollation(Expression expression) {
    if (expression instanceof Expression.Field field) {
      Collation declared = field.type().collation();
      if (declared != null) {
        return declared;
      }
      return field.type().family() == TypeKind.Family.BYTES ? Collation.BINARY : CONNECTION;
    }
    return expression instanceof Expression.Call call && !call.operator().isComparison()
        ? call.collation()
        : CONNECTION;
  }

  /** Returns the collation in which {@code operator} compares or returns {@code operands}. */
  static Collation deriveCollation(Operator operator, List<Expression> operands) {
    Collation combined = CONNECTION;
    if (operator.isComparison() || operator == Operator.COALESCE || operator == Operator.CONCAT) {
      for (Expression operand : operands) {
        combined = combine(combined, deriveCollation(operand));
      }
    }
    return combined;
  }

  /** Returns the collation that prevails, whose character set holds the text of both. */
  public static Collation combine(Collation first, Collation second) {
    if (first.equals(CONNECTION) || first.equals(second)) {
      return second;
    } else if (second.equals(CONNECTION)) {
      return first;
    } else if (first.equals(CONFLICT) || second.equals(CONFLICT)) {
      return CONFLICT;
    } else if (first.equals(Collation.BINARY) || second.equals(Collation.BINARY)) {
      return Collation.BINARY;
    } else if (first.charset().equals(second.charset())) {
      return isBin(first) == isBin(second) ? CONFLICT : isBin(first) ? first : second;
    }
    int firstRank = NESTED_CHARACTER_SETS.indexOf(first.charset());
    int secondRank = NESTED_CHARACTER_SETS.indexOf(second.charset());
    return Math.min(firstRank, secondRank) < 0 ? CONFLICT : firstRank > secondRank ? first : second;
  }

  private static boolean isBin(Collation collation) {
    return collation.name().endsWith("_bin");
  }
}
