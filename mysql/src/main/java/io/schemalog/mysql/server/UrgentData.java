package io.schemalog.mysql.server;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.netty.channel.Channel;
import io.netty.channel.unix.UnixChannel;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import org.slf4j.LoggerFactory;

/**
 * Keeps Connector/J from discarding an error that precedes its next command. It skips the bytes
 * that its socket reports as available, and those end at TCP's urgent mark. A read passes the mark
 * and omits the urgent byte. See journal/bugs/idle-shutdown-error.md.
 */
final class UrgentData {
  private static final int MSG_OOB = 1;

  private UrgentData() {}

  /** Does nothing without epoll. */
  @SuppressWarnings("restricted")
  static void sendMark(Channel channel) {
    if (!(channel instanceof UnixChannel socket)) {
      return;
    }
    Linker linker = Linker.nativeLinker();
    try (Arena arena = Arena.ofConfined()) {
      linker
          .downcallHandle(
              linker.defaultLookup().findOrThrow("send"),
              FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT))
          .invoke(socket.fd().intValue(), arena.allocate(1), 1L, MSG_OOB);
    } catch (Throwable e) {
      LoggerFactory.getLogger(UrgentData.class).debug("cannot send urgent data to {}", channel, e);
    }
  }
}
