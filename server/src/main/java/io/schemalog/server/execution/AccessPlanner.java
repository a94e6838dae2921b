package io.schemalog.server.execution;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.row.KeyCodec;
import io.schemalog.codec.ByteWriter;
import io.schemalog.plan.ColumnCondition;
import io.schemalog.plan.Evaluator;
import io.schemalog.plan.Expression;
import io.schemalog.plan.Operator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Chooses the index and the ranges for one execution, when the parameters are known. */
record AccessPlanner(CompiledPlan compiled, Evaluator evaluator) {
  /** Bounds the product of IN lists on several key parts. A single list is never cut off. */
  private static final int MAX_COMBINED_RANGES = 10_000;

  private static final List<byte[]> EMPTY_PREFIX = List.of(new byte[0]);

  AccessPath choosePath(TableReader table) {
    AccessPath best = buildPath(compiled.keys().primaryKey().index());
    if (best.isWholeKey() || compiled.columnConditions().isEmpty()) {
      return best;
    }
    for (IndexDefinition index : table.definition().indexes()) {
      boolean ordered =
          index.kind() == IndexDefinition.Kind.UNIQUE
              || index.kind() == IndexDefinition.Kind.NON_UNIQUE;
      AccessPath path = ordered && index.visible() ? buildPath(index) : best;
      if (path.computeRank() > best.computeRank()
          && (path.ranges().isEmpty() || table.scanIndex(index, path.ranges().get(0)) != null)) {
        best = path;
      }
    }
    return best;
  }

  private AccessPath buildPath(IndexDefinition index) {
    List<byte[]> prefixes = EMPTY_PREFIX;
    List<Expression> filter = compiled.selection().conditions();
    int fixedPartCount = 0;
    boolean searchable = true;
    for (IndexDefinition.KeyPart part : index.parts()) {
      searchable = KeyCodec.isSearchable(compiled.keys().definition(), index, part);
      ColumnCondition equality = findEquality(part);
      List<Object> values =
          equality == null ? null : equality.evaluateKeyValues(evaluator, getType(equality));
      if (!searchable
          || equality == null
          || values == null
          || (prefixes.size() > 1
              && (long) prefixes.size() * values.size() > MAX_COMBINED_RANGES)) {
        break;
      }
      prefixes = extendPrefixes(prefixes, values, getType(equality), part);
      filter = part.prefixLength() == 0 ? removeConjunct(filter, equality.conjunct()) : filter;
      fixedPartCount++;
    }
    boolean unbounded = !searchable || fixedPartCount == index.parts().size();
    byte[] lower = unbounded ? null : findBound(index.parts().get(fixedPartCount), true);
    byte[] upper = unbounded ? null : findBound(index.parts().get(fixedPartCount), false);
    List<KeyRange> ranges = new ArrayList<>(prefixes.size());
    for (byte[] prefix : prefixes) {
      byte[] from = lower == null ? prefix : concatenate(prefix, lower);
      byte[] to = upper == null ? KeyRange.computePrefixEnd(prefix) : concatenate(prefix, upper);
      if (Arrays.compareUnsigned(from, to) < 0) {
        ranges.add(new KeyRange(from, to));
      }
    }
    return new AccessPath(index, ranges, fixedPartCount, lower != null || upper != null, filter);
  }

  private @Nullable ColumnCondition findEquality(IndexDefinition.KeyPart part) {
    for (ColumnCondition condition : compiled.columnConditions()) {
      if (condition.operator() == Operator.IN
          && getField(condition).columnId() == part.columnId()) {
        return condition;
      }
    }
    return null;
  }

  /** Returns the tightest inclusive lower or exclusive upper bound on {@code part}, if any. */
  private byte @Nullable [] findBound(IndexDefinition.KeyPart part, boolean lower) {
    Operator strict = lower ? Operator.GREATER : Operator.LESS;
    Operator inclusive = lower ? Operator.GREATER_OR_EQUAL : Operator.LESS_OR_EQUAL;
    byte[] tightest = null;
    for (ColumnCondition condition : compiled.columnConditions()) {
      if (getField(condition).columnId() != part.columnId()
          || (condition.operator() != strict && condition.operator() != inclusive)) {
        continue;
      }
      List<Object> values = condition.evaluateKeyValues(evaluator, getType(condition));
      if (values == null || values.isEmpty()) {
        continue;
      }
      byte[] key = encodePart(EMPTY_PREFIX.get(0), values.get(0), getType(condition), part);
      // A truncated key part does not tell the bound from the values that extend it.
      boolean includesKey = condition.operator() == inclusive || part.prefixLength() > 0;
      byte[] bound = includesKey == lower ? key : KeyRange.computePrefixEnd(key);
      if (tightest == null || (Arrays.compareUnsigned(bound, tightest) > 0) == lower) {
        tightest = bound;
      }
    }
    return tightest;
  }

  private static List<byte[]> extendPrefixes(
      List<byte[]> prefixes, List<Object> values, ColumnType type, IndexDefinition.KeyPart part) {
    if (prefixes.size() == 1 && values.size() == 1) {
      return List.of(encodePart(prefixes.get(0), values.get(0), type, part));
    }
    Set<byte[]> extended = new TreeSet<>(Arrays::compareUnsigned);
    for (byte[] prefix : prefixes) {
      for (Object value : values) {
        extended.add(encodePart(prefix, value, type, part));
      }
    }
    return List.copyOf(extended);
  }

  private static byte[] encodePart(
      byte[] prefix, Object value, ColumnType type, IndexDefinition.KeyPart part) {
    ByteWriter key = new ByteWriter(prefix.length + 16);
    key.writeRaw(prefix);
    KeyCodec.writePart(value, type, part.prefixLength(), key);
    return key.toByteArray();
  }

  private static List<Expression> removeConjunct(List<Expression> conjuncts, Expression conjunct) {
    if (conjuncts.size() == 1 && conjuncts.get(0).equals(conjunct)) {
      return List.of();
    }
    List<Expression> remaining = new ArrayList<>(conjuncts);
    remaining.remove(conjunct);
    return remaining;
  }

  private static byte[] concatenate(byte[] prefix, byte[] suffix) {
    byte[] joined = Arrays.copyOf(prefix, prefix.length + suffix.length);
    System.arraycopy(suffix, 0, joined, prefix.length, suffix.length);
    return joined;
  }

  private static Expression.Field getField(ColumnCondition condition) {
    return (Expression.Field) condition.column();
  }

  private static ColumnType getType(ColumnCondition condition) {
    return getField(condition).type();
  }
}
