package io.schemalog.acceptance.router;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import javax.net.SocketFactory;

/** A JDBC driver's socket factory, which passes the calling thread's writes to an interceptor. */
public final class InterceptingSocketFactory extends SocketFactory {
  interface Interceptor {
    void write(OutputStream output, byte[] bytes, int offset, int length) throws IOException;
  }

  static final String URL_OPTION = "socketFactory=" + InterceptingSocketFactory.class.getName();
  static final ThreadLocal<Interceptor> INTERCEPTOR =
      ThreadLocal.withInitial(() -> OutputStream::write);

  /** The socket of the calling thread's latest connection. */
  static final ThreadLocal<Socket> LATEST_SOCKET = new ThreadLocal<>();

  @Override
  public Socket createSocket() {
    LATEST_SOCKET.set(createInterceptedSocket());
    return LATEST_SOCKET.get();
  }

  private static Socket createInterceptedSocket() {
    return new Socket() {
      @Override
      public OutputStream getOutputStream() throws IOException {
        return new FilterOutputStream(super.getOutputStream()) {
          @Override
          public void write(byte[] bytes, int offset, int length) throws IOException {
            INTERCEPTOR.get().write(out, bytes, offset, length);
          }
        };
      }
    };
  }

  @Override
  public Socket createSocket(String host, int port) {
    throw new UnsupportedOperationException("the driver creates only unconnected sockets");
  }

  @Override
  public Socket createSocket(InetAddress host, int port) {
    throw new UnsupportedOperationException("the driver creates only unconnected sockets");
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress localHost, int localPort) {
    throw new UnsupportedOperationException("the driver creates only unconnected sockets");
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) {
    throw new UnsupportedOperationException("the driver creates only unconnected sockets");
  }
}
