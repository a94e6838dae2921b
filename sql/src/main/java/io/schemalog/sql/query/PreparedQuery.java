package io.schemalog.sql.query;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.Values;
import io.schemalog.plan.Arithmetic;
import io.schemalog.plan.Expression;
import io.schemalog.sql.parser.StatementDigest;
import io.schemalog.sql.query.syntax.ScannedStatement;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.InstantSource;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A prepared statement. It holds no plan, so no schema change invalidates it. Immutable but for one
 * cached value, which any thread may compute.
 */
public final class PreparedQuery {
  /** The MySQL protocol counts parameters in 16 bits. */
  private static final int MAX_PARAMETER_COUNT = 65_535;

  private static final int MAX_DECIMAL_DIGITS = 400;

  private static final TableDefinition UNKNOWN_TABLE = TableDefinition.of(List.of(), List.of());

  /** The results of {@link ExactParameters} for the definitions with {@code fingerprints}. */
  private record ExactValues(
      List<Fingerprint> fingerprints,
      BitSet indexes,
      BitSet approximateIndexes,
      BitSet integerIndexes,
      BitSet comparedIndexes,
      Shape integerShape) {
    boolean hasOnlyIntegers(@Nullable Object[] values) {
      return integerIndexes.stream()
          .allMatch(index -> values[index] == null || values[index] instanceof Long);
    }
  }

  private final Shape shape;
  private final ScannedStatement scanned;
  private final long digestId;
  private final InstantSource clock;
  private final Supplier<List<TableDefinition>> definitions;
  private @Nullable ExactValues exactValues;

  PreparedQuery(Shape shape, ScannedStatement scanned, InstantSource clock) {
    this(shape, scanned, clock, List::of);
  }

  private PreparedQuery(
      Shape shape,
      ScannedStatement scanned,
      InstantSource clock,
      Supplier<List<TableDefinition>> definitions) {
    if (scanned.placeholderCount() > MAX_PARAMETER_COUNT) {
      throw new SqlException(
          SqlError.TOO_MANY_PLACEHOLDERS,
          "Prepared statement contains more than " + MAX_PARAMETER_COUNT + " placeholders");
    }
    this.shape = shape;
    this.scanned = scanned;
    this.digestId = shape.getDigest().computeId(scanned.tableName());
    this.clock = clock;
    this.definitions = definitions;
  }

  /**
   * Returns this statement with the source of its table's definitions, which type its arguments.
   */
  public PreparedQuery withDefinitions(Supplier<List<TableDefinition>> currentDefinitions) {
    return new PreparedQuery(shape, scanned, clock, currentDefinitions);
  }

  /** Returns a template, which lacks the table. */
  public StatementDigest getDigest() {
    return shape.getDigest();
  }

  /** Returns the id of the digest with its table. */
  public long getDigestId() {
    return digestId;
  }

  public int parameterCount() {
    return scanned.placeholderCount();
  }

  public @Nullable String databaseName() {
    return scanned.databaseName();
  }

  public String tableName() {
    return scanned.tableName();
  }

  /** Returns the indexes of the parameters that take a BIGINT UNSIGNED under {@code definition}. */
  public BitSet findUnsignedParameters(TableDefinition definition) {
    return UnsignedParameters.find(shape, scanned, definition);
  }

  /** Returns the indexes of the parameters in arithmetic that is not on integers. */
  public BitSet findFractionalParameters() {
    BitSet valueIndexes = new BitSet();
    definitions
        .get()
        .forEach(definition ->
            valueIndexes.or(
                new ExactParameters(shape, scanned, definition).findFractionalIndexes()));
    BitSet parameters = new BitSet();
    int parameterIndex = 0;
    for (int index = 0; index < scanned.values().length; index++) {
      if (ScannedStatement.PLACEHOLDER.equals(scanned.values()[index])) {
        parameters.set(parameterIndex++, valueIndexes.get(index));
      }
    }
    return parameters;
  }

  /** Returns one execution. Arguments are as in {@link Values}, or {@link BigInteger}s. */
  public Query bind(@Nullable Object[] arguments) {
    return bind(arguments, Collation.SERVER_DEFAULT, false);
  }

