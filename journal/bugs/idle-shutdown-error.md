# Error 1053 for an idle Connector/J connection

A stopping router answers each connection's next command with 1053, which says that the statement did not run. A connection that
stays idle for 5 s gets the error unasked, and is closed. Connector/J skips `InputStream.available()` bytes before each command, so
without TLS it discarded the error and reported a lost connection, whose outcome is unknown. With TLS, unread records do not count as
available, and the error arrived.

| Option | Result |
|---|---|
| Wait longer | A pooled connection can be idle for hours, and every restart would take the whole wait. |
| Leave a process behind to answer | It would outlive the service manager's stop, for one error number. |
| **Send one byte of TCP urgent data before the error** | Linux reports the bytes before the urgent mark as available, which are none. The read after the next command passes the mark, omits the byte and returns the error. |

Netty has no call for urgent data, so it is one `send` through the foreign function API, on epoll channels only. Only Connector/J gets
the byte: a device that clears the urgent flag leaves it in the stream, and would garble the error for clients that read it today. A proxy
that terminates TCP drops the mark, and then Connector/J behaves as before. `RollingRestartTest` covers both TLS modes.
