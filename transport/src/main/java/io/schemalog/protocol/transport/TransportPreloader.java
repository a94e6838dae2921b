package io.schemalog.protocol.transport;

import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.OpenSsl;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.util.concurrent.CompletableFuture;
import javax.crypto.Mac;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;

/**
 * Initializes the libraries of a first connection on other threads, while a command still parses
 * its arguments and the cluster file. See journal/stream-decoding-and-resume.md.
 */
public final class TransportPreloader {
  private static volatile CompletableFuture<Void> nettyInitialized =
      CompletableFuture.completedFuture(null);

  private TransportPreloader() {}

  /** The caller must not use Netty before {@link NettyEventLoop#start}. */
  public static void start() {
    nettyInitialized =
        CompletableFuture.runAsync(
            TransportPreloader::initializeNetty, TransportPreloader::startThread);
    startThread(TransportPreloader::initializeCryptography);
  }

  /**
   * Must precede any other use of Netty, whose cyclic class initializers could deadlock two
   * threads, and the exit, which could leave an extracted native library in the temporary
   * directory.
   */
  public static void awaitNetty() {
    nettyInitialized.join();
  }

  private static void startThread(Runnable task) {
    Thread.ofPlatform().name("preload").daemon().start(task);
  }

  private static void initializeNetty() {
    Epoll.isAvailable();
    OpenSsl.isAvailable();
  }

  private static void initializeCryptography() {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, new TrustManager[0], null);
      context.createSSLEngine();
      Mac.getInstance("HmacSHA256");
      // Computes the curve's tables, which the verification of a certificate needs.
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(256);
      generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("a required algorithm is not available", e);
    }
  }
}