  /** Like {@link #bind(Object[])}, for a connection that has other settings. */
  public Query bind(
      @Nullable Object[] arguments, Collation connectionCollation, boolean allowsDivisionByZero) {
    if (arguments.length != parameterCount()) {
      throw new SqlException(
          SqlError.WRONG_ARGUMENTS,
          "Expected " + parameterCount() + " arguments, found " + arguments.length);
    }
    @Nullable Object[] values = scanned.values().clone();
    int argumentIndex = 0;
    ExactValues conversions = null;
    BitSet argumentIndexes = new BitSet();
    for (int index = 0; index < values.length; index++) {
      if (ScannedStatement.PLACEHOLDER.equals(values[index])) {
        Object argument = arguments[argumentIndex++];
        argumentIndexes.set(index);
        if (argument instanceof String text) {
          conversions = conversions == null ? findConversions() : conversions;
          argument = conversions.indexes().get(index) ? Arithmetic.toExactOperand(text) : text;
        } else if (argument instanceof Long integer && shape.mayMultiplyOrDivide()) {
          conversions = conversions == null ? findConversions() : conversions;
          argument =
              conversions.approximateIndexes().get(index)
                  ? Double.valueOf(integer.doubleValue())
                  : argument;
        } else if (argument instanceof Double number && Arithmetic.isLargeInteger(number)) {
          // Unlike a literal, MySQL converts an argument by its shortest decimal digits.
          conversions = conversions == null ? findConversions() : conversions;
          argument =
              conversions.comparedIndexes().get(index)
                  ? BigDecimal.valueOf(number).toBigInteger()
                  : argument;
        }
        values[index] = normalizeArgument(argument);
      }
    }
    Shape boundShape = shape;
    if (conversions != null
        && !conversions.integerShape().equals(shape)
        && conversions.hasOnlyIntegers(values)) {
      boundShape = conversions.integerShape();
    }
    return Query.create(
        boundShape,
        scanned,
        values,
        clock.instant(),
        connectionCollation,
        allowsDivisionByZero,
        argumentIndexes);
  }

  /** While the shards differ, an argument is exact if it is so on any of them. */
  private ExactValues findConversions() {
    List<TableDefinition> known = definitions.get();
    List<Fingerprint> fingerprints = known.stream().map(TableDefinition::fingerprint).toList();
    ExactValues cached = exactValues;
    if (cached == null || !cached.fingerprints().equals(fingerprints)) {
      BitSet indexes = new BitSet();
      BitSet approximateIndexes = new BitSet();
      BitSet integerIndexes = new BitSet();
      BitSet comparedIndexes = new BitSet();
      Set<Expression> quotients = null;
      for (TableDefinition definition : known.isEmpty() ? List.of(UNKNOWN_TABLE) : known) {
        ExactParameters parameters = new ExactParameters(shape, scanned, definition);
        indexes.or(parameters.findValueIndexes());
        approximateIndexes.or(parameters.findApproximateIndexes());
        integerIndexes.or(parameters.findIntegerIndexes());
        comparedIndexes.or(parameters.findComparedIndexes());
        quotients = quotients == null ? new HashSet<>(parameters.getIntegerQuotients()) : quotients;
        quotients.retainAll(parameters.getIntegerQuotients());
      }
      approximateIndexes.andNot(indexes);
      cached =
          new ExactValues(
              fingerprints,
              indexes,
              approximateIndexes,
              integerIndexes,
              comparedIndexes,
              IntegerQuotients.rewriteShape(shape, scanned, requireNonNull(quotients)));
      exactValues = cached;
    }
    return cached;
  }

  private static @Nullable Object normalizeArgument(@Nullable Object argument) {
    if (argument instanceof Long || !(argument instanceof Number number)) {
      return argument;
    }
    if (number instanceof BigInteger integer) {
      return Values.fromInteger(integer);
    }
    if (number instanceof BigDecimal decimal) {
      if (decimal.precision() + Math.abs((long) decimal.scale()) <= MAX_DECIMAL_DIGITS) {
        return decimal.scale() < 0 ? decimal.setScale(0) : decimal;
      }
    } else if (Double.isFinite(number.doubleValue())) {
      return number;
    }
    throw new SqlException(
        SqlError.WRONG_ARGUMENTS,
        "A numeric argument is not finite or has more than " + MAX_DECIMAL_DIGITS + " digits");
  }
}
