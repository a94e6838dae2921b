package io.schemalog.workload.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.workload.load.CompletedOperation;
import io.schemalog.workload.load.OperationKind;
import io.schemalog.workload.load.RequestOutcome;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

final class LinearizabilityCheckerTest {
  @Test
  void acceptsEitherValueDuringWrite() {
    assertThat(check(1, update(10, 40), read(11, 12, 0), read(13, 14, 1))).isEmpty();
  }

  @Test
  void detectsStaleRead() {
    assertThat(check(1, update(10, 20), read(21, 22, 0))).isPresent();
  }

  @Test
  void detectsValueThatGoesBack() {
    assertThat(check(1, update(10, 40), read(11, 12, 1), read(13, 14, 0))).isPresent();
  }

  @Test
  void detectsLostAndRepeatedWrite() {
    assertThat(check(1, update(10, 20), update(30, 40))).isPresent();
    assertThat(check(2, update(10, 20))).isPresent();
  }

  @Test
  void detectsLostUpdateOfTransactions() {
    CompletedOperation transaction =
        create(OperationKind.TRANSACTION, 10, 20, RequestOutcome.SUCCEEDED, 0);
    assertThat(check(2, transaction, transaction)).isPresent();
  }

  @Test
  void acceptsUnknownWriteThatTakesEffectLateOrNever() {
    CompletedOperation unknown = create(OperationKind.UPDATE, 10, 20, RequestOutcome.UNKNOWN, 0);
    assertThat(check(0, unknown)).isEmpty();
    assertThat(check(1, unknown, read(30, 31, 0), read(50, 51, 1))).isEmpty();
  }

  @Property(tries = 20_000)
  void agreesWithExhaustiveSearch(@ForAll long seed) {
    Random random = new Random(seed);
    List<Integer> times = new ArrayList<>(IntStream.range(0, 12).boxed().toList());
    Collections.shuffle(times, random);
    List<CompletedOperation> operations = new ArrayList<>();
    for (int index = 0; index < times.size(); index += 2) {
      int sent = Math.min(times.get(index), times.get(index + 1));
      int completed = Math.max(times.get(index), times.get(index + 1));
      operations.add(
          random.nextBoolean()
              ? read(sent, completed, random.nextInt(3))
              : create(
                  OperationKind.UPDATE,
                  sent,
                  completed,
                  random.nextInt(4) == 0 ? RequestOutcome.UNKNOWN : RequestOutcome.SUCCEEDED,
                  0));
    }
    int finalRevision = 1 + random.nextInt(3);
    assertThat(LinearizabilityChecker.findViolation(operations, finalRevision).isEmpty())
        .isEqualTo(canLinearize(operations, 0, finalRevision));
  }

  private static boolean canLinearize(
      List<CompletedOperation> remaining, int revision, int finalRevision) {
    if (revision == finalRevision
        && remaining.stream()
            .allMatch(operation -> operation.outcome() == RequestOutcome.UNKNOWN)) {
      return true;
    }
    for (CompletedOperation next : remaining) {
      boolean preceded =
          remaining.stream()
              .anyMatch(other ->
                  other.outcome() == RequestOutcome.SUCCEEDED
                      && other.completedNanos() < next.sentNanos());
      if (!preceded && (next.kind().isWrite() || next.revision() == revision)) {
        List<CompletedOperation> rest =
            remaining.stream().filter(other -> !other.equals(next)).toList();
        if (canLinearize(rest, revision + (next.kind().isWrite() ? 1 : 0), finalRevision)) {
          return true;
        }
      }
    }
    return false;
  }

  private static Optional<String> check(long finalRevision, CompletedOperation... operations) {
    return LinearizabilityChecker.findViolation(List.of(operations), finalRevision);
  }

  private static CompletedOperation update(long sent, long completed) {
    return create(OperationKind.UPDATE, sent, completed, RequestOutcome.SUCCEEDED, 0);
  }

  private static CompletedOperation read(long sent, long completed, long revision) {
    return create(
        OperationKind.READ_ALL_COLUMNS, sent, completed, RequestOutcome.SUCCEEDED, revision);
  }

  private static CompletedOperation create(
      OperationKind kind, long sent, long completed, RequestOutcome outcome, long revision) {
    return new CompletedOperation(
        kind, 0, 0, 0, false, 0, sent, sent, completed, outcome, revision, 0, 0);
  }
}
