package io.schemalog.router.web;

import static java.util.Objects.requireNonNull;

import io.schemalog.monitoring.HttpContent;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Properties;

/** The page's static files: this package's resources, and Preact from its WebJar. */
final class PageFiles {
  private static final String PREACT = "preact.js";

  static final List<String> NAMES =
      List.of(
          PREACT,
          "address.js",
          "components.js",
          "format.js",
          "grid.css",
          "grid.js",
          "header.js",
          "icon.svg",
          "main.js",
          "nodes.js",
          "page.css",
          "plot.js",
          "poller.js",
          "problems.js",
          "readers.js",
          "rollouts.js",
          "statements.css",
          "statements.js",
          "tables.js");

  private static final Map<String, String> MEDIA_TYPES =
      Map.of(
          "css", "text/css", "html", "text/html", "js", "text/javascript", "svg", "image/svg+xml");

  private PageFiles() {}

  static HttpContent readFile(String name) {
    String mediaType = requireNonNull(MEDIA_TYPES.get(name.substring(name.lastIndexOf('.') + 1)));
    try (InputStream content = openResource(name.equals(PREACT) ? findPreactResource() : name)) {
      return new HttpContent(200, mediaType + "; charset=utf-8", content.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String findPreactResource() throws IOException {
    Properties artifact = new Properties();
    try (InputStream content =
        openResource("/META-INF/maven/org.webjars.npm/preact/pom.properties")) {
      artifact.load(content);
    }
    return "/META-INF/resources/webjars/preact/"
        + artifact.getProperty("version")
        + "/dist/preact.module.js";
  }

  private static InputStream openResource(String resource) {
    return requireNonNull(PageFiles.class.getResourceAsStream(resource), resource);
  }
}
