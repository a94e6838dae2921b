package io.schemalog.protocol.rpc;

import io.schemalog.protocol.cluster.BlockingCalls;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** Blocking calls without checked exceptions, for callers that run on a thread of their own. */
public final class Futures {
  private Futures() {}

  /** Waits for {@code future}; an {@link IOException} becomes an {@link UncheckedIOException}. */
  public static <T> T await(Future<T> future) {
    BlockingCalls.assertOffEventLoop();
    try {
      return future.get();
    } catch (InterruptedException e) {
      throw toCancellation(e);
    } catch (ExecutionException e) {
      throw switch (e.getCause()) {
        case RuntimeException cause -> cause;
        case IOException cause -> new UncheckedIOException(cause.getMessage(), cause);
        case null, default -> new CompletionException(e.getCause());
      };
    }
  }

  /** Returns whether {@code future} completes, normally or not, within {@code timeout}. */
  public static boolean awaitCompletion(Future<?> future, Duration timeout) {
    BlockingCalls.assertOffEventLoop();
    try {
      future.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
      return true;
    } catch (InterruptedException e) {
      throw toCancellation(e);
    } catch (ExecutionException | TimeoutException _) {
      return future.isDone();
    }
  }

  public static void sleep(Duration duration) {
    BlockingCalls.assertOffEventLoop();
    try {
      Thread.sleep(duration);
    } catch (InterruptedException e) {
      throw toCancellation(e);
    }
  }

  /** Applies {@code function} to all inputs on virtual threads, and returns results in order. */
  public static <T, R> List<R> mapConcurrently(
      Collection<T> inputs, int maxConcurrency, Function<T, R> function) {
    BlockingCalls.assertOffEventLoop();
    return inputs.stream().gather(Gatherers.mapConcurrent(maxConcurrency, function)).toList();
  }

  /**
   * Runs {@code action} for all inputs on virtual threads, waits for all and rethrows a failure.
   */
  public static <T> void forEachConcurrently(
      Collection<T> inputs, int maxConcurrency, Consumer<T> action) {
    var _ =
        mapConcurrently(
            inputs,
            maxConcurrency,
            input -> {
              action.accept(input);
              return input;
            });
  }

  /** Returns the failure of the stage that failed, which dependent stages report wrapped. */
  public static Throwable unwrapFailure(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }

  private static CancellationException toCancellation(InterruptedException cause) {
    Thread.currentThread().interrupt();
    CancellationException cancellation = new CancellationException("interrupted");
    cancellation.initCause(cause);
    return cancellation;
  }
}
