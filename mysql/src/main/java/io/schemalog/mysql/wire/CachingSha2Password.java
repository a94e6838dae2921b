package io.schemalog.mysql.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** The challenge-response exchange ("fast authentication") of {@code caching_sha2_password}. */
public final class CachingSha2Password {
  public static final String PLUGIN_NAME = "caching_sha2_password";
  public static final int NONCE_LENGTH = 20;

  /** Follows {@link Marker#AUTH_MORE_DATA} when the scramble is accepted; an OK packet is next. */
  public static final int FAST_AUTH_SUCCESS = 3;

  private CachingSha2Password() {}

  /** Returns SHA256(password) XOR SHA256(SHA256(SHA256(password)), nonce). */
  public static byte[] computeScramble(String password, byte[] nonce) {
    MessageDigest sha256 = createDigest();
    byte[] scramble = sha256.digest(password.getBytes(UTF_8));
    sha256.update(sha256.digest(scramble));
    byte[] mask = sha256.digest(nonce);
    for (int index = 0; index < scramble.length; index++) {
      scramble[index] ^= mask[index];
    }
    return scramble;
  }

  private static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK provides SHA-256", e);
    }
  }
}
