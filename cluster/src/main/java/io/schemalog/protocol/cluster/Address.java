package io.schemalog.protocol.cluster;

import java.net.InetSocketAddress;
import java.util.regex.Pattern;

/** A host name or IP address with a TCP port. */
public record Address(String host, int port) {
  private static final Pattern HOST = Pattern.compile("[A-Za-z0-9_.:-]+");
  private static final Pattern LOOPBACK = Pattern.compile("localhost|::1|127(\\.\\d{1,3}){3}");

  public Address {
    requireValidHost(host);
    if (port < 1 || port > 65535) {
      throw new IllegalArgumentException("port " + port + " is outside 1..65535");
    }
  }

  public static void requireValidHost(String host) {
    if (!HOST.matcher(host).matches()) {
      throw new IllegalArgumentException("'" + host + "' is not a host name or IP address");
    }
  }

  public static Address parse(String text) {
    int separator = text.lastIndexOf(':');
    if (separator < 0 || !text.substring(separator + 1).matches("\\d{1,5}")) {
      throw new IllegalArgumentException("'" + text + "' is not of the form HOST:PORT");
    }
    return new Address(
        text.substring(0, separator), Integer.parseInt(text.substring(separator + 1)));
  }

  /** Decides by the text alone, so that every machine that reads the cluster file agrees. */
  public boolean isLoopback() {
    return LOOPBACK.matcher(host).matches();
  }

  /** Blocks; not for an event loop. */
  public InetSocketAddress resolve() {
    BlockingCalls.assertOffEventLoop();
    return new InetSocketAddress(host, port);
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
