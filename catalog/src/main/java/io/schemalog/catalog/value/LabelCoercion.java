package io.schemalog.catalog.value;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.ColumnType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Coercion to ENUM and SET, from labels or from their numbers. */
final class LabelCoercion {
  private static final Pattern DIGITS = Pattern.compile(" *\\+?\\d{1,20}");

  private LabelCoercion() {}

  static String toEnum(Object value, CoercionTarget target) {
    List<String> labels = target.type().labels();
    if (!(value instanceof Number)) {
      value = ValueText.stripTrailingSpaces(decode(value, target));
      int index = findLabel((String) value, target.type());
      if (index >= 0) {
        return labels.get(index);
      }
    }
    BigInteger number = toNumber(value, target);
    if (number.signum() <= 0 || number.compareTo(BigInteger.valueOf(labels.size())) > 0) {
      throw target.createTruncatedError();
    }
    return labels.get(number.intValue() - 1);
  }

  static String toSet(Object value, CoercionTarget target) {
    List<String> labels = target.type().labels();
    BigInteger mask =
        value instanceof Number ? null : findLabels(decode(value, target), target.type());
    if (mask == null) {
      mask = toNumber(value, target);
    }
    if (mask.signum() < 0 || mask.bitLength() > labels.size()) {
      throw target.createTruncatedError();
    }
    return IntStream.range(0, labels.size())
        .filter(mask::testBit)
        .mapToObj(labels::get)
        .collect(Collectors.joining(","));
  }

  private static String decode(Object value, CoercionTarget target) {
    String charset = requireNonNull(target.type().collation()).charset();
    String text =
        value instanceof byte[] bytes
            ? CharacterSets.decode(bytes, charset)
            : ValueText.format(value);
    if (text == null) {
      throw target.createTruncatedError();
    }
    return text;
  }

  private static @Nullable BigInteger findLabels(String text, ColumnType type) {
    BigInteger mask = BigInteger.ZERO;
    String members = ValueText.stripTrailingSpaces(text);
    if (members.isEmpty()) {
      return mask;
    }
    for (String label : members.split(",", -1)) {
      int index = findLabel(label, type);
      if (index < 0) {
        return null;
      }
      mask = mask.setBit(index);
    }
    return mask;
  }

  private static int findLabel(String label, ColumnType type) {
    List<String> labels = type.labels();
    int exactIndex = labels.indexOf(label);
    if (exactIndex >= 0) {
      return exactIndex;
    }
    Collation collation = requireNonNull(type.collation());
    if (collation.isComparable() && !CharacterSets.canEncode(label, collation.charset())) {
      return -1;
    }
    Comparator<String> order = collation.getLabelOrder();
    return IntStream.range(0, labels.size())
        .filter(index -> order.compare(labels.get(index), label) == 0)
        .findFirst()
        .orElse(-1);
  }

  private static BigInteger toNumber(Object value, CoercionTarget target) {
    if (value instanceof Number number && Double.isFinite(number.doubleValue())) {
      return new BigDecimal(number.toString()).toBigInteger();
    }
    String text = ValueText.format(value);
    if (!DIGITS.matcher(text).matches()) {
      throw target.createTruncatedError();
    }
    return new BigInteger(text.strip());
  }
}
