package io.schemalog.server.storage.tree;

import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An iterator that is defined by one function, which returns null at the end. */
public final class LookaheadIterator<T> implements Iterator<T> {
  private final Supplier<@Nullable T> source;
  private @Nullable T next;
  private boolean finished;

  public LookaheadIterator(Supplier<@Nullable T> source) {
    this.source = source;
  }

  /** Returns the results of {@code mapper} for the elements of {@code input}, without the nulls. */
  public static <S, T> Iterator<T> mapNonNull(Iterator<S> input, Function<S, @Nullable T> mapper) {
    return new LookaheadIterator<T>(() -> {
      while (input.hasNext()) {
        T result = mapper.apply(input.next());
        if (result != null) {
          return result;
        }
      }
      return null;
    });
  }

  public @Nullable T peek() {
    if (next == null && !finished) {
      next = source.get();
      finished = next == null;
    }
    return next;
  }

  @Override
  public boolean hasNext() {
    return peek() != null;
  }

  @Override
  public T next() {
    T result = peek();
    if (result == null) {
      throw new NoSuchElementException();
    }
    next = null;
    return result;
  }
}
