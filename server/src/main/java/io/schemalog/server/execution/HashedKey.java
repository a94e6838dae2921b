package io.schemalog.server.execution;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An encoded key in a hash map. The JDK's hashes of byte arrays give 200,000 consecutive integer
 * keys only about 11,000 values. The array must not be modified.
 */
public final class HashedKey implements Comparable<HashedKey> {
  /** 2^64 divided by the golden ratio, which spreads each byte over the high bits. */
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final byte[] bytes;
  private final int hash;

  public HashedKey(byte[] bytes) {
    long state = 1;
    for (byte element : bytes) {
      state = (state + element) * MULTIPLIER;
    }
    this.bytes = bytes;
    this.hash = (int) (state >>> Integer.SIZE);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof HashedKey key && Arrays.equals(bytes, key.bytes);
  }

  @Override
  public int hashCode() {
    return hash;
  }

  /** Lets a hash map find colliding keys in logarithmic time. */
  @Override
  public int compareTo(HashedKey other) {
    return Arrays.compareUnsigned(bytes, other.bytes);
  }
}
