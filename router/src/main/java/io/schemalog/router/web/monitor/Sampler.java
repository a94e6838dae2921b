package io.schemalog.router.web.monitor;

import io.schemalog.protocol.rpc.Futures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Caches a value that is slow to read, so that a request never waits for a node that is down.
 * However many browsers poll, one read runs at a time, and none runs without a request.
 * Thread-safe.
 */
public final class Sampler<T> {
  /** How long after the start of a read a request still waits for it. */
  static final Duration MAX_WAIT = Duration.ofMillis(300);

  /** A read that takes longer is reported as an error until it finishes. */
  static final Duration READ_TIMEOUT = Duration.ofSeconds(5);

  /**
   * The last value that was read.
   *
   * @param value null until a read has succeeded
   * @param ageMillis the time since the read of {@code value} began
   * @param isCurrent false if a later value is overdue, or there is none
   * @param error why the latest read gave no value
   */
  public record Sample<T>(
      @Nullable T value, long ageMillis, boolean isCurrent, @Nullable String error) {
    public <R> Sample<R> map(Function<T, R> mapper) {
      return new Sample<>(value == null ? null : mapper.apply(value), ageMillis, isCurrent, error);
    }

    /** Returns this sample as outdated, for a caller that knows that its source is down. */
    public Sample<T> withError(String reason) {
      return new Sample<>(value, ageMillis, false, reason);
    }

    public @Nullable T findCurrentValue() {
      return isCurrent ? value : null;
    }
  }

  private final Supplier<T> source;
  private final Duration interval;
  private final LongSupplier nanoClock;
  private @Nullable CompletableFuture<Void> read;
  private long readStartNanos;
  private @Nullable T value;
  private long valueNanos;
  private @Nullable String error;

  public Sampler(Supplier<T> source, Duration interval, LongSupplier nanoClock) {
    this.source = source;
    this.interval = interval;
    this.nanoClock = nanoClock;
  }

  /** Starts a read unless one is running, or began less than the interval ago. Does not block. */
  public synchronized CompletableFuture<Void> startRead() {
    if (read == null || (read.isDone() && getAge(readStartNanos).compareTo(interval) >= 0)) {
      long startNanos = nanoClock.getAsLong();
      readStartNanos = startNanos;
      read =
          CompletableFuture.runAsync(
              () -> readSource(startNanos),
              Thread.ofPlatform().name("page-sampler").daemon()::start);
    }
    return read;
  }

  /** Returns the latest sample. Blocks for at most {@link #MAX_WAIT}. */
  public Sample<T> getSample() {
    Futures.awaitCompletion(startRead(), getRemainingWait());
    return createSample();
  }

  private synchronized Duration getRemainingWait() {
    return MAX_WAIT.minus(getAge(readStartNanos));
  }

  private synchronized Sample<T> createSample() {
    boolean isOverdue =
        read != null && !read.isDone() && getAge(readStartNanos).compareTo(READ_TIMEOUT) > 0;
    String reason =
        error == null && isOverdue ? "no answer within " + READ_TIMEOUT.toSeconds() + " s" : error;
    Duration age = value == null ? Duration.ZERO : getAge(valueNanos);
    boolean isCurrent =
        value != null
            && reason == null
            && age.compareTo(interval.plus(READ_TIMEOUT.multipliedBy(2))) <= 0;
    return new Sample<>(value, age.toMillis(), isCurrent, reason);
  }

  private void readSource(long startNanos) {
    try {
      T result = source.get();
      synchronized (this) {
        value = result;
        valueNanos = startNanos;
        error = null;
      }
    } catch (RuntimeException e) {
      synchronized (this) {
        error = e.getMessage() == null ? e.toString() : e.getMessage();
      }
    }
  }

  private Duration getAge(long startNanos) {
    return Duration.ofNanos(nanoClock.getAsLong() - startNanos);
  }
}
