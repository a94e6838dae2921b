package io.schemalog.protocol.datagram;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * AES-128-GCM under one association's key. The nonce is the direction and the sequence number, so
 * the key serves both directions, and a datagram cannot be reflected to its sender.
 */
final class DatagramCipher {
  static final int KEY_BYTES = 16;
  static final int TAG_BYTES = 16;

  private static final int NONCE_BYTES = 12;

  private final SecretKeySpec key;
  private final Cipher cipher;

  DatagramCipher(byte[] key) {
    this.key = new SecretKeySpec(key, "AES");
    try {
      cipher = Cipher.getInstance("AES/GCM/NoPadding");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM is not available", e);
    }
  }

  /** Encrypts the {@code length} bytes after the header in place, and appends the tag. */
  void encrypt(boolean fromClient, long sequence, ByteBuffer datagram, int length) {
    transform(Cipher.ENCRYPT_MODE, fromClient, sequence, datagram, length);
  }

  /** Decrypts {@code length} bytes, which end with the tag, in place. False if they are forged. */
  boolean decrypt(boolean fromClient, long sequence, ByteBuffer datagram, int length) {
    return transform(Cipher.DECRYPT_MODE, fromClient, sequence, datagram, length);
  }

  private boolean transform(
      int mode, boolean fromClient, long sequence, ByteBuffer datagram, int length) {
    byte[] nonce =
        ByteBuffer.allocate(NONCE_BYTES).putInt(fromClient ? 1 : 0).putLong(sequence).array();
    byte[] array = datagram.array();
    int offset = datagram.arrayOffset() + Association.HEADER_BYTES;
    try {
      cipher.init(mode, key, new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce));
      cipher.doFinal(array, offset, length, array, offset);
      return true;
    } catch (AEADBadTagException _) {
      return false;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM failed on " + length + " bytes", e);
    }
  }
}
