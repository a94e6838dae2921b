package io.schemalog.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;

class FreePortsTest {
  private static final int PORT_COUNT = 3;

  @Test
  void reservationOfAnotherProcessExcludesUnboundPorts() throws IOException {
    Process owner =
        new ProcessBuilder(
                JavaCommand.EXECUTABLE,
                "-cp",
                System.getProperty("java.class.path"),
                ReservationOwner.class.getName())
            .start();
    try {
      int basePort = Integer.parseInt(owner.inputReader().readLine());
      for (int port = basePort; port < basePort + PORT_COUNT; port++) {
        assertThat(FreePorts.tryReservePorts(port, 1)).isFalse();
        new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
      }
    } finally {
      owner.destroyForcibly();
    }
  }

  @Test
  void portWithTcpListenerIsNotReserved() throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      assertThat(FreePorts.tryReservePorts(listener.getLocalPort(), 1)).isFalse();
      // Binding fails if the refused reservation has leaked its socket.
      new DatagramSocket(listener.getLocalPort()).close();
    }
  }

  /** Prints the first port of a reservation, and holds it until standard input closes. */
  static final class ReservationOwner {
    private ReservationOwner() {}

    public static void main(String[] arguments) throws IOException {
      System.out.println(FreePorts.reservePorts(PORT_COUNT));
      System.in.readAllBytes();
    }
  }
}
