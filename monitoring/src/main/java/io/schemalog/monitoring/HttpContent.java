package io.schemalog.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;

/** The status, media type and body of an HTTP response. */
public record HttpContent(int status, String contentType, byte[] body) {
  public static HttpContent ofText(int status, String text) {
    return new HttpContent(status, "text/plain; charset=utf-8", (text + "\n").getBytes(UTF_8));
  }
}
